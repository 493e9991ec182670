package playout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/subscription"
)

const (
	startTime    = clock.Time(time.Hour)
	arrivalDelay = 50 * time.Millisecond
	repairTime   = 50 * time.Millisecond
)

type fixture struct {
	scheduler          *clock.Scheduler
	buffer             subscription.Buffer
	player             *Player
	sequences          []uint32
	delays             []time.Duration
	endCount           int
	extraRepairTime    time.Duration
	hasStartRedundancy bool
}

func newFixture() *fixture {
	f := &fixture{scheduler: clock.NewScheduler(startTime)}
	f.player = NewPlayer(f.scheduler, &f.buffer, f, f)
	return f
}

func (f *fixture) ArrivalDelay() time.Duration { return arrivalDelay }
func (f *fixture) RepairTime() time.Duration   { return repairTime + f.extraRepairTime }
func (f *fixture) HasStartRedundancy() bool    { return f.hasStartRedundancy }
func (f *fixture) StartBurst(*wire.FrameBatch) {}
func (f *fixture) EndBurst(uint64, int)        { f.endCount++ }
func (f *fixture) PlayFrame(_ uint64, frame *subscription.Slot) {
	f.sequences, f.delays = append(f.sequences, frame.Sequence), append(f.delays, f.scheduler.Since(frame.Capture))
}

func (f *fixture) scheduleFrame(sequence uint32, age, lifetime time.Duration) {
	capture := startTime.Add(time.Duration(sequence) * wire.FrameDuration)
	f.scheduler.NewTimer(func() {
		batch := &wire.FrameBatch{Token: 1, FirstSequence: sequence, Frames: []wire.Frame{{Capture: capture, Expiry: capture.Add(lifetime)}}}
		f.buffer.Insert(f.scheduler.Now(), batch, subscription.FromParent)
		f.player.Advance()
	}).ResetAt(capture.Add(age))
}

func (f *fixture) runTimers() {
	for f.scheduler.NextDeadline() != clock.Never {
		f.scheduler.Advance(f.scheduler.NextDeadline())
	}
}

const wholeReserveDelay = arrivalDelay + repairTime + repairAllowance

// playBurst lets every lateInterval-th of frameCount frames arrive 150 ms after its capture.
func (f *fixture) playBurst(frameCount, lateInterval uint32) {
	for sequence := range frameCount {
		age := 30 * time.Millisecond
		if sequence%lateInterval == lateInterval-1 {
			age = 150 * time.Millisecond
		}
		f.scheduleFrame(sequence, age, time.Second)
	}
	f.runTimers()
}

func TestDelayStartsLowAndGrowsByASmallReserve(t *testing.T) {
	f := newFixture()
	f.playBurst(100, 1000)
	require.Equal(t, []time.Duration{arrivalDelay - startAdvance, arrivalDelay, arrivalDelay - startAdvance + 2*growthStep},
		f.delays[:3], "frame 1 waits for frame 2")
	require.Equal(t, arrivalDelay+minReserve, f.delays[90])
	require.Equal(t, 1, f.endCount, "a burst whose talker disappears must end")
	require.False(t, f.player.IsClosedThrough(1), "its talker may return")
}

func TestFirstFrameWaitsForItsSuccessorOnlyWithoutStartRedundancy(t *testing.T) {
	for hasStartRedundancy, expected := range map[bool]time.Duration{true: 45 * time.Millisecond, false: 65 * time.Millisecond} {
		f := newFixture()
		f.extraRepairTime, f.hasStartRedundancy = 25*time.Millisecond, hasStartRedundancy
		f.scheduleFrame(0, 45*time.Millisecond, time.Second)
		f.scheduleFrame(1, 45*time.Millisecond, time.Second)
		f.runTimers()
		require.Equal(t, expected, f.delays[0])
	}
}

func TestDelayFallsAgainAfterARepair(t *testing.T) {
	f := newFixture()
	f.playBurst(95, 50)
	require.Equal(t, []time.Duration{150 * time.Millisecond, 150*time.Millisecond - catchUpStep}, f.delays[49:51])
	require.Equal(t, f.delays[40], f.delays[90])
	require.Equal(t, f.delays[40]+earlyPause, f.delays[47], "the frame before the held one takes a part of the pause")
}

func TestLinkWithFrequentRepairsGetsTheWholeReserve(t *testing.T) {
	f := newFixture()
	f.playBurst(999, 50)
	require.Equal(t, wholeReserveDelay, f.delays[990])
}

func TestTailPlaysFasterAndClosesTheBurst(t *testing.T) {
	f := newFixture()
	batch := &wire.FrameBatch{Token: 1, Flags: wire.BatchEndsBurst}
	for index := range 4 {
		capture := startTime.Add(time.Duration(index-3) * wire.FrameDuration)
		batch.Frames = append(batch.Frames, wire.Frame{Capture: capture.Add(10 * time.Millisecond), Expiry: clock.Never})
	}
	f.buffer.Insert(startTime, batch, subscription.FromParent)
	f.player.Advance()
	f.runTimers()
	require.Equal(t, arrivalDelay-3*tailStep, f.delays[3])
	require.True(t, f.player.IsClosedThrough(1))
}

