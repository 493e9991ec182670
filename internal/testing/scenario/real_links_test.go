package scenario

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/media/subscription"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/checker"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// startGroupOnLinks is like startSmallGroup, but keeps the links of config.
func startGroupOnLinks(t *testing.T, config sim.Config, memberCount int) *fixture {
	t.Parallel()
	config.Seed, config.StubsCryptography = cmp.Or(config.Seed, *defaultSeed), true
	cluster, err := sim.NewCluster(config)
	require.NoError(t, err)
	f := &fixture{Cluster: cluster, t: t}
	f.createGroup(false, f.AddHandsets(memberCount, handset.RelayConfig{}))
	return f
}

func (f *fixture) checkHistory() *checker.Report {
	f.t.Helper()
	report, err := f.CheckHistory(checker.Options{})
	require.NoError(f.t, err)
	return report
}

func TestSleepingRadiosHearTheFirstFrame(t *testing.T) {
	drx := netem.DRX{Inactivity: 400 * time.Millisecond, Cycle: 320 * time.Millisecond}
	for name, memberCount := range map[string]int{"direct": 30, "delegated": 120} {
		t.Run(name, func(t *testing.T) {
			f := startConfiguredCluster(t, sim.Config{ServerCount: 9, HandsetAccess: netem.AccessProfile{DRX: drx}})
			f.createGroup(false, f.AddHandsets(memberCount, handset.RelayConfig{}))
			for index := range 3 {
				f.members[index].PressButton(f.group, sim.PressConfig{Duration: time.Second})
				f.RunFor(500 * time.Millisecond)
				f.members[index+3].PressButton(f.group, sim.PressConfig{Duration: 300 * time.Millisecond})
				f.RunFor(3 * time.Second)
			}
			f.requireEveryFrame()
		})
	}
}

// Copies do not shorten an outage, so only an attempt near the deadline can follow it.
func TestOutageThatEndsBeforeTheDeadlineCostsNoFrame(t *testing.T) {
	for name, getLink := range map[string]func(*fixture) *netem.Link{
		"uplink":   func(f *fixture) *netem.Link { return f.members[0].Uplink },
		"downlink": func(f *fixture) *netem.Link { return f.members[1].Downlink },
	} {
		t.Run(name, func(t *testing.T) {
			requireRareLossAtDeadline(t, func(t *testing.T, seed uint64) *checker.Report {
				f := startSmallGroupWithSeed(t, seed)
				f.startTalking(f.members[0])
				for phase := range time.Duration(16) {
					f.RunFor(time.Second + phase*5*time.Millisecond)
					getLink(f).Blocked = true
					f.RunFor(195 * time.Millisecond)
					getLink(f).Blocked = false
				}
				f.RunFor(time.Second)
				return f.checkHistory()
			})
		})
	}
}

// buildStallingTrace returns a link of 75 kB/s that stalls for 150 ms every 2 s, and for 1.5 s every 20 s.
func buildStallingTrace() (trace netem.Trace) {
	for timeMs := uint32(20); timeMs <= 20_000; timeMs += 20 {
		if isStalled := timeMs%2000 < 150 && timeMs < 20_000 || timeMs > 9000 && timeMs < 10_500; !isStalled {
			trace = append(trace, timeMs)
		}
	}
	return trace
}

func TestStallsCauseFewCopiesAndNoFailover(t *testing.T) {
	trace := buildStallingTrace()
	f := startGroupOnLinks(t, sim.Config{
		ServerCount: 6, HandsetLink: netem.Profile{Delay: 20 * time.Millisecond}, SiteDelay: 15 * time.Millisecond,
		HandsetAccess: netem.AccessProfile{Schedule: netem.Schedule{Traces: [2]netem.Trace{trace, trace}}},
	}, 12)
	f.StartLinkSchedules()
	talker, listener := f.members[0], f.members[1]
	press := talker.PressButton(f.group, sim.PressConfig{})
	f.RunFor(15 * time.Second)
	talkerStats, listenerStats, frameCount := talker.Core.Stats(), listener.Core.Stats(), press.FrameCount
	f.RunFor(40 * time.Second)
	frameCount = press.FrameCount - frameCount
	require.False(t, press.IsEnded())

	// One batch of two frames takes about 215 bytes. The talker also renews its lease and uploads lost frames.
	// A second path, or a copy of every fourth batch, would exceed these limits.
	sentBytes := int(talker.Core.Stats().BytesSent-talkerStats.BytesSent) / frameCount
	receivedBytes := int(listener.Core.Stats().BytesReceived-listenerStats.BytesReceived) / frameCount
	require.Less(t, sentBytes, 155)
	require.GreaterOrEqual(t, sentBytes, 115)
	require.Less(t, receivedBytes, 135)
	require.GreaterOrEqual(t, receivedBytes, 105)
	expectCopiesDuringStalls(t, receivedBytes, listener.Core.Stats().DatagramsSent-listenerStats.DatagramsSent)
	require.Less(t, int(listener.Core.Stats().BytesSent-listenerStats.BytesSent)/frameCount, 5)
	report := f.checkHistory()
	require.Less(t, report.LostFrameRate, 1.25*report.LostFrameBound, report.FormatSummary())
}

