package state

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/width"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// stateFixture is the state of an overlay with one range, and the wall clock of its commands.
type stateFixture struct {
	*State
	timeMillis int64
}

func newStateFixture() *stateFixture {
	return &stateFixture{State: New(1), timeMillis: 1_900_000_000_000}
}

func (f *stateFixture) encodeChanges(operationID uint64, changes ...*wire.DirectoryChange) []byte {
	return wire.MustMarshal(&wire.DirectoryCommand{
		FormatVersion: FormatVersion, OperationId: operationID, TimeMs: f.timeMillis, Actor: "olivia", Changes: changes,
	})
}

func (f *stateFixture) applyChanges(changes ...*wire.DirectoryChange) *wire.DirectoryResult {
	return f.Apply(f.encodeChanges(0, changes...)).Result
}

func (f *stateFixture) getGroup() *Group { return f.Groups[wire.GroupID("north")] }

func (f *stateFixture) getHandset() directory.HandsetInfo {
	return directory.DescribeHandset(f.Handsets[wire.HandsetID("alice")], f.timeMillis)
}

func (f *stateFixture) listOutbox() []*wire.DirectoryChange { return f.Outbox[0].appendEntries(nil, 0) }

func (f *stateFixture) issueCode(code string) { f.issueCodeFor("alice", code) }

func (f *stateFixture) issueCodeFor(name, code string) {
	change := directory.HandsetChange{Name: name}.Encode()
	change.GetHandset().CodeHash, change.GetHandset().CodeExpiresAtMs = []byte(code), f.timeMillis+directory.CodeLifetime.Milliseconds()
	f.applyChanges(change)
}

func newRedemption(code, key string) *wire.DirectoryChange {
	redemption := &wire.CodeRedemption{CodeHash: []byte(code), KeyHash: []byte(key)}
	return &wire.DirectoryChange{Change: &wire.DirectoryChange_Redemption{Redemption: redemption}}
}

func newRenewal(approval *wire.CertificateApproval) *wire.DirectoryChange {
	renewal := &wire.CertificateRenewal{Handset: approval.Handset, IssuedAtS: approval.IssuedAtS, Role: approval.Role}
	return &wire.DirectoryChange{Change: &wire.DirectoryChange_Renewal{Renewal: renewal}}
}

func requireFailure(t *testing.T, result *wire.DirectoryResult, expectedText string) {
	t.Helper()
	require.Len(t, result.Failures, 1)
	require.Contains(t, result.Failures[0].Message, expectedText)
}

func TestGroupModes(t *testing.T) {
	f := newStateFixture()
	requireFailure(t, f.applyChanges(directory.GroupChange{Mode: directory.ModeUpdate, Name: "north"}.Encode()), "does not exist")
	f.applyChanges(directory.GroupChange{Mode: directory.ModeCreate, Name: "north", QueueLimit: 5, Members: directory.NewMembers("alice", "bob")}.Encode())
	requireFailure(t, f.applyChanges(directory.GroupChange{Mode: directory.ModeCreate, Name: "north"}.Encode()), "already exists")
	requireFailure(t, f.applyChanges(directory.GroupChange{Mode: directory.ModeDelete, Name: "north", IsIncident: true}.Encode()), "standing group")

	f.applyChanges(directory.GroupChange{Name: "north", Members: []directory.MemberSpec{{Name: "carol", ReceiveOnly: true}}, RemovedMembers: []string{"bob"}}.Encode())
	assert.Equal(t, []directory.MemberSpec{{Name: "alice", MaxPriority: 3}, {Name: "carol", ReceiveOnly: true, MaxPriority: 3}}, directory.DescribeGroup(f.getGroup().encode(true)).Members)
	assert.Equal(t, 5, f.getGroup().QueueLimit)

	f.applyChanges(directory.GroupChange{Mode: directory.ModeReplace, Name: "north", Members: directory.NewMembers("dave")}.Encode())
	assert.Equal(t, 1, f.getGroup().MemberCount())
	assert.Equal(t, directory.DefaultQueueLimit, f.getGroup().QueueLimit)
}

