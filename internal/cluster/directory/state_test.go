package directory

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
)

// stateFixture is the state of an overlay with one range, and the wall clock of its commands.
type stateFixture struct {
	*state
	timeMillis int64
}

func newStateFixture() *stateFixture {
	return &stateFixture{state: newState(1), timeMillis: 1_900_000_000_000}
}

func (f *stateFixture) encodeChanges(operationID uint64, changes ...*wire.DirectoryChange) []byte {
	return marshal(&wire.DirectoryCommand{
		FormatVersion: formatVersion, OperationId: operationID, TimeMs: f.timeMillis, Actor: "olivia", Changes: changes,
	})
}

func (f *stateFixture) applyChanges(changes ...*wire.DirectoryChange) *wire.DirectoryResult {
	return f.apply(f.encodeChanges(0, changes...)).result
}

func (f *stateFixture) getGroup() *Group { return f.groups[wire.GroupID("north")] }

func (f *stateFixture) getHandset() HandsetInfo {
	return describeHandset(f.handsets[wire.HandsetID("alice")], f.timeMillis)
}

func (f *stateFixture) listOutbox() []*wire.DirectoryChange { return f.outbox[0].appendEntries(nil, 0) }

func (f *stateFixture) issueCode(code string) { f.issueCodeFor("alice", code) }

func (f *stateFixture) issueCodeFor(name, code string) {
	change := HandsetChange{Name: name}.encode()
	change.GetHandset().CodeHash, change.GetHandset().CodeExpiresAtMs = []byte(code), f.timeMillis+CodeLifetime.Milliseconds()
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
	requireFailure(t, f.applyChanges(GroupChange{Mode: ModeUpdate, Name: "north"}.encode()), "does not exist")
	f.applyChanges(GroupChange{Mode: ModeCreate, Name: "north", QueueLimit: 5, Members: NewMembers("alice", "bob")}.encode())
	requireFailure(t, f.applyChanges(GroupChange{Mode: ModeCreate, Name: "north"}.encode()), "already exists")
	requireFailure(t, f.applyChanges(GroupChange{Mode: ModeDelete, Name: "north", IsIncident: true}.encode()), "standing group")

	f.applyChanges(GroupChange{Name: "north", Members: []MemberSpec{{Name: "carol", ReceiveOnly: true}}, RemovedMembers: []string{"bob"}}.encode())
	assert.Equal(t, []MemberSpec{{Name: "alice", MaxPriority: 3}, {Name: "carol", ReceiveOnly: true, MaxPriority: 3}}, describeGroup(f.getGroup().encode(true)).Members)
	assert.Equal(t, 5, f.getGroup().QueueLimit)

	f.applyChanges(GroupChange{Mode: ModeReplace, Name: "north", Members: NewMembers("dave")}.encode())
	assert.Equal(t, 1, f.getGroup().MemberCount())
	assert.Equal(t, DefaultQueueLimit, f.getGroup().QueueLimit)
}

func TestVersionRisesAcrossRecreationAndWallClockStep(t *testing.T) {
	f := newStateFixture()
	f.applyChanges(GroupChange{Name: "north"}.encode())
	firstVersion := f.getGroup().Version
	f.applyChanges(GroupChange{Name: "north"}.encode())
	assert.Equal(t, firstVersion, f.getGroup().Version, "a change without effect keeps the version")

	f.timeMillis -= 3_600_000
	f.applyChanges(GroupChange{Mode: ModeDelete, Name: "north"}.encode(), GroupChange{Name: "north"}.encode())
	assert.Greater(t, f.getGroup().Version, firstVersion)
}

func TestRepeatedCommandDoesNotUndoLaterChange(t *testing.T) {
	f := newStateFixture()
	creation := f.encodeChanges(7, GroupChange{Name: "north", Members: NewMembers("alice")}.encode())
	f.apply(creation)
	f.applyChanges(GroupChange{Name: "north", RemovedMembers: []string{"alice"}}.encode())
	for index := range uint64(2 * minRememberedResults) {
		f.apply(f.encodeChanges(100+index, GroupChange{Name: "north"}.encode()))
	}
	assert.Empty(t, f.apply(creation).result.Failures)
	assert.Zero(t, f.getGroup().MemberCount())
	assert.Len(t, f.audit, 2)

	f.timeMillis += 2 * resultLifetime.Milliseconds()
	f.apply(f.encodeChanges(8, GroupChange{Name: "north"}.encode()))
	assert.Len(t, f.results, minRememberedResults)
}