func TestListenerWithoutTimeForANackGetsCopies(t *testing.T) {
	link := netem.Profile{Delay: 90 * time.Millisecond, Jitter: 10 * time.Millisecond}
	f := startGroupOnLinks(t, sim.Config{HandsetLink: link, SiteDelay: 15 * time.Millisecond}, 6)
	f.startTalking(f.members[0])
	for range 10 {
		f.RunFor(time.Second)
		f.members[1].Downlink.Blocked = true
		f.RunFor(70 * time.Millisecond)
		f.members[1].Downlink.Blocked = false
	}
	f.RunFor(time.Second)
	f.requireEveryFrame()
}

// speakOverAsymmetricLink returns the report of a burst of the first member. slowLink is "talker_uplink" or "listener_downlink".
func speakOverAsymmetricLink(
	t *testing.T, seed uint64, slowLink string, slowDelay, wallClockError time.Duration,
) *checker.Report {
	f := startGroupOnLinks(t, sim.Config{Seed: seed, HandsetLink: netem.Profile{Delay: 20 * time.Millisecond}}, 3)
	slow, link := f.members[0], f.members[0].Uplink
	if slowLink == "listener_downlink" {
		slow, link = f.members[1], f.members[1].Downlink
	}
	slow.StepWallClock(wallClockError)
	outage := f.InjectHandsetFault(workload.ActionKill, slow)
	link.Profile.Delay = slowDelay
	outage.End()
	f.RunFor(40 * time.Second)
	f.members[0].PressButton(f.group, sim.PressConfig{Duration: 3 * time.Second})
	f.RunFor(6 * time.Second)
	report := f.checkHistory()
	require.LessOrEqual(t, report.FrameDelay.Max, 400.0)
	return report
}

func TestAsymmetricDelayPlaysNoLateFrame(t *testing.T) {
	for _, slowDelay := range []time.Duration{200 * time.Millisecond, 300 * time.Millisecond, 400 * time.Millisecond} {
		for _, slowLink := range []string{"talker_uplink", "listener_downlink"} {
			for _, wallClockError := range []time.Duration{0, time.Hour} {
				t.Run(fmt.Sprintf("%s_%v_wall_clock_%v", slowLink, slowDelay, wallClockError), func(t *testing.T) {
					speak := func(t *testing.T, seed uint64) *checker.Report {
						return speakOverAsymmetricLink(t, seed, slowLink, slowDelay, wallClockError)
					}
					if slowDelay <= 300*time.Millisecond && wallClockError == 0 {
						requireRareLossAtDeadline(t, speak)
					} else {
						speak(t, *defaultSeed)
					}
				})
			}
		}
	}
}

// The backlog precedes the reply with which the wall clocks are compared.
func TestJoinDuringABurstOnASlowDownlinkPlaysNoLateFrame(t *testing.T) {
	for _, delay := range []time.Duration{340 * time.Millisecond, 370 * time.Millisecond, 400 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			f := startGroupOnLinks(t, sim.Config{ServerCount: 1, HandsetLink: netem.Profile{Delay: 20 * time.Millisecond}}, 3)
			outage := f.InjectHandsetFault(workload.ActionKill, f.members[1])
			f.members[1].Downlink.Profile.Delay = delay
			f.startTalking(f.members[0])
			outage.End()
			f.RunFor(6 * time.Second)
			require.LessOrEqual(t, f.checkHistory().FrameDelay.Max, 400.0)
		})
	}
}

// The round trip to another site exceeds 100 ms, from which wall clocks count as evidence of asymmetry.
func TestOrdinaryWallClockErrorLeavesTimeForRepair(t *testing.T) {
	link := netem.Profile{Delay: 37 * time.Millisecond}
	f := startGroupOnLinks(t, sim.Config{HandsetLink: link, SiteDelay: 15 * time.Millisecond}, 3)
	listener := f.members[1]
	listener.StepWallClock(45 * time.Millisecond)
	f.RunFor(2 * subscription.RefreshInterval)
	f.startTalking(f.members[0])
	for phase := range time.Duration(16) {
		f.RunFor(time.Second + phase*5*time.Millisecond)
		listener.Downlink.Blocked = true
		f.RunFor(215 * time.Millisecond)
		listener.Downlink.Blocked = false
	}
	f.RunFor(time.Second)
	f.requireEveryFrame()
}

func TestTalkerIsToldWhetherItIsLive(t *testing.T) {
	for name, impair := range map[string]func(*netem.Link){
		"blocked": func(link *netem.Link) { link.Blocked = true },
		"slow":    func(link *netem.Link) { link.Profile.Delay = 450 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			f := startSmallGroup(t)
			talker := f.members[0]
			var events []handset.EventType
			talker.OnEvent = func(event handset.Event) {
				if event.Type == handset.EventLiveLost || event.Type == handset.EventLiveRestored {
					events = append(events, event.Type)
				}
			}
			press := f.startTalking(talker)
			f.RunFor(3 * time.Second)
			require.Empty(t, events)
			impair(talker.Uplink)
			f.requireWithin(time.Second, func() bool { return len(events) > 0 })
			f.RunFor(700 * time.Millisecond)
			require.Equal(t, []handset.EventType{handset.EventLiveLost}, events)
			talker.Uplink.Blocked, talker.Uplink.Profile = false, wideAreaLink
			f.RunFor(time.Second)
			press.ReleaseButton()
			f.RunFor(2 * time.Second)
			require.Equal(t, []handset.EventType{handset.EventLiveLost, handset.EventLiveRestored}, events)
		})
	}
}
