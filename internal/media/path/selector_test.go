package path

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/wire"
)

// selectPeers runs Select on east, north and south, in that order of preference. east has the given facts.
func (f *fixture) selectPeers(east Candidate, requiredCount int) (peers []wire.ID) {
	east.Estimator = f.east
	for _, selected := range Select([]Candidate{east, {Estimator: f.north}, {Estimator: f.south}}, requiredCount) {
		peers = append(peers, selected.Peer())
	}
	return peers
}

func listServerIDs(names ...string) (ids []wire.ID) {
	for _, name := range names {
		ids = append(ids, wire.ServerID(name))
	}
	return ids
}

func TestSelectReturnsOnlyTheRequiredHealthyPeers(t *testing.T) {
	f := newFixture(t)
	assert.Equal(t, listServerIDs("east"), f.selectPeers(Candidate{}, 1))
	assert.Equal(t, listServerIDs("east", "north"), f.selectPeers(Candidate{}, 2))
}

func TestSelectAddsASubstituteForAnOverduePeer(t *testing.T) {
	f := newFixture(t)
	f.sendRequest(f.east)
	f.RunFor(f.east.Timeout() - time.Millisecond)
	assert.Equal(t, listServerIDs("east"), f.selectPeers(Candidate{}, 1))
	f.RunFor(2 * time.Millisecond)
	assert.Equal(t, listServerIDs("east", "north"), f.selectPeers(Candidate{}, 1))
}

func TestSelectReplacesAFailedPeer(t *testing.T) {
	f := newFixture(t)
	f.failPeer(f.east, f.south)
	assert.Equal(t, listServerIDs("north"), f.selectPeers(Candidate{}, 1))
}

func TestSelectUsesTheFactsOfAGroup(t *testing.T) {
	f := newFixture(t)
	assert.Equal(t, listServerIDs("north"), f.selectPeers(Candidate{IsCutOff: true}, 1))
	assert.Equal(t, listServerIDs("east", "north"), f.selectPeers(Candidate{IsPartial: true}, 1))
}

func TestSelectAvoidsAHostThatStallsLongerThanTheOthers(t *testing.T) {
	f := newFixture(t)
	f.east.ReportHost(4*MinReportedStall, false)
	assert.Equal(t, listServerIDs("north"), f.selectPeers(Candidate{}, 1))

	f.north.ReportHost(3*MinReportedStall, false)
	f.south.ReportHost(3*MinReportedStall, false)
	assert.Equal(t, listServerIDs("east"), f.selectPeers(Candidate{}, 1))
}

func TestSelectWaitsLongerWhileBothPeersAreLoaded(t *testing.T) {
	f := newFixture(t)
	f.east.ObserveNearCapacity()
	f.sendRequest(f.east)
	f.RunFor(f.east.Timeout() + time.Millisecond)
	assert.Equal(t, listServerIDs("east", "north"), f.selectPeers(Candidate{}, 1))
	f.north.ReportHost(0, true)
	assert.Equal(t, listServerIDs("east"), f.selectPeers(Candidate{}, 1))
	f.RunFor(congestedTimeoutExtension)
	assert.Equal(t, listServerIDs("east", "north"), f.selectPeers(Candidate{}, 1))
}

func TestSelectWaitsForALoadedPeerOnlyWhileItSendsDatagrams(t *testing.T) {
	f := newFixture(t)
	f.east.ObserveNearCapacity()
	f.north.ReportHost(0, true)
	f.sendRequest(f.east)
	f.RunFor(f.east.MinRoundTrip() + maxTimeoutMargin + time.Millisecond)
	assert.Equal(t, listServerIDs("east", "north"), f.selectPeers(Candidate{}, 1))
}

func TestSelectPrefersABusyPeerOnlyToOneWhoseStallsCostAudio(t *testing.T) {
	f := newFixture(t)
	f.north.ReportHost(0, true)
	f.south.ReportHost(0, true)
	f.east.ReportHost(MaxHarmlessStall, false)
	assert.Equal(t, listServerIDs("east"), f.selectPeers(Candidate{}, 1))
	f.east.ReportHost(2*MaxHarmlessStall, false)
	assert.Equal(t, listServerIDs("north"), f.selectPeers(Candidate{}, 1))
}

func TestSelectOrdersStallingHostsByTheirStalls(t *testing.T) {
	f := newFixture(t)
	f.east.ReportHost(10*MinReportedStall, false)
	f.north.ReportHost(2*MinReportedStall, false)
	assert.Equal(t, listServerIDs("south", "north"), f.selectPeers(Candidate{}, 2))
}