func TestReorderedFirstFrameIsAwaited(t *testing.T) {
	f := newFixture()
	f.scheduleFrame(0, 380*time.Millisecond, time.Second)
	f.scheduleFrame(1, 0, time.Second)
	f.scheduleFrame(1, 370*time.Millisecond, time.Second)
	f.runTimers()
	require.Equal(t, []uint32{0, 1}, f.sequences)
}

func TestMissingFrameDelaysItsSuccessorByAtMostMaxPause(t *testing.T) {
	f := newFixture()
	f.scheduleFrame(0, 0, time.Second)
	f.scheduleFrame(2, 0, time.Second)
	f.runTimers()
	require.Equal(t, maxPause, f.delays[1]+2*wire.FrameDuration-f.delays[0])
}

func TestRepairAtTheDeadlineEarlyInABurstPausesAtMostMaxPause(t *testing.T) {
	f := newFixture()
	f.extraRepairTime = 25 * time.Millisecond
	f.scheduleFrame(0, 0, time.Second)
	f.scheduleFrame(1, subscription.PlayoutDeadline-1, time.Second)
	f.runTimers()
	require.LessOrEqual(t, f.delays[1]+wire.FrameDuration-f.delays[0], maxPause)
}

func TestSmallReserveSkipsNoFrameThatMeetsItsDeadline(t *testing.T) {
	f := newFixture()
	for sequence := range uint32(40) {
		age := 10 * time.Millisecond
		if sequence == 20 {
			age = maxDelay
		}
		f.scheduleFrame(sequence, age, time.Second)
	}
	f.runTimers()
	require.Len(t, f.sequences, 40)
}

func TestJumpOfCaptureTimesPausesAtMostMaxPause(t *testing.T) {
	f := newFixture()
	expiry := startTime.Add(time.Second)
	frames := []wire.Frame{{Capture: startTime.Add(-270 * time.Millisecond), Expiry: expiry}, {Capture: startTime, Expiry: expiry}}
	f.buffer.Insert(startTime, &wire.FrameBatch{Token: 1, Frames: frames}, subscription.FromParent)
	f.player.Advance()
	f.runTimers()
	require.LessOrEqual(t, f.delays[1], maxPause)
}

func TestLateAndExpiredFramesAreSkipped(t *testing.T) {
	f := newFixture()
	f.scheduleFrame(0, subscription.PlayoutDeadline, time.Second)
	f.scheduleFrame(1, 100*time.Millisecond, 100*time.Millisecond)
	f.scheduleFrame(2, 0, time.Second)
	f.runTimers()
	require.Equal(t, []uint32{2}, f.sequences)
}

func TestBufferedFrameIsNotPlayedAfterSuspend(t *testing.T) {
	f := newFixture()
	f.scheduleFrame(0, 0, 200*time.Millisecond)
	f.scheduler.Advance(startTime)
	f.scheduler.Advance(startTime.Add(200 * time.Millisecond))
	f.runTimers()
	require.Empty(t, f.sequences)
}

func TestFrameCloseToItsDeadlineIsSkippedAfterAStall(t *testing.T) {
	f := newFixture()
	for sequence := range uint32(3) {
		f.scheduleFrame(sequence, 0, time.Second)
	}
	for len(f.sequences) == 0 {
		f.scheduler.Advance(f.scheduler.NextDeadline())
	}
	f.scheduler.Advance(startTime.Add(wire.FrameDuration + subscription.PlayoutDeadline - time.Millisecond))
	require.Equal(t, []uint32{0, 2}, f.sequences)
}

func TestLateTimersDoNotLengthenAPause(t *testing.T) {
	const lateness = 25 * time.Millisecond
	f := newFixture()
	f.scheduleFrame(0, 0, time.Second)
	f.scheduleFrame(2, 0, time.Second)
	for f.scheduler.NextDeadline() != clock.Never {
		f.scheduler.Advance(f.scheduler.NextDeadline().Add(lateness))
	}
	require.LessOrEqual(t, f.delays[1]+2*wire.FrameDuration-f.delays[0], maxPause)
}

func TestHoldEarlyInABurstLeavesAMarginForAStall(t *testing.T) {
	f := newFixture()
	for sequence := range uint32(6) {
		f.scheduleFrame(sequence, 0, time.Second)
	}
	f.runTimers()
	pause := f.delays[5] + wire.FrameDuration - f.delays[4]
	require.Greater(t, pause, maxPause/2)
	require.LessOrEqual(t, pause, maxPause-20*time.Millisecond)
}
