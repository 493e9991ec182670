package directory

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

func (f *stateFixture) upgrade() {
	f.apply(marshal(&wire.DirectoryCommand{FormatVersion: formatVersion, MinorVersion: minorVersion}))
}

// changeGroup returns the version of the change.
func (f *stateFixture) changeGroup(t *testing.T, change GroupChange) uint64 {
	t.Helper()
	require.Empty(t, f.applyChanges(change.encodeForActor("olivia")).Failures)
	return f.version
}

func (f *stateFixture) listStormMembersAt(version uint64) []string {
	query := &wire.RecordingAccessQuery{Group: wire.GroupID("storm").Bytes(), MembersAtVersion: version}
	return f.answerRecordingAccess(query).Members
}

func TestRemovalVersionCoversChangesBeforeTheUpgrade(t *testing.T) {
	f := newStateFixture()
	f.changeGroup(t, GroupChange{Name: "north", Members: NewMembers("alice", "bob")})
	lastOldVersion := f.changeGroup(t, GroupChange{Name: "north", RemovedMembers: []string{"bob"}})
	f.upgrade()
	f.changeGroup(t, GroupChange{Name: "north", Members: NewMembers("carol"), RemovedMembers: []string{"stranger"}})
	assert.Equal(t, lastOldVersion, f.getGroup().removalVersion)
	removalVersion := f.changeGroup(t, GroupChange{Name: "north", Mode: ModeReplace, Members: NewMembers("alice")})
	assert.Equal(t, removalVersion, f.getGroup().removalVersion)
	f.changeGroup(t, GroupChange{Name: "north", Mode: ModeDelete})
	creationVersion := f.changeGroup(t, GroupChange{Name: "north"})
	assert.Equal(t, creationVersion, f.getGroup().removalVersion)
}

func TestHistoryLastsAsLongAsTheBursts(t *testing.T) {
	f := newStateFixture()
	f.upgrade()
	openedVersion := f.changeGroup(t, GroupChange{
		Name: "storm", IsIncident: true, Members: NewMembers("alice", "bob"), Retention: new(NewRetention(90 * clock.Day)),
	})
	removalVersion := f.changeGroup(t, GroupChange{
		Name: "storm", RemovedMembers: []string{"bob"}, Retention: new(RetentionOff),
	})
	f.changeGroup(t, GroupChange{Name: "storm", Mode: ModeDelete})
	closeDailyIncidents := func(dayCount int) {
		for range dayCount {
			f.timeMillis += clock.Day.Milliseconds()
			f.changeGroup(t, GroupChange{Name: "storm", IsIncident: true, Members: NewMembers("carol")})
			f.changeGroup(t, GroupChange{Name: "storm", Mode: ModeDelete})
		}
	}
	closeDailyIncidents(90)
	assert.Equal(t, []string{"alice", "bob"}, f.listStormMembersAt(openedVersion))
	assert.Equal(t, []string{"alice"}, f.listStormMembersAt(removalVersion))
	closeDailyIncidents(2)
	assert.Empty(t, f.listStormMembersAt(openedVersion))
	assert.Len(t, f.closedGroups[wire.GroupID("storm")], 3)
}

func TestLapseIgnoresOutdatedTombstonesAndSelections(t *testing.T) {
	f := newStateFixture()
	f.upgrade()
	selectAlice := func(sourceVersion uint64) (assignment *wire.DirectoryChange) {
		f.changeGroup(t, GroupChange{
			Name: "storm", IsIncident: true, Members: NewMembers("alice"),
			selections: map[string]*wire.MemberSelection{"alice": newGroupSelection("north", sourceVersion)},
		})
		return f.listOutbox()[f.outbox.countEntries()-1]
	}
	f.changeGroup(t, GroupChange{Name: "north", RemovedMembers: []string{"alice"}})
	assignment := selectAlice(f.changeGroup(t, GroupChange{Name: "north", Members: NewMembers("alice")}))
	f.applyChanges(f.listOutbox()[0], assignment)
	require.Len(t, f.listOutbox(), 3, "a tombstone from before the selection causes no lapse")

	f.changeGroup(t, GroupChange{Name: "north", RemovedMembers: []string{"alice"}})
	f.applyChanges(f.listOutbox()[3])
	lapse := f.listOutbox()[4]
	require.NotNil(t, lapse.GetLapse())
	selectAlice(f.changeGroup(t, GroupChange{Name: "north", Members: NewMembers("alice")}))
	f.applyChanges(lapse)
	assert.Equal(t, []string{"alice"}, f.listStormMembersAt(f.version))
}

func TestRestoredReplicaKeepsAnIdenticalHistory(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	drawName := func() string { return fmt.Sprint("name-", random.IntN(5)) }
	modes := []Mode{ModeMerge, ModeMerge, ModeUpdate, ModeDelete, ModeReplace}
	f, restored, lapseCount := newStateFixture(), newStateFixture(), 0
	for step := range 600 {
		if step == 50 {
			f.upgrade()
			restored.upgrade()
		}
		f.timeMillis += random.Int64N((6 * time.Hour).Milliseconds())
		change := GroupChange{
			Mode: modes[random.IntN(len(modes))], Name: drawName(), IsIncident: random.IntN(2) == 0,
			Members: NewMembers(drawName(), drawName()), RemovedMembers: []string{drawName()},
			RejoinedMembers: map[string]uint64{drawName(): f.version},
			selections:      map[string]*wire.MemberSelection{drawName(): newGroupSelection("north", f.version)},
		}
		removal := GroupChange{Name: "north", RemovedMembers: []string{drawName()}}
		retention := GroupChange{Mode: ModeUpdate, Name: drawName(), Retention: new(Retention(random.Int64N(200_000)))}
		changes := []*wire.DirectoryChange{
			change.encodeForActor("olivia"), removal.encode(), retention.encode(),
			HandsetChange{Name: drawName(), DisplayName: new(drawName())}.encode(),
		}
		if len(f.outbox) > 0 {
			changes = append(changes, f.listOutbox()...)
			f.outbox, restored.outbox = outbox{}, outbox{}
		}
		command := f.encodeChanges(0, changes...)
		applied := f.apply(command)
		if applied.actor == lapseActor {
			lapseCount++
		}
		require.Equal(t, marshal(applied.result), marshal(restored.apply(command).result))
		var err error
		restored.state, err = decodeSnapshot(restored.encodeSnapshot(), 1)
		require.NoError(t, err)
		require.Equal(t, f.encodeSnapshot(), restored.encodeSnapshot())
	}
	assert.Positive(t, lapseCount)
}

func TestRaisedRetentionReachesClosedIncarnationsInEveryMode(t *testing.T) {
	for _, mode := range []Mode{ModeMerge, ModeUpdate, ModeReplace} {
		f, retention := newStateFixture(), NewRetention(90*clock.Day)
		f.upgrade()
		f.changeGroup(t, GroupChange{Name: "storm", IsIncident: true})
		f.changeGroup(t, GroupChange{Name: "storm", Mode: ModeDelete})
		f.changeGroup(t, GroupChange{Name: "storm", IsIncident: true})
		f.changeGroup(t, GroupChange{Name: "storm", Mode: mode, Retention: &retention, Members: NewMembers("bob")})
		assert.Equal(t, retention, f.closedGroups[wire.GroupID("storm")][0].Retention, mode)
	}
}
