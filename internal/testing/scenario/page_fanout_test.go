package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/floor/admission"
	"ringtalk/internal/handset"
	"ringtalk/internal/media/feed"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// pageOutput is a handset.FeedOutput that plays each frame at once.
type pageOutput struct{ page *sim.Handset }

func (pageOutput) ExpectBurst(string) {}
func (pageOutput) Flush()             {}
func (pageOutput) Activate()          {}

func (o pageOutput) WriteFrames(group string, batch *wire.FrameBatch) {
	for index, frame := range batch.Frames {
		if now := o.page.Now(); now < frame.Expiry {
			o.page.PlayFrame(handset.Frame{
				Group: group, Token: batch.Token, Sequence: batch.FirstSequence + uint32(index), Payload: frame.Payload,
				Delay: now.Sub(frame.Capture), Lifetime: frame.Expiry.Sub(now),
			})
		}
	}
}

// addPageHandset starts the handset that gateway would run for a page. It has a host and a clock of its own.
func (f *fixture) addPageHandset(gateway *sim.Server) *sim.Handset {
	return f.addConfiguredPageHandset(gateway, sim.HandsetConfig{Name: fmt.Sprintf("page-%d", len(f.Handsets))})
}

func (f *fixture) addConfiguredPageHandset(gateway *sim.Server, config sim.HandsetConfig) *sim.Handset {
	index := len(f.Handsets)
	config.Site = slices.IndexFunc([]int{0, 1, 2}, func(site int) bool { return workload.FormatSiteName(site) == gateway.Site() })
	page := f.AddHandset(config)
	page.SetLink(netem.Profile{})
	key, queue := uint64(index+1), &feed.Queue{}
	pageFeed := handset.NewFeed(key, wire.ServerID(gateway.Name()), gateway.Address())
	pageFeed.AddHandset(page.Core, pageOutput{page})
	page.Core.SetRemoteUser(&remoteUser{})
	drainQueue := func() {
		offset := page.Now().Sub(gateway.Now())
		queue.Drain(func(delivery *feed.Delivery) {
			for index, frame := range delivery.Batch.Frames {
				frame.Capture, frame.Expiry = frame.Capture.Add(offset), frame.Expiry.Add(offset)
				delivery.Batch.Frames[index] = frame
			}
			pageFeed.Deliver(page.Now(), delivery)
		})
	}
	gateway.Node.Forwarder.AddLocalOutput(key, func(delivery *feed.Delivery) {
		if queue.Push(delivery) {
			page.CallAfter(time.Millisecond, drainQueue)
		}
	})
	return page
}

// startGroupOfPages returns nine servers, and a group of three UDP handsets, to which addPages adds.
func startGroupOfPages(t *testing.T, seed uint64) *fixture {
	f := startConfiguredCluster(t, sim.Config{Seed: seed, ServerCount: 9})
	f.createGroup(false, f.AddHandsets(3, handset.RelayConfig{}))
	return f
}

// addPages makes one page on each of gateways a member, and returns the pages.
func (f *fixture) addPages(gateways ...*sim.Server) (pages []*sim.Handset) {
	var change directory.GroupChange
	for _, gateway := range gateways {
		page := f.addPageHandset(gateway)
		pages, change.Members = append(pages, page), append(change.Members, directory.MemberSpec{Name: page.Name()})
	}
	f.changeGroup(change)
	for _, page := range pages {
		page.JoinGroup(f.group)
	}
	f.members = append(f.members, pages...)
	f.RunFor(5 * time.Second)
	return pages
}

func (f *fixture) listOtherServers(excluded ...*sim.Server) []*sim.Server {
	return slices.DeleteFunc(slices.Clone(f.Servers), func(server *sim.Server) bool {
		return slices.Contains(excluded, server)
	})
}