func TestVersionRisesAcrossRecreationAndWallClockStep(t *testing.T) {
	f := newStateFixture()
	f.applyChanges(directory.GroupChange{Name: "north"}.Encode())
	firstVersion := f.getGroup().Version
	f.applyChanges(directory.GroupChange{Name: "north"}.Encode())
	assert.Equal(t, firstVersion, f.getGroup().Version, "a change without effect keeps the version")

	f.timeMillis -= 3_600_000
	f.applyChanges(directory.GroupChange{Mode: directory.ModeDelete, Name: "north"}.Encode(), directory.GroupChange{Name: "north"}.Encode())
	assert.Greater(t, f.getGroup().Version, firstVersion)
}

func TestRepeatedCommandDoesNotUndoLaterChange(t *testing.T) {
	f := newStateFixture()
	creation := f.encodeChanges(7, directory.GroupChange{Name: "north", Members: directory.NewMembers("alice")}.Encode())
	f.Apply(creation)
	f.applyChanges(directory.GroupChange{Name: "north", RemovedMembers: []string{"alice"}}.Encode())
	for index := range uint64(2 * minRememberedResults) {
		f.Apply(f.encodeChanges(100+index, directory.GroupChange{Name: "north"}.Encode()))
	}
	assert.Empty(t, f.Apply(creation).Result.Failures)
	assert.Zero(t, f.getGroup().MemberCount())
	assert.Len(t, f.Audit, 2)

	f.timeMillis += 2 * resultLifetime.Milliseconds()
	f.Apply(f.encodeChanges(8, directory.GroupChange{Name: "north"}.Encode()))
	assert.Len(t, f.results, minRememberedResults)
}

func TestDelayedAssignmentDoesNotUndoRemoval(t *testing.T) {
	f := newStateFixture()
	f.applyChanges(directory.GroupChange{Name: "north", Members: directory.NewMembers("alice")}.Encode())
	addition := f.listOutbox()
	f.applyChanges(addition...)
	assert.Equal(t, []string{"north"}, f.getHandset().Groups)

	f.applyChanges(directory.GroupChange{Mode: directory.ModeDelete, Name: "north"}.Encode())
	f.applyChanges(f.listOutbox()...)
	f.applyChanges(addition...)
	assert.Empty(t, f.getHandset().Groups)
}

func TestReceiptKeepsNewerOutboxEntries(t *testing.T) {
	f := newStateFixture()
	f.applyChanges(directory.GroupChange{Name: "north", Members: directory.NewMembers("alice", "bob")}.Encode())
	f.Outbox[0].DeliveredVersion = f.Outbox[0].latestVersion
	receipts := f.Outbox.ListReceipts()
	f.applyChanges(directory.GroupChange{Name: "north", RemovedMembers: []string{"alice"}}.Encode())

	f.Outbox.applyReceipt(receipts[0])
	require.Len(t, f.listOutbox(), 1)
	assert.NotZero(t, f.listOutbox()[0].GetAssignment().Assignment.RemovedAtMs)
	assert.True(t, f.Outbox[0].HasUndeliveredEntries())
}

func TestGroupSizeLimitRefusesWholeChange(t *testing.T) {
	f := newStateFixture()
	members := make([]directory.MemberSpec, directory.MaxGroupSize)
	for index := range members {
		members[index].Name = fmt.Sprint("handset-", index)
	}
	f.applyChanges(directory.GroupChange{Name: "north", Members: directory.NewMembers("alice")}.Encode())
	requireFailure(t, f.applyChanges(directory.GroupChange{Name: "north", QueueLimit: 1, Members: members}.Encode()), "100001 members")
	assert.Equal(t, 1, f.getGroup().MemberCount())
	assert.Equal(t, directory.DefaultQueueLimit, f.getGroup().QueueLimit)
}

func TestEnrollmentCodeIsSingleUse(t *testing.T) {
	f := newStateFixture()
	f.issueCode("replaced")
	f.issueCode("current")
	requireFailure(t, f.applyChanges(newRedemption("replaced", "key 1")), "unknown")
	assert.Empty(t, f.applyChanges(newRedemption("current", "key 1")).Failures)
	assert.Empty(t, f.applyChanges(newRedemption("current", "key 1")).Failures, "the same key may retry")
	requireFailure(t, f.applyChanges(newRedemption("current", "key 2")), "already been used")

	f.issueCode("late")
	f.timeMillis += directory.CodeLifetime.Milliseconds() + 1
	requireFailure(t, f.applyChanges(newRedemption("late", "key 2")), "expired at 2030-04-16")
}

