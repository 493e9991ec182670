package state

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

func (f *stateFixture) upgrade() {
	f.Apply(wire.MustMarshal(&wire.DirectoryCommand{FormatVersion: FormatVersion, MinorVersion: MinorVersion}))
}

// changeGroup returns the version of the change.
func (f *stateFixture) changeGroup(t *testing.T, change directory.GroupChange) uint64 {
	t.Helper()
	require.Empty(t, f.applyChanges(change.EncodeForActor("olivia")).Failures)
	return f.Version
}

func (f *stateFixture) listStormMembersAt(version uint64) []string {
	query := &wire.RecordingAccessQuery{Group: wire.GroupID("storm").Bytes(), MembersAtVersion: version}
	return f.answerRecordingAccess(query).Members
}

func TestRemovalVersionCoversChangesBeforeTheUpgrade(t *testing.T) {
	f := newStateFixture()
	f.changeGroup(t, directory.GroupChange{Name: "north", Members: directory.NewMembers("alice", "bob")})
	lastOldVersion := f.changeGroup(t, directory.GroupChange{Name: "north", RemovedMembers: []string{"bob"}})
	f.upgrade()
	f.changeGroup(t, directory.GroupChange{Name: "north", Members: directory.NewMembers("carol"), RemovedMembers: []string{"stranger"}})
	assert.Equal(t, lastOldVersion, f.getGroup().RemovalVersion)
	removalVersion := f.changeGroup(t, directory.GroupChange{Name: "north", Mode: directory.ModeReplace, Members: directory.NewMembers("alice")})
	assert.Equal(t, removalVersion, f.getGroup().RemovalVersion)
	f.changeGroup(t, directory.GroupChange{Name: "north", Mode: directory.ModeDelete})
	creationVersion := f.changeGroup(t, directory.GroupChange{Name: "north"})
	assert.Equal(t, creationVersion, f.getGroup().RemovalVersion)
}

func TestHistoryLastsAsLongAsTheBursts(t *testing.T) {
	f := newStateFixture()
	f.upgrade()
	openedVersion := f.changeGroup(t, directory.GroupChange{
		Name: "storm", IsIncident: true, Members: directory.NewMembers("alice", "bob"), Retention: new(directory.NewRetention(90 * clock.Day)),
	})
	removalVersion := f.changeGroup(t, directory.GroupChange{
		Name: "storm", RemovedMembers: []string{"bob"}, Retention: new(directory.RetentionOff),
	})
	f.changeGroup(t, directory.GroupChange{Name: "storm", Mode: directory.ModeDelete})
	closeDailyIncidents := func(dayCount int) {
		for range dayCount {
			f.timeMillis += clock.Day.Milliseconds()
			f.changeGroup(t, directory.GroupChange{Name: "storm", IsIncident: true, Members: directory.NewMembers("carol")})
			f.changeGroup(t, directory.GroupChange{Name: "storm", Mode: directory.ModeDelete})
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
		f.changeGroup(t, directory.GroupChange{
			Name: "storm", IsIncident: true, Members: directory.NewMembers("alice"),
			Selections: map[string]*wire.MemberSelection{"alice": NewGroupSelection("north", sourceVersion)},
		})
		return f.listOutbox()[f.Outbox.CountEntries()-1]
	}
	f.changeGroup(t, directory.GroupChange{Name: "north", RemovedMembers: []string{"alice"}})
	assignment := selectAlice(f.changeGroup(t, directory.GroupChange{Name: "north", Members: directory.NewMembers("alice")}))
	f.applyChanges(f.listOutbox()[0], assignment)
	require.Len(t, f.listOutbox(), 3, "a tombstone from before the selection causes no lapse")

	f.changeGroup(t, directory.GroupChange{Name: "north", RemovedMembers: []string{"alice"}})
	f.applyChanges(f.listOutbox()[3])
	lapse := f.listOutbox()[4]
	require.NotNil(t, lapse.GetLapse())
	selectAlice(f.changeGroup(t, directory.GroupChange{Name: "north", Members: directory.NewMembers("alice")}))
	f.applyChanges(lapse)
	assert.Equal(t, []string{"alice"}, f.listStormMembersAt(f.Version))
}

func TestRestoredReplicaKeepsAnIdenticalHistory(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	drawName := func() string { return fmt.Sprint("name-", random.IntN(5)) }
	modes := []directory.Mode{directory.ModeMerge, directory.ModeMerge, directory.ModeUpdate, directory.ModeDelete, directory.ModeReplace}
	f, restored, lapseCount := newStateFixture(), newStateFixture(), 0
	for step := range 600 {
		if step == 50 {
			f.upgrade()
			restored.upgrade()
		}
		f.timeMillis += random.Int64N((6 * time.Hour).Milliseconds())
		change := directory.GroupChange{
			Mode: modes[random.IntN(len(modes))], Name: drawName(), IsIncident: random.IntN(2) == 0,
			Members: directory.NewMembers(drawName(), drawName()), RemovedMembers: []string{drawName()},
			RejoinedMembers: map[string]uint64{drawName(): f.Version},
			Selections:      map[string]*wire.MemberSelection{drawName(): NewGroupSelection("north", f.Version)},
		}
		removal := directory.GroupChange{Name: "north", RemovedMembers: []string{drawName()}}
		retention := directory.GroupChange{Mode: directory.ModeUpdate, Name: drawName(), Retention: new(directory.Retention(random.Int64N(200_000)))}
		changes := []*wire.DirectoryChange{
			change.EncodeForActor("olivia"), removal.Encode(), retention.Encode(),
			directory.HandsetChange{Name: drawName(), DisplayName: new(drawName())}.Encode(),
		}
		if len(f.Outbox) > 0 {
			changes = append(changes, f.listOutbox()...)
			f.Outbox, restored.Outbox = outbox{}, outbox{}
		}
		command := f.encodeChanges(0, changes...)
		applied := f.Apply(command)
		if applied.Actor == LapseActor {
			lapseCount++
		}
		require.Equal(t, wire.MustMarshal(applied.Result), wire.MustMarshal(restored.Apply(command).Result))
		var err error
		restored.State, err = DecodeSnapshot(restored.EncodeSnapshot(), 1)
		require.NoError(t, err)
		require.Equal(t, f.EncodeSnapshot(), restored.EncodeSnapshot())
	}
	assert.Positive(t, lapseCount)
}

func TestRaisedRetentionReachesClosedIncarnationsInEveryMode(t *testing.T) {
	for _, mode := range []directory.Mode{directory.ModeMerge, directory.ModeUpdate, directory.ModeReplace} {
		f, retention := newStateFixture(), directory.NewRetention(90*clock.Day)
		f.upgrade()
		f.changeGroup(t, directory.GroupChange{Name: "storm", IsIncident: true})
		f.changeGroup(t, directory.GroupChange{Name: "storm", Mode: directory.ModeDelete})
		f.changeGroup(t, directory.GroupChange{Name: "storm", IsIncident: true})
		f.changeGroup(t, directory.GroupChange{Name: "storm", Mode: mode, Retention: &retention, Members: directory.NewMembers("bob")})
		assert.Equal(t, retention, f.closedGroups[wire.GroupID("storm")][0].Retention, mode)
	}
}