func TestPagesKeepTheirAudioWhileAnotherServerFailsOrLeaves(t *testing.T) {
	actions := []workload.Action{workload.ActionKill, workload.ActionPause, workload.ActionIsolate, workload.ActionDrain}
	runSeeds(t, 24, func(t *testing.T, seed uint64) {
		f := startGroupOfPages(t, seed)
		action, target := actions[seed%uint64(len(actions))], f.ListReplicas(f.group)[f.Random().IntN(3)]
		pages := f.addPages(f.listOtherServers(target)...)
		talker := pages[f.Random().IntN(len(pages))]
		if seed%3 == 0 {
			talker = f.members[f.Random().IntN(3)]
		}
		offset := time.Duration(f.Random().IntN(3000)-500) * time.Millisecond
		if action == workload.ActionDrain {
			f.requireBurstSurvives(talker, offset, 0, func() { f.DrainServer(target) })
		} else {
			f.requireBurstSurvives(talker, offset, time.Second, func() { f.InjectServerFault(action, target) })
		}
		f.requirePromises()
	})
}

// The listeners leave a stopping replica at once, and its pages only within seconds.
func TestPageIsHeardWhileItsOwnServerStopsAsAReplica(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, seed uint64) {
		f := startGroupOfPages(t, seed)
		stopping := f.ListReplicas(f.group)[seed%3]
		f.addPages(f.listOtherServers(stopping)...)
		f.requireBurstSurvives(f.addPages(stopping)[0], time.Second, 0, func() { stopping.Call(stopping.Node.Drain.BeginStop) })
		f.requirePromises()
	})
}

func TestAdmissionChargesAGatewayForItsPagesAndNotForItsStandbys(t *testing.T) {
	f := startGroupOfPages(t, *defaultSeed)
	gateways := f.listOtherServers(f.ListReplicas(f.group)...)
	standby := f.addPages(gateways[0], gateways[1], gateways[1], gateways[2])[3]
	standby.Call(func() { standby.Core.SetPassive(true) })
	f.RunFor(15 * time.Second)
	rates := map[wire.ID]float64{}
	controller := f.FindController(f.group)
	controller.Call(func() {
		demand := controller.Node.Forwarder.EstimateDemand(admission.Burst{Group: wire.GroupID(f.group.Name)})
		for _, cost := range demand.FanoutServers {
			rates[cost.Server] = cost.DatagramRate
		}
	})
	require.Len(t, rates, 2)
	require.Positive(t, rates[wire.ServerID(gateways[0].Name())])
	require.Greater(t, rates[wire.ServerID(gateways[1].Name())], rates[wire.ServerID(gateways[0].Name())])
}

// The page would play a later frame of the new gateway before the earlier ones that its primary is still sending.
func TestGatewayThatJoinsAsAPagesSecondOmitsNoPlayableFrame(t *testing.T) {
	f := startGroupOfPages(t, *defaultSeed)
	gateway := f.Servers[0]
	f.addPages(gateway)
	first, second := f.addPageHandset(gateway), f.addPageHandset(gateway)
	f.changeGroup(directory.GroupChange{Members: []directory.MemberSpec{{Name: first.Name()}, {Name: second.Name()}}})
	second.Call(func() { second.Core.Recordings().SetTracking(false) })
	f.startTalking(f.members[0])
	f.RunFor(2 * time.Second)
	firstDelays := map[*sim.Handset]time.Duration{}
	for _, page := range []*sim.Handset{first, second} {
		page.OnFrame = func(frame handset.Frame) { firstDelays[page] = cmp.Or(firstDelays[page], frame.Delay) }
		page.JoinGroup(f.group)
	}
	f.RunFor(2 * time.Second)
	require.Len(t, firstDelays, 2)
	require.Less(t, firstDelays[first], 200*time.Millisecond, "a late entrant starts with slack")
	require.Greater(t, firstDelays[second], 300*time.Millisecond)
}

// slowUser is a page on a mobile link.
type slowUser struct{ remoteUser }

func (*slowUser) GetLinkDelay() time.Duration { return 40 * time.Millisecond }
func (*slowUser) HasSlowLink() bool           { return false }

