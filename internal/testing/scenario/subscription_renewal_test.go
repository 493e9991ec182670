package scenario

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/media/subscription"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/simnet"
	"ringtalk/internal/testing/workload"
)

// startIdlePages returns six servers with one page each, after their subscriptions have become renewable.
func startIdlePages(t *testing.T, seed uint64) (*fixture, []*sim.Handset) {
	f := startConfiguredCluster(t, sim.Config{Seed: seed, ServerCount: 6, Acceleration: sim.Acceleration{StubsCryptography: true}})
	f.createGroup(false, f.AddHandsets(3, handset.RelayConfig{}))
	pages := f.addPages(f.Servers...)
	f.RunFor(3 * subscription.RefreshInterval)
	return f, pages
}

// countServerMessages counts the messages between servers from now on, and drops the datagrams with droppedKinds.
func (f *fixture) countServerMessages(droppedKinds ...wire.Kind) map[wire.Kind]int {
	counts := map[wire.Kind]int{}
	f.Filter = func(packet simnet.Packet) bool {
		isDelivered := true
		if strings.HasPrefix(packet.Source.Name(), "server-") && strings.HasPrefix(packet.Destination.Name(), "server-") {
			transport.VisitMessages(packet.Datagram, func(kind wire.Kind, _ []byte) {
				counts[kind]++
				isDelivered = isDelivered && !slices.Contains(droppedKinds, kind)
			})
		}
		return isDelivered
	}
	return counts
}

func (f *fixture) talkOnce(talker *sim.Handset) {
	press := talker.PressButton(f.group, sim.PressConfig{Duration: time.Second})
	f.requireWithin(5*time.Second, press.IsEnded)
	f.RunFor(time.Second)
}

// upstreamSubscriptionCount is that of startIdlePages: each server subscribes to the replicas other than itself.
const upstreamSubscriptionCount = 3*3 + 3*2

func TestIdleServersRenewTheirSubscriptionsWithoutRefreshes(t *testing.T) {
	f, _ := startIdlePages(t, *defaultSeed)
	counts := f.countServerMessages()
	f.RunFor(140 * time.Second)
	require.Zero(t, counts[wire.KindSubscribe]+counts[wire.KindSubscribeReply])
	require.InDelta(t, 20*upstreamSubscriptionCount, counts[wire.KindSubscriptionRenewal], upstreamSubscriptionCount)
	f.talkOnce(f.members[0])
	f.requireEveryFrame()
}

func TestServersRefreshTheirSubscriptionsWhileRenewalsAreLost(t *testing.T) {
	f, _ := startIdlePages(t, *defaultSeed)
	counts := f.countServerMessages(wire.KindSubscriptionRenewal)
	f.RunFor(10 * subscription.RefreshInterval)
	require.GreaterOrEqual(t, counts[wire.KindSubscribe], 10*upstreamSubscriptionCount)
	f.talkOnce(f.members[0])
	f.requireEveryFrame()
}

func TestRemovalReachesEveryGatewayWithinARefreshIntervalWithoutNotices(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		f, pages := startIdlePages(t, seed)
		f.RunFor(time.Duration(f.Random().IntN(7000)) * time.Millisecond)
		f.countServerMessages(wire.KindRouteChanged)
		var change directory.GroupChange
		for _, page := range pages {
			change.RemovedMembers = append(change.RemovedMembers, page.Name())
		}
		f.changeGroup(change)
		f.requireWithin(subscription.RefreshInterval+time.Second, func() bool {
			return !slices.ContainsFunc(f.listOtherServers(f.ListReplicas(f.group)...), func(gateway *sim.Server) bool {
				return f.describeGroup(gateway).ListenerCount > 0
			})
		})
	})
}

// A page takes the bursts after that token for missed, so an old one gives a new page false notices, and none hides a miss.
func TestGatewayTellsPagesTheLatestTokenWhileItOnlyRenews(t *testing.T) {
	f, pages := startIdlePages(t, *defaultSeed)
	for _, silence := range []time.Duration{0, 0, 0, 2 * time.Minute} {
		f.Filter = nil
		f.talkOnce(f.members[0])
		f.RunFor(silence)
		token, replyCount := f.FindController(f.group).Node.Controller.GetFloor(wire.GroupID(f.group.Name)).Token, 0
		f.Filter = func(packet simnet.Packet) bool {
			transport.VisitMessages(packet.Datagram, func(kind wire.Kind, payload []byte) {
				isPage := slices.ContainsFunc(pages, func(page *sim.Handset) bool { return page.Host == packet.Destination })
				if reply := (&wire.SubscribeReply{}); isPage && kind == wire.KindSubscribeReply {
					require.NoError(t, proto.Unmarshal(payload, reply))
					require.Equal(t, token, reply.GetEndedToken())
					replyCount++
				}
			})
			return true
		}
		for _, page := range pages {
			page.Call(page.Core.NotifyNetworkChange)
		}
		f.RunFor(500 * time.Millisecond)
		require.GreaterOrEqual(t, replyCount, len(pages))
	}
}

// The model is the latest time at which the floor was free at each token, while a majority of the replicas ran.
func TestFreeFloorAgeIsNeverTooLowAndBelowEightSecondsInSilence(t *testing.T) {
	const step = 50 * time.Millisecond
	runSeeds(t, 6, func(t *testing.T, seed uint64) {
		f, _ := startIdlePages(t, seed)
		group, replicas := wire.GroupID(f.group.Name), f.ListReplicas(f.group)
		freeAt, token := map[uint64]time.Duration{0: f.Now()}, uint64(0)
		runAndCheck := func(duration time.Duration, expectsReport bool) {
			for range duration / step {
				f.RunFor(step)
				healthy := slices.DeleteFunc(slices.Clone(replicas), func(replica *sim.Server) bool { return !replica.IsHealthy() })
				for _, replica := range healthy {
					state := replica.Node.Controller.GetFloor(group)
					if token = max(token, state.GetToken()); !state.GetHeld() && len(healthy) >= 2 {
						freeAt[state.GetToken()] = f.Now()
					}
				}
				for _, gateway := range slices.DeleteFunc(slices.Clone(f.Servers), func(server *sim.Server) bool { return !server.IsHealthy() }) {
					for reportedToken := range token + 1 {
						age, isReported := gateway.Node.Forwarder.GetFreeFloorAge(group, reportedToken)
						if isReported {
							require.GreaterOrEqual(t, age+step+10*time.Millisecond, f.Now()-freeAt[reportedToken], gateway.Name())
						}
						if expectsReport && reportedToken == token {
							require.True(t, isReported, gateway.Name())
							require.Less(t, age, 7500*time.Millisecond, gateway.Name())
						}
					}
				}
			}
		}
		runAndCheck(15*time.Second, true)
		for range 2 {
			f.members[f.Random().IntN(3)].PressButton(f.group, sim.PressConfig{Duration: time.Duration(1+f.Random().IntN(10)) * time.Second})
			runAndCheck(20*time.Second, false)
			runAndCheck(8*time.Second, true)
		}
		require.EqualValues(t, 2, token)
		action, survivorIndex := []workload.Action{workload.ActionKill, workload.ActionPause}[seed%2], int(seed%3)
		f.InjectServerFault(action, replicas[(survivorIndex+1)%3])
		runAndCheck(20*time.Second, false)
		runAndCheck(8*time.Second, true)
		f.InjectServerFault(action, replicas[(survivorIndex+2)%3])
		runAndCheck(20*time.Second, false)
	})
}