func TestReenrollmentRevokesCertificateRenewedOnFastClock(t *testing.T) {
	f := newStateFixture()
	f.issueCode("first")
	enrolled := f.applyChanges(newRedemption("first", "key 1"))
	assert.Empty(t, enrolled.Revocations, "a first enrollment does not grow the revocation list")
	f.timeMillis += 3_600_000
	renewed := f.applyChanges(newRenewal(enrolled.Approval)).Approval
	f.timeMillis -= 3_600_000

	revoked := f.applyChanges(directory.HandsetChange{Mode: directory.ModeRevoke, Name: "alice"}.Encode())
	assert.EqualValues(t, math.MaxInt64, revoked.Revocations[0].MinIssuedAtS)
	requireFailure(t, f.applyChanges(newRenewal(renewed)), "revoked")

	f.issueCode("second")
	assert.Equal(t, directory.StatePending, f.getHandset().State)
	replacement := f.applyChanges(newRedemption("second", "key 2"))
	assert.Greater(t, replacement.Revocations[0].MinIssuedAtS, renewed.IssuedAtS)
	assert.Equal(t, replacement.Revocations[0].MinIssuedAtS, replacement.Approval.IssuedAtS)
	requireFailure(t, f.applyChanges(newRenewal(renewed)), "revoked")
	assert.Empty(t, f.applyChanges(newRenewal(replacement.Approval)).Failures)
}

func TestAuditRecordsNameEveryMemberAndLeaveTheSnapshot(t *testing.T) {
	f := newStateFixture()
	var names []string
	for index := range 2*maxAuditNames + 1 {
		names = append(names, fmt.Sprint("handset-", index))
	}
	var recorded []string
	for _, record := range f.Apply(f.encodeChanges(0, directory.GroupChange{Name: "north", Members: directory.NewMembers(names...)}.Encode())).AuditRecords {
		_, list, _ := strings.Cut(record.Detail, "added ")
		recorded = append(recorded, strings.Split(list, ", ")...)
	}
	assert.Equal(t, names, recorded)

	for index := range 5000 {
		f.applyChanges(directory.GroupChange{Name: "south", QueueLimit: 1 + index%2}.Encode())
	}
	assert.Less(t, len(wire.MustMarshal(&wire.DirectorySnapshot{Audit: f.Audit})), 2*auditTailBytes)
	f.timeMillis += auditTailAge.Milliseconds()
	f.applyChanges(directory.GroupChange{Name: "west"}.Encode())
	assert.Len(t, f.Audit, 1)
}

func TestRestoredReplicaStaysIdentical(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawName := func() string { return fmt.Sprint("name-", random.IntN(6)) }
	modes := []directory.Mode{directory.ModeMerge, directory.ModeCreate, directory.ModeUpdate, directory.ModeDelete, directory.ModeReplace, directory.ModeRevoke}
	f, restored := newStateFixture(), New(8)
	f.rangeCount = restored.rangeCount
	for range 500 {
		handsetChange := directory.HandsetChange{Mode: modes[random.IntN(len(modes))], Name: drawName(), Tags: []string{drawName()}}.Encode()
		code := handsetChange.GetHandset().Name
		handsetChange.GetHandset().CodeHash, handsetChange.GetHandset().CodeExpiresAtMs = []byte(code), math.MaxInt64
		command := f.encodeChanges(random.Uint64N(400), handsetChange, newRedemption(drawName(), drawName()), directory.GroupChange{
			Mode: modes[random.IntN(len(modes))], Name: drawName(), Members: directory.NewMembers(drawName(), drawName()), RemovedMembers: []string{drawName()},
		}.Encode())
		require.Equal(t, wire.MustMarshal(f.Apply(command).Result), wire.MustMarshal(restored.Apply(command).Result))
		require.Equal(t, f.EncodeSnapshot(), restored.EncodeSnapshot())
		var err error
		restored, err = DecodeSnapshot(restored.EncodeSnapshot(), f.rangeCount)
		require.NoError(t, err)
	}
}