func TestDelayedAssignmentDoesNotUndoRemoval(t *testing.T) {
	f := newStateFixture()
	f.applyChanges(GroupChange{Name: "north", Members: NewMembers("alice")}.encode())
	addition := f.listOutbox()
	f.applyChanges(addition...)
	assert.Equal(t, []string{"north"}, f.getHandset().Groups)

	f.applyChanges(GroupChange{Mode: ModeDelete, Name: "north"}.encode())
	f.applyChanges(f.listOutbox()...)
	f.applyChanges(addition...)
	assert.Empty(t, f.getHandset().Groups)
}

func TestReceiptKeepsNewerOutboxEntries(t *testing.T) {
	f := newStateFixture()
	f.applyChanges(GroupChange{Name: "north", Members: NewMembers("alice", "bob")}.encode())
	f.outbox[0].deliveredVersion = f.outbox[0].latestVersion
	receipts := f.outbox.listReceipts()
	f.applyChanges(GroupChange{Name: "north", RemovedMembers: []string{"alice"}}.encode())

	f.outbox.applyReceipt(receipts[0])
	require.Len(t, f.listOutbox(), 1)
	assert.NotZero(t, f.listOutbox()[0].GetAssignment().Assignment.RemovedAtMs)
	assert.True(t, f.outbox[0].hasUndeliveredEntries())
}

func TestGroupSizeLimitRefusesWholeChange(t *testing.T) {
	f := newStateFixture()
	members := make([]MemberSpec, MaxGroupSize)
	for index := range members {
		members[index].Name = fmt.Sprint("handset-", index)
	}
	f.applyChanges(GroupChange{Name: "north", Members: NewMembers("alice")}.encode())
	requireFailure(t, f.applyChanges(GroupChange{Name: "north", QueueLimit: 1, Members: members}.encode()), "100001 members")
	assert.Equal(t, 1, f.getGroup().MemberCount())
	assert.Equal(t, DefaultQueueLimit, f.getGroup().QueueLimit)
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
	f.timeMillis += CodeLifetime.Milliseconds() + 1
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

	revoked := f.applyChanges(HandsetChange{Mode: ModeRevoke, Name: "alice"}.encode())
	assert.EqualValues(t, math.MaxInt64, revoked.Revocations[0].MinIssuedAtS)
	requireFailure(t, f.applyChanges(newRenewal(renewed)), "revoked")

	f.issueCode("second")
	assert.Equal(t, StatePending, f.getHandset().State)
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
	for _, record := range f.apply(f.encodeChanges(0, GroupChange{Name: "north", Members: NewMembers(names...)}.encode())).auditRecords {
		_, list, _ := strings.Cut(record.Detail, "added ")
		recorded = append(recorded, strings.Split(list, ", ")...)
	}
	assert.Equal(t, names, recorded)

	for index := range 5000 {
		f.applyChanges(GroupChange{Name: "south", QueueLimit: 1 + index%2}.encode())
	}
	assert.Less(t, len(marshal(&wire.DirectorySnapshot{Audit: f.audit})), 2*auditTailBytes)
	f.timeMillis += auditTailAge.Milliseconds()
	f.applyChanges(GroupChange{Name: "west"}.encode())
	assert.Len(t, f.audit, 1)
}

func TestRestoredReplicaStaysIdentical(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawName := func() string { return fmt.Sprint("name-", random.IntN(6)) }
	modes := []Mode{ModeMerge, ModeCreate, ModeUpdate, ModeDelete, ModeReplace, ModeRevoke}
	f, restored := newStateFixture(), newState(8)
	f.rangeCount = restored.rangeCount
	for range 500 {
		handsetChange := HandsetChange{Mode: modes[random.IntN(len(modes))], Name: drawName(), Tags: []string{drawName()}}.encode()
		code := handsetChange.GetHandset().Name
		handsetChange.GetHandset().CodeHash, handsetChange.GetHandset().CodeExpiresAtMs = []byte(code), math.MaxInt64
		command := f.encodeChanges(random.Uint64N(400), handsetChange, newRedemption(drawName(), drawName()), GroupChange{
			Mode: modes[random.IntN(len(modes))], Name: drawName(), Members: NewMembers(drawName(), drawName()), RemovedMembers: []string{drawName()},
		}.encode())
		require.Equal(t, marshal(f.apply(command).result), marshal(restored.apply(command).result))
		require.Equal(t, f.encodeSnapshot(), restored.encodeSnapshot())
		var err error
		restored, err = decodeSnapshot(restored.encodeSnapshot(), f.rangeCount)
		require.NoError(t, err)
	}
}