func TestFramesOfAPageOnAMobileLinkLeaveTimeForSuchListeners(t *testing.T) {
	f := startGroupOfPages(t, *defaultSeed)
	pages := f.addPages(f.Servers...)
	pages[0].Core.SetRemoteUser(&slowUser{})
	minLifetime, maxDelay := time.Hour, time.Duration(0)
	for _, listener := range pages[1:] {
		listener.OnFrame = func(frame handset.Frame) {
			minLifetime, maxDelay = min(minLifetime, frame.Delay+frame.Lifetime), max(maxDelay, frame.Delay)
		}
	}
	f.startTalking(pages[0])
	f.RunFor(2 * time.Second)
	const deadline, listenerLinkDelay, detour = 395 * time.Millisecond, 50 * time.Millisecond, 15 * time.Millisecond
	require.Greater(t, minLifetime, deadline+listenerLinkDelay+detour, "also while the nearest replica is down")
	require.Less(t, maxDelay, 3*wire.FrameDuration+35*time.Millisecond, "batches of four, and a hop between sites")
}

// distantUser is a page whose link leaves little time for a repair.
type distantUser struct{ slowUser }

func (*distantUser) HasSlowLink() bool { return true }

func TestPageOnASlowLinkSendsBatchesOfThree(t *testing.T) {
	f := startGroupOfPages(t, *defaultSeed)
	pages := f.addPages(f.Servers[:2]...)
	pages[0].Core.SetRemoteUser(&distantUser{})
	var delays []time.Duration
	pages[1].OnFrame = func(frame handset.Frame) { delays = append(delays, frame.Delay) }
	f.startTalking(pages[0])
	f.RunFor(2 * time.Second)
	require.InDelta(t, 2*wire.FrameDuration, slices.Max(delays)-slices.Min(delays), float64(wire.FrameDuration/2))
}

func TestLateWakeUpsOfServersDoNotAgeTheFramesOfPages(t *testing.T) {
	f := startGroupOfPages(t, *defaultSeed)
	pages := f.addPages(f.Servers...)
	for range 8 {
		for _, server := range f.Servers {
			f.InjectServerFault(workload.ActionPause, server).EndAfter(50 * time.Millisecond)
			f.RunFor(60 * time.Millisecond)
		}
	}
	f.RunFor(2 * time.Second)
	var maxDelay time.Duration
	for _, listener := range pages[1:] {
		listener.OnFrame = func(frame handset.Frame) {
			if frame.Sequence == 0 {
				maxDelay = max(maxDelay, frame.Delay)
			}
		}
	}
	f.startTalking(pages[0])
	f.RunFor(time.Second)
	require.Positive(t, maxDelay)
	require.Less(t, maxDelay, 25*time.Millisecond, "one hop between sites")
}

func TestServerWithOnlyStandbysTakesNoStream(t *testing.T) {
	f := startGroupOfPages(t, *defaultSeed)
	gateway := f.listOtherServers(f.ListReplicas(f.group)...)[0]
	page, startCount := f.addPages(gateway)[0], 0
	page.OnEvent = func(event handset.Event) {
		if event.Type == handset.EventBurstStarted {
			startCount++
		}
	}
	measureBytes := func() int64 {
		initial := gateway.Counters().BytesReceived
		f.RunFor(2 * time.Second)
		return gateway.Counters().BytesReceived - initial
	}
	page.Call(func() { page.Core.SetPassive(true) })
	f.RunFor(3 * time.Second)
	f.startTalking(f.members[0])
	standbyBytes := measureBytes()
	require.Equal(t, 1, startCount)
	require.Zero(t, page.PlayedFrames)

	page.Call(func() { page.Core.SetPassive(false) })
	const streamBytes = 100 * 60
	require.Greater(t, measureBytes(), standbyBytes+streamBytes*3/4)
	require.Greater(t, page.PlayedFrames, 105, "the frames that could still play precede those of these 2 s")
}

func TestBurstEndsAtAStandbyThatHasHadItsConfirmationAlready(t *testing.T) {
	f := startGroupOfPages(t, *defaultSeed)
	page, endCount := f.addPages(f.Servers[0])[0], 0
	page.OnEvent = func(event handset.Event) {
		if event.Type == handset.EventBurstEnded {
			endCount++
		}
	}
	hold := f.startTalking(f.members[0])
	f.RunFor(time.Second)
	hold.ReleaseButton()
	page.Call(func() { page.Core.ConfirmEnd(f.group.Name, 1, 0) })
	playedCount := page.PlayedFrames
	f.RunFor(500 * time.Millisecond)
	require.Equal(t, 1, endCount)
	require.Equal(t, playedCount, page.PlayedFrames)
}
