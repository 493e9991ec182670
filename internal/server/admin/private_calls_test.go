package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/handset"
	"ringtalk/internal/recording/query"
	"ringtalk/internal/server/node"
	"ringtalk/internal/testing/directorytest"
	"ringtalk/internal/testing/knownissue"
)

const clockStep = 2 * directoryservice.CallExpiryMargin

// reusedNameFixture has a call of the dispatcher dana from clocks that were clockStep ahead. They have been corrected, and
// dana has then been deleted.
type reusedNameFixture struct {
	*directorytest.Simulation
	earlierCall query.Entry
}

func startReusedNameFixture(t *testing.T) *reusedNameFixture {
	f := &reusedNameFixture{Simulation: directorytest.StartSimulation(t, 1, 1)}
	require.NoError(t, f.SetCallPolicy(directory.CallsWithAnyone))
	firstHolder := f.EnrollHandset("dana", "dispatcher")
	f.stepServerClocks(clockStep)
	f.earlierCall = f.openCall()
	f.stepServerClocks(-clockStep)
	require.True(t, f.isVisible(firstHolder, f.earlierCall))
	require.NoError(t, f.ChangeHandsets(directory.HandsetChange{Mode: directory.ModeDelete, Name: "dana"}))
	return f
}

func (f *reusedNameFixture) stepServerClocks(step time.Duration) {
	for _, server := range f.Servers {
		server.StepWallClock(step)
	}
	f.RunFor(5 * time.Second)
}

// openCall calls dana, and returns the entry of a burst that starts now.
func (f *reusedNameFixture) openCall() query.Entry {
	caller, isOpen := f.Handsets[0], false
	caller.Call(func() {
		caller.Core.StartCall("dana", func(_ handset.PrivateCall, _ bool, err error) { isOpen = assert.NoError(f.T, err) })
	})
	require.True(f.T, f.WaitUntil(func() bool { return isOpen }, time.Minute))
	group := wire.FormatCallGroup(caller.Name(), "dana")
	_, leader := f.ListVoters(directorytest.GetGroupRange(group))
	versions := wire.DecodeHolderVersions(leader.Node.Directory.GetGroup(wire.GroupID(group)).HolderVersions)
	require.NotZero(f.T, versions)
	return query.Entry{Group: group, StartedAt: leader.WallClock(), HolderVersions: versions}
}

func (f *reusedNameFixture) enrollNextHolder() identity.Identity {
	holder := f.EnrollHandset("dana", "dispatcher")
	f.RunFor(5 * time.Second)
	return holder
}

// isVisible applies the filter of every request for recordings.
func (f *reusedNameFixture) isVisible(caller identity.Identity, entry query.Entry) bool {
	visible, err := directorytest.CallNode(f.Simulation, func(n *node.Node, done func([]query.Entry, error)) {
		r := &request{handler: &Handler{config: Config{Directory: n.Directory}}, caller: caller}
		r.selectVisible([]query.Entry{entry}, done)
	})
	require.NoError(f.T, err)
	return len(visible) > 0
}

func TestAPIHidesACallThatIsDatedAfterTheNextHoldersCertificate(t *testing.T) {
	f := startReusedNameFixture(t)
	holder := f.enrollNextHolder()
	require.True(t, f.earlierCall.StartedAt.After(holder.IssuedAt))
	assert.False(t, f.isVisible(holder, f.earlierCall))
	assert.True(t, f.isVisible(holder, f.openCall()))

	f.earlierCall.HolderVersions = wire.HolderVersions{} // As before wire.ProtocolVersion5.
	isVisible := f.isVisible(holder, f.earlierCall)
	knownissue.ExpectFailure(t, "inv-call-reuse", func(t knownissue.T) { assert.False(t, isVisible) })
}

func TestDeletionTimeHidesACallWithoutHolderVersionsFromClocksThatWereAhead(t *testing.T) {
	f := startReusedNameFixture(t)
	f.earlierCall.HolderVersions = wire.HolderVersions{}
	since := f.earlierCall.StartedAt.Add(-directoryservice.CallExpiryMargin)
	require.True(t, f.Servers[0].WallClock().Before(since))
	deletedAt, err := directorytest.CallNode(f.Simulation, func(n *node.Node, done func(time.Time, error)) {
		n.Directory.FetchDeletionTime("dana", since, done)
	})
	require.NoError(t, err)
	assert.True(t, deletedAt.After(since), "deletedAt %s, since %s", deletedAt, since)

	f.stepServerClocks(2 * clockStep)
	holder := f.enrollNextHolder()
	assert.False(t, f.isVisible(holder, f.earlierCall))
	laterCall := f.openCall()
	laterCall.HolderVersions = wire.HolderVersions{}
	assert.True(t, f.isVisible(holder, laterCall))
}
