package overlay

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/network/transport"
)

const maxIdleBytesPerSecond = 2000

var scaleServerCount = flag.Int("servers", 150, "number of servers in TestGossipIsBoundedAtScale")

func TestGossipIsBoundedAtScale(t *testing.T) {
	ring := startRing(t, newTestNetwork(), *scaleServerCount, 4096)
	var duration time.Duration
	byteCount := ring.measureMaxBytesSent(func() {
		ring.publishRanges(1)
		duration = ring.waitForAgreement(5 * time.Second)
	})
	t.Logf("4,096 descriptors spread in %v; the busiest server sent %d bytes", duration, byteCount)
	assert.Less(t, byteCount, int64(2<<20))

	rate := ring.measureIdleBytesPerSecond()
	t.Logf("the busiest idle server sends %d bytes/s", rate)
	assert.Less(t, rate, int64(maxIdleBytesPerSecond))

	joined := ring.joinServer(ring.addHost())
	t.Logf("a join spreads in %v", ring.waitForAgreement(2*time.Second))
	assert.Equal(t, ring.servers[0].Members(), joined.Members())
	assert.Equal(t, ring.servers[0].LocateRange(4095), joined.LocateRange(4095))
}

func TestServersJoinAtOnceDespiteLoss(t *testing.T) {
	ring := startRing(t, newTestNetwork(), 1, 512)
	ring.publishRanges(1)
	for range 30 {
		ring.joinServer(ring.addHost()).host.SetLink(netem.Profile{LossPercent: 10, Jitter: 20 * time.Millisecond, DuplicatePercent: 5})
	}
	ring.waitForAgreement(15 * time.Second)
	assert.Len(t, ring.servers[0].Members(), 31)
}

func TestRingsMergeAfterPartitionBeyondEveryTimeout(t *testing.T) {
	for name, isOneWay := range map[string]bool{"both directions": false, "one direction": true} {
		t.Run(name, func(t *testing.T) {
			ring := startRing(t, newTestNetwork(), 12, 64)
			expectedPlacement := ring.servers[0].PlaceRange(7)
			minority := ring.listHosts(func(server *testServer) bool { return server.config.Site == "site-0" })
			majority := ring.listHosts(func(server *testServer) bool { return server.config.Site != "site-0" })
			for _, source := range minority {
				for _, destination := range majority {
					ring.network.Block(source, destination)
				}
			}
			if !isOneWay {
				ring.network.Partition(minority, majority)
			}
			ring.network.RunFor(5 * time.Minute)
			require.Equal(t, len(majority), ring.servers[0].countFailedMembers())
			require.Equal(t, len(minority), ring.servers[1].countFailedMembers())
			require.Equal(t, []string{"site-1", "site-2"}, ring.servers[1].Sites())

			ring.network.Heal()
			duration := ring.waitForAll(refutationPeriod, func(server *testServer) bool { return server.countFailedMembers() == 0 })
			t.Logf("merged in %v", duration)
			ring.network.RunFor(2 * refutationPeriod)
			for _, server := range ring.servers {
				assert.Zero(t, server.countFailedMembers())
				assert.Equal(t, expectedPlacement, server.PlaceRange(7))
				assert.Len(t, server.ListSuccessors(wire.ID{}, "", 100), 12)
			}
		})
	}
}

func TestReusedAddressDoesNotMergeTwoOverlays(t *testing.T) {
	network := newTestNetwork()
	first, second := startRing(t, network, 3, 16), startRing(t, network, 5, 16)
	first.servers[2].host.Crash()
	successor := second.addHost()
	successor.host.SetAddress(first.servers[2].config.Address)
	second.joinServer(successor)
	network.RunFor(time.Minute)

	assert.Len(t, first.servers[0].Members(), 3)
	assert.Len(t, successor.Members(), 6)
	assert.False(t, first.servers[0].IsAlive(first.servers[2].SelfID()))
	assert.NotZero(t, successor.endpoint.Stats().Drops[transport.DropIncompatible])
}

func TestNewerReleaseCausesNoRepeatedSynchronization(t *testing.T) {
	ring := startRing(t, newTestNetwork(), 9, 64)
	newer, unknownState := ring.servers[4], StateLeft+3
	expectedPlacements := PlaceRanges(newer.Members(), 64)
	record := encodeMember(newer.self)
	record.State, record.Version = uint32(unknownState), record.Version+1
	record.ProtoReflect().SetUnknown([]byte{15 << 3, 1})
	newer.SendProto(ring.servers[0].SelfID(), wire.KindOverlayUpdate, &wire.OverlayUpdate{RangeCount: 64, Members: []*wire.OverlayMember{record}})
	newer.SetState(unknownState)

	ring.waitForAgreement(time.Second)
	assert.Less(t, ring.measureIdleBytesPerSecond(), int64(maxIdleBytesPerSecond))
	assert.Equal(t, unknownState, ring.servers[8].members[newer.SelfID()].State)
	assert.Equal(t, expectedPlacements, PlaceRanges(ring.servers[8].Members(), 64))
}