func TestUnknownFormatVersionIsRejected(t *testing.T) {
	_, err := DecodeSnapshot(wire.MustMarshal(&wire.DirectorySnapshot{FormatVersion: 2}), 1)
	require.ErrorContains(t, err, "format version 2, expected 1")
	requireFailure(t, New(1).Apply(wire.MustMarshal(&wire.DirectoryCommand{FormatVersion: 2})).Result, "format version 2")
}

func TestCodeToleratesTypingVariants(t *testing.T) {
	code, err := directory.GenerateCode(strings.NewReader("0123456789"), 33)
	require.NoError(t, err)
	typed := strings.NewReplacer("0", "o", "1", "l", "-", " ").Replace(strings.ToLower(code.String()))
	parsed, err := directory.ParseCode(typed+"\n", 64)
	require.NoError(t, err)
	assert.Equal(t, code, parsed)
	link := directory.FormatSignInLink("https://n1.example.org:7400/", code.String())
	for _, pasted := range []string{
		strings.ReplaceAll(code.String(), "-", "\u2013"), strings.ReplaceAll(code.String(), "-", "\u00a0\u2011\u200b"),
		"\u201c" + code.String() + "\u201d.", width.Widen.String(code.String()),
		link, "<" + link + ">", link + "&utm_source=mail", "https://scanner.example/?url=" + url.QueryEscape(link) + "&id=7",
	} {
		parsed, err := directory.ParseCode(pasted, 64)
		require.NoError(t, err, pasted)
		assert.Equal(t, code, parsed)
	}
	_, err = directory.ParseCode(code.String(), 33)
	assert.ErrorContains(t, err, "malformed")
}

func TestValidateName(t *testing.T) {
	for _, name := range []string{"a", "Crew 7/North", "Müller-2", "東区"} {
		assert.NoError(t, directory.ValidateName("group", name))
	}
	for _, name := range []string{"", "..", "=SUM(A1)", "-x", "a,b", "a;b", "a ", "a\nb", "a\xff", "u\u0308", strings.Repeat("a", 129)} {
		assert.Error(t, directory.ValidateName("group", name), "%q", name)
	}
}

func FuzzState(f *testing.F) {
	fixture := newStateFixture()
	fixture.issueCode("code")
	command := fixture.encodeChanges(1, directory.GroupChange{Name: "north", Members: directory.NewMembers("alice")}.Encode(),
		newRedemption("code", "key"), directory.HandsetChange{Mode: directory.ModeRevoke, Name: "bob"}.Encode())
	fixture.Apply(command)
	snapshot := fixture.EncodeSnapshot()
	f.Add(snapshot, command, wire.MustMarshal(NewGroupQuery(&wire.DirectoryQuery_Groups{WithMembers: true})))
	f.Add(snapshot, fixture.encodeChanges(2, fixture.listOutbox()...), wire.MustMarshal(NewHandsetQuery(&wire.DirectoryQuery_Handsets{})))
	f.Fuzz(func(t *testing.T, snapshot, command, query []byte) {
		restored, err := DecodeSnapshot(snapshot, 4)
		if err != nil {
			return
		}
		wire.MustMarshal(restored.Apply(command).Result)
		wire.MustMarshal(restored.AnswerQuery(query, nil, 0))
		_, err = DecodeSnapshot(restored.EncodeSnapshot(), 4)
		require.NoError(t, err)
	})
}

func BenchmarkApplyIncident(b *testing.B) {
	for _, memberCount := range []int{2000, 20_000} {
		change := directory.GroupChange{Name: "storm", IsIncident: true, Members: make([]directory.MemberSpec, memberCount)}
		for index := range change.Members {
			change.Members[index].Name = fmt.Sprint("handset-", index)
		}
		command := newStateFixture().encodeChanges(1, change.Encode())
		b.Run(fmt.Sprint(memberCount), func(b *testing.B) {
			for b.Loop() {
				New(1024).Apply(command)
			}
			b.ReportMetric(float64(len(command)), "entry-bytes")
		})
	}
}
