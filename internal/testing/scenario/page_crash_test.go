package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/simnet"
	"ringtalk/internal/testing/workload"
)

// crashReplicaWithUnsentCopies kills the replica of the talker's site at offset into a burst. What that has sent to other
// sites within the last site delay is dropped, as in the emulated delay of a real process. It returns the largest
// number of frames that a listener lost.
func crashReplicaWithUnsentCopies(t *testing.T, isTalkerPage bool, offset time.Duration) (maxLostCount int) {
	f := startGroupOfPages(t, *defaultSeed)
	replicas := f.ListReplicas(f.group)
	talker := f.addPages(f.listOtherServers(replicas...)...)[0]
	if !isTalkerPage {
		talker = f.members[0]
	}
	replica := replicas[slices.IndexFunc(replicas, func(server *sim.Server) bool { return server.Site() == talker.Site() })]
	press := talker.PressButton(f.group, sim.PressConfig{Duration: 4 * time.Second})
	f.requireWithin(time.Second, press.IsGranted)
	f.RunFor(offset)
	f.Filter = func(packet simnet.Packet) bool {
		return packet.Source != replica.Host || packet.Destination.Site() == replica.Site()
	}
	f.RunFor(f.SiteDelay)
	f.InjectServerFault(workload.ActionKill, replica)
	f.RunFor(4 * time.Second)
	f.requirePromises()
	for _, member := range f.members {
		if member != talker {
			maxLostCount = max(maxLostCount, press.FrameCount-member.PlayedFrames)
		}
	}
	return maxLostCount
}

func TestCrashOfAReplicaLosesNoAcknowledgedBatchOfAPage(t *testing.T) {
	const offsetCount, batchInterval = 8, 4 * wire.FrameDuration
	var pageLosses, udpLosses [offsetCount]int
	t.Parallel()
	require.True(t, t.Run("crash", func(t *testing.T) {
		for index := range offsetCount {
			offset := 2*time.Second + time.Duration(index)*batchInterval/offsetCount
			t.Run("page at "+offset.String(), func(t *testing.T) { pageLosses[index] = crashReplicaWithUnsentCopies(t, true, offset) })
			t.Run("UDP at "+offset.String(), func(t *testing.T) { udpLosses[index] = crashReplicaWithUnsentCopies(t, false, offset) })
		}
	}))
	require.Zero(t, udpLosses)
	require.Zero(t, pageLosses)
}

// The constants of web/src/core/floor/press.ts and connection.ts.
const (
	pageResendWindow       = 300 * time.Millisecond
	pageConfirmationMargin = 35 * time.Millisecond
	// pageMoveTimeout is when a page leaves a gateway that answers its pings, but renews no lease.
	pageMoveTimeout = time.Second
)

// placedTalker is a page that talks through primary, and turns to standby as press.ts does. It acts when its messages
// would arrive at the gateways, and is the handset.RemoteUser of primary.
type placedTalker struct {
	f                *fixture
	primary, standby *sim.Handset
	token            uint64
	// linkDelay is that of the page's link in each direction.
	linkDelay time.Duration
	// captureTimes, leaseExpiry and renewedAt are readings of the fixture's clock.
	captureTimes                              []time.Duration
	leaseExpiry, renewedAt                    time.Duration
	forwardedCount, confirmedCount, sentCount int
	// heldCount is the end of the frames that standby has sent as the holder.
	heldCount             int
	hasMoved, isRegranted bool
}

func (p *placedTalker) ConfirmFrames(_ string, _ uint64, end uint32) {
	p.f.AfterFunc(2*p.linkDelay, func() { p.forwardedCount, p.confirmedCount = p.confirmedCount, int(end) })
}

func (p *placedTalker) GetLinkDelay() time.Duration { return p.linkDelay }
func (p *placedTalker) HasSlowLink() bool           { return p.linkDelay > 50*time.Millisecond }

func (p *placedTalker) handleEvent(event handset.Event) {
	if event.Type == handset.EventGranted {
		require.Contains(p.f.t, []uint64{0, event.Token}, p.token, "the hold keeps its token")
		p.token, p.isRegranted = event.Token, p.hasMoved
	}
	if event.Lease > 0 {
		p.leaseExpiry, p.renewedAt = max(p.leaseExpiry, p.f.Now()+event.Lease), p.f.Now()
	}
}