func TestUnknownFormatVersionIsRejected(t *testing.T) {
	_, err := decodeSnapshot(marshal(&wire.DirectorySnapshot{FormatVersion: 2}), 1)
	require.ErrorContains(t, err, "format version 2, expected 1")
	requireFailure(t, newState(1).apply(marshal(&wire.DirectoryCommand{FormatVersion: 2})).result, "format version 2")
}

func TestCodeToleratesTypingVariants(t *testing.T) {
	code, err := generateCode(strings.NewReader("0123456789"), 33)
	require.NoError(t, err)
	typed := strings.NewReplacer("0", "o", "1", "l", "-", " ").Replace(strings.ToLower(code.String()))
	parsed, err := parseCode(typed+"\n", 64)
	require.NoError(t, err)
	assert.Equal(t, code, parsed)
	link := FormatSignInLink("https://n1.example.org:7400/", code.String())
	for _, pasted := range []string{
		strings.ReplaceAll(code.String(), "-", "\u2013"), strings.ReplaceAll(code.String(), "-", "\u00a0\u2011\u200b"),
		"\u201c" + code.String() + "\u201d.", width.Widen.String(code.String()),
		link, "<" + link + ">", link + "&utm_source=mail", "https://scanner.example/?url=" + url.QueryEscape(link) + "&id=7",
	} {
		parsed, err := parseCode(pasted, 64)
		require.NoError(t, err, pasted)
		assert.Equal(t, code, parsed)
	}
	_, err = parseCode(code.String(), 33)
	assert.ErrorContains(t, err, "malformed")
}

func TestValidateName(t *testing.T) {
	for _, name := range []string{"a", "Crew 7/North", "Müller-2", "東区"} {
		assert.NoError(t, ValidateName("group", name))
	}
	for _, name := range []string{"", "..", "=SUM(A1)", "-x", "a,b", "a;b", "a ", "a\nb", "a\xff", "u\u0308", strings.Repeat("a", 129)} {
		assert.Error(t, ValidateName("group", name), "%q", name)
	}
}

func FuzzState(f *testing.F) {
	fixture := newStateFixture()
	fixture.issueCode("code")
	command := fixture.encodeChanges(1, GroupChange{Name: "north", Members: NewMembers("alice")}.encode(),
		newRedemption("code", "key"), HandsetChange{Mode: ModeRevoke, Name: "bob"}.encode())
	fixture.apply(command)
	snapshot := fixture.encodeSnapshot()
	f.Add(snapshot, command, marshal(newGroupQuery(&wire.DirectoryQuery_Groups{WithMembers: true})))
	f.Add(snapshot, fixture.encodeChanges(2, fixture.listOutbox()...), marshal(newHandsetQuery(&wire.DirectoryQuery_Handsets{})))
	f.Fuzz(func(t *testing.T, snapshot, command, query []byte) {
		restored, err := decodeSnapshot(snapshot, 4)
		if err != nil {
			return
		}
		marshal(restored.apply(command).result)
		marshal(restored.answerQuery(query, nil, 0))
		_, err = decodeSnapshot(restored.encodeSnapshot(), 4)
		require.NoError(t, err)
	})
}

func FuzzParseCode(f *testing.F) {
	f.Add("00GK-0C9J-6CT3-ADHQ-70WG")
	f.Fuzz(func(t *testing.T, text string) {
		if code, err := parseCode(text, 64); err == nil {
			reparsed, err := parseCode(code.String(), 64)
			require.NoError(t, err)
			require.Equal(t, code, reparsed)
		}
	})
}

func BenchmarkApplyIncident(b *testing.B) {
	for _, memberCount := range []int{2000, 20_000} {
		change := GroupChange{Name: "storm", IsIncident: true, Members: make([]MemberSpec, memberCount)}
		for index := range change.Members {
			change.Members[index].Name = fmt.Sprint("handset-", index)
		}
		command := newStateFixture().encodeChanges(1, change.encode())
		b.Run(fmt.Sprint(memberCount), func(b *testing.B) {
			for b.Loop() {
				newState(1024).apply(command)
			}
			b.ReportMetric(float64(len(command)), "entry-bytes")
		})
	}
}