func TestRestartWithEmptyDiskEarlierClockAndNewAddress(t *testing.T) {
	ring := startRing(t, newTestNetwork(), 9, 16)
	server := ring.servers[5]
	server.host.Crash()
	server.host.StepWallClock(-time.Hour)
	server.host.ChangeAddress()
	ring.joinServer(server)
	ring.waitForAll(2*time.Second, func(other *testServer) bool {
		return other.members[server.SelfID()].Member == server.Self() && other.IsAlive(server.SelfID())
	})
}

func TestRemovedServerRejoinsIfItRuns(t *testing.T) {
	ring := startRing(t, newTestNetwork(), 4, 16)
	removed := ring.servers[3]
	removed.host.Crash()
	require.Error(t, ring.servers[0].RemoveMember(wire.ServerID("unknown")))
	require.NoError(t, ring.servers[0].RemoveMember(removed.SelfID()))
	ring.waitForAll(2*time.Second, func(server *testServer) bool { return server.members[removed.SelfID()].State == StateLeft })
	ring.joinServer(removed)
	ring.waitForAll(2*time.Second, func(server *testServer) bool { return server.members[removed.SelfID()].State == StateActive })
}

func TestDifferentRangeCountCannotJoin(t *testing.T) {
	ring := startRing(t, newTestNetwork(), 3, 16)
	server := ring.addHost()
	server.config.RangeCount = 32
	ring.joinServer(server)
	ring.network.RunFor(5 * time.Second)
	assert.False(t, server.IsJoined())
	assert.Len(t, ring.servers[0].Members(), 3)
}

func TestNewestDescriptorWins(t *testing.T) {
	ring := startRing(t, newTestNetwork(), 5, 16)
	replicas := []Replica{{Server: ring.servers[0].SelfID()}, {Server: ring.servers[1].SelfID(), IsLearner: true}}
	ascending := []RangeDescriptor{
		{Replicas: replicas, ConfigIndex: 1, Term: 9},
		{Replicas: replicas, ConfigIndex: 2, Term: 1},
		{Replicas: replicas, ConfigIndex: 2, Term: 1, Leader: replicas[0].Server},
		{Replicas: replicas, ConfigIndex: 2, Term: 2},
		{Replicas: replicas, Generation: 1},
	}
	for index, descriptor := range ascending {
		ring.servers[index].PublishRange(descriptor)
		ring.waitForAgreement(time.Second)
		ring.servers[0].PublishRange(ascending[max(0, index-1)])
		assert.Equal(t, descriptor, ring.servers[0].LocateRange(0))
	}
	assert.Empty(t, ring.servers[0].LocateRange(16).Replicas)
}

func FuzzOverlayMessages(f *testing.F) {
	for _, message := range []proto.Message{
		&wire.OverlayPing{Sequence: 1, ReceiverVersion: 1 << 61, IsReplyRequested: true},
		&wire.OverlayDigest{RangeCount: 4, BucketHashes: make([]uint32, bucketCount), IsJoin: true},
		&wire.OverlayUpdate{
			RangeCount: 4, Members: []*wire.OverlayMember{{Name: "other", IsReportedFailed: true}},
			Ranges: []*wire.OverlayRange{{RangeId: 3, Servers: make([]byte, 2*wire.IDSize), LeaderNumber: 2}},
		},
	} {
		payload, err := proto.Marshal(message)
		require.NoError(f, err)
		f.Add(payload)
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		ring := startRing(t, newTestNetwork(), 2, 4)
		for _, kind := range []wire.Kind{wire.KindOverlayPing, wire.KindOverlayUpdate, wire.KindOverlayDigest} {
			ring.servers[0].Send(ring.servers[1].SelfID(), kind, payload)
		}
		ring.network.RunFor(time.Second)
		assert.Equal(t, StateActive, ring.servers[1].Self().State)
	})
}

// These are the four configurations with which every range suspends a voter and promotes it again.
func TestRoleChangesOfAllRangesCostLessThanTwoChangesOfLeaders(t *testing.T) {
	ring := startRing(t, newTestNetwork(), 30, 1024)
	leaderByteCount := ring.measureMaxBytesSent(func() {
		ring.publishRanges(1)
		ring.waitForAgreement(5 * time.Second)
	})
	roleByteCount := ring.measureMaxBytesSent(func() {
		for _, isLearner := range []bool{false, true, false, false} {
			for index := range ring.rangeCount {
				publisher := ring.servers[index%len(ring.servers)]
				descriptor := publisher.LocateRange(wire.RangeID(index))
				descriptor.Replicas = slices.Clone(descriptor.Replicas)
				descriptor.ConfigIndex, descriptor.Replicas[2].IsLearner = descriptor.ConfigIndex+1, isLearner
				publisher.PublishRange(descriptor)
			}
			ring.network.RunFor(100 * time.Millisecond)
		}
		t.Logf("the last change spreads in %v", ring.waitForAgreement(3*time.Second))
	})
	assert.Less(t, roleByteCount, 2*leaderByteCount)
}