// sendFrame runs when the next frame arrives. isSocketClosed is that of primary.
func (p *placedTalker) sendFrame(isSocketClosed bool) {
	f, now, payload := p.f, p.f.Now(), make([]byte, 60)
	require.Less(f.t, now, p.leaseExpiry)
	p.captureTimes = append(p.captureTimes, now-p.linkDelay)
	windowStart, _ := slices.BinarySearch(p.captureTimes, now-p.linkDelay-pageResendWindow)
	allowance := time.Duration(min(max(p.confirmedCount-p.forwardedCount, 3), 5))*wire.FrameDuration + pageConfirmationMargin
	isOverdue := now-p.linkDelay-p.captureTimes[p.confirmedCount] > 2*p.linkDelay+allowance
	switch {
	case p.hasMoved:
	case isSocketClosed || now-p.renewedAt > 2*p.linkDelay+pageMoveTimeout:
		p.hasMoved, p.sentCount, p.heldCount = true, windowStart, windowStart
		p.standby.Call(func() {
			require.NoError(f.t, p.standby.Core.Resume(f.group.Name, 1, handset.PriorityNormal, uint32(windowStart)))
		})
	case p.primary.IsRunning():
		p.primary.Call(func() { _ = p.primary.Core.SendFrameCapturedAt(f.group.Name, payload, p.linkDelay) })
	}
	if !p.hasMoved {
		if p.sentCount = max(p.sentCount, p.forwardedCount, windowStart); !isOverdue {
			return
		}
	}
	p.standby.Call(func() {
		for ; p.sentCount < len(p.captureTimes); p.sentCount++ {
			p.standby.Core.ForwardFrame(f.group.Name, p.token, uint32(p.sentCount), payload, now-p.captureTimes[p.sentCount])
		}
		for ; p.isRegranted && p.heldCount < len(p.captureTimes); p.heldCount++ {
			require.NoError(f.t, p.standby.Core.SendFrameCapturedAt(f.group.Name, payload, now-p.captureTimes[p.heldCount]))
		}
	})
}

// loseGatewayAndController fails the controller, on which the talker's page is placed, at offset into a burst. It returns
// the largest number of frames that a listener in another site lost.
func loseGatewayAndController(t *testing.T, seed uint64, action workload.Action, closesSocket bool, linkDelay time.Duration) (maxLostCount int) {
	const frameCount = 250
	f := startGroupOfPages(t, seed)
	replicas, config := f.ListReplicas(f.group), sim.HandsetConfig{Name: "talker", Instance: 7}
	controller := f.FindController(f.group)
	others := slices.DeleteFunc(slices.Clone(replicas), func(server *sim.Server) bool { return server == controller })
	listeners := slices.Concat(f.members, f.addPages(others...))
	listeners = slices.DeleteFunc(listeners, func(listener *sim.Handset) bool { return listener.Site() == controller.Site() })
	page := &placedTalker{
		f: f, linkDelay: linkDelay,
		primary: f.addConfiguredPageHandset(controller, config), standby: f.addConfiguredPageHandset(others[0], config),
	}
	f.changeGroup(directory.GroupChange{Members: []directory.MemberSpec{{Name: config.Name}}})
	for _, gateway := range []*sim.Handset{page.primary, page.standby} {
		gateway.OnEvent = page.handleEvent
		gateway.JoinGroup(f.group)
	}
	page.primary.Core.SetRemoteUser(page)
	f.RunFor(3 * time.Second)
	page.primary.Call(func() { require.NoError(t, page.primary.Core.Resume(f.group.Name, 1, handset.PriorityNormal, 0)) })
	f.requireWithin(time.Second, func() bool { return page.token != 0 })

	failAt := f.Now() + time.Second + time.Duration(f.Random().Int64N(int64(time.Second)))
	f.AfterFunc(failAt-f.SiteDelay-f.Now(), func() {
		f.Filter = func(packet simnet.Packet) bool {
			return packet.Source != controller.Host || packet.Destination.Site() == controller.Site()
		}
	})
	f.AfterFunc(failAt-f.Now(), func() { f.InjectServerFault(action, controller) })
	for range frameCount {
		page.sendFrame(closesSocket && f.Now() > failAt+2*linkDelay)
		f.RunFor(wire.FrameDuration)
	}
	f.RunFor(time.Second)
	require.True(t, page.isRegranted)
	for _, listener := range listeners {
		maxLostCount = max(maxLostCount, frameCount-listener.PlayedFrames)
	}
	return maxLostCount
}

func TestPlacedPageKeepsItsHoldWhenItsGatewayAndControllerFail(t *testing.T) {
	runSeeds(t, 24, func(t *testing.T, seed uint64) {
		action, closesSocket := []workload.Action{workload.ActionKill, workload.ActionKill, workload.ActionIsolate}[seed%3], seed%3 == 0
		lostCount := loseGatewayAndController(t, seed, action, closesSocket, 35*time.Millisecond)
		if action == workload.ActionKill {
			require.Zero(t, lostCount)
		}
		require.Less(t, time.Duration(lostCount)*wire.FrameDuration, 480*time.Millisecond)
	})
}

func TestPageOnASlowLinkLosesAtMostOneSecondWhenItsGatewayIsCutOff(t *testing.T) {
	runSeeds(t, 24, func(t *testing.T, seed uint64) {
		lostCount := loseGatewayAndController(t, seed, workload.ActionIsolate, false, 110*time.Millisecond)
		require.LessOrEqual(t, time.Duration(lostCount)*wire.FrameDuration, time.Second)
	})
}
