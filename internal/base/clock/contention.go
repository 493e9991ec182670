package clock

import (
	"cmp"
	"time"
)

const (
	// latenessWindow is the time constant of the mean lateness.
	latenessWindow = 200 * time.Millisecond
	// maxLatenessSample bounds the weight of one stall, so that the mean forgets a pause within a few windows.
	maxLatenessSample = 100 * time.Millisecond
	// The ambient lateness averages about ambientSampleCount samples. It rises faster while it delays work
	// needlessly, since an idle server has too few timers to know its host's stalls before a mass connection.
	ambientSampleCount = 8
	risingSampleCount  = 3
	// A driver has a backlog for backlogMemory after minLateRunLength consecutive waits of minBacklogLateness. A stall
	// causes one, and the work that has queued meanwhile one or two more.
	minBacklogLateness = 8 * time.Millisecond
	minLateRunLength   = 4
	backlogMemory      = 500 * time.Millisecond
)

// contentionMeter averages the age of the oldest due timer over time. That is how long a datagram which arrives at a
// random instant waits for the driver, whether that is busy itself or preempted by other threads or processes.
type contentionMeter struct {
	// mean is the moving average at updatedAt. ambient is the part of it that occurs while the processors have spare
	// time, as on a virtual machine that its host stalls.
	mean, ambient time.Duration
	updatedAt     Time
	// waitingSince is when a timer first became due after the latest Advance, or zero.
	waitingSince Time
	// wasDelaying says that the previous sample had spare time and a ContentionDelay. A single stall has one such sample.
	wasDelaying bool
	// hadSpareTime is the argument of the latest SampleAmbientLateness.
	hadSpareTime bool
	// lateRunLength counts the latest waits of at least minBacklogLateness.
	lateRunLength int
	backlogUntil  Time
}

func (m *contentionMeter) beginWait(dueAt Time) { m.waitingSince = cmp.Or(m.waitingSince, dueAt) }

// endWait adds the period since waitingSince, in which that age rose from zero.
func (m *contentionMeter) endWait(now Time) {
	if m.waitingSince != 0 {
		lateness := now.Sub(m.waitingSince)
		if m.lateRunLength++; lateness < minBacklogLateness {
			m.lateRunLength = 0
		} else if m.lateRunLength >= minLateRunLength {
			m.backlogUntil = now.Add(backlogMemory)
		}
		increase := min(lateness, latenessWindow) * min(lateness, maxLatenessSample) / (2 * latenessWindow)
		m.mean, m.updatedAt, m.waitingSince = m.getMean(now)+increase, now, 0
	}
}

func (m *contentionMeter) getMean(now Time) time.Duration {
	return m.mean * (latenessWindow - min(now.Sub(m.updatedAt), latenessWindow)) / latenessWindow
}

// MeanLateness returns for how long an event at a random instant of the last few hundred milliseconds waited for the driver.
func (s *Scheduler) MeanLateness() time.Duration { return s.contention.getMean(s.now) }

// ContentionDelay returns the part of MeanLateness that a shortage of processor time causes, and that less work would remove.
func (s *Scheduler) ContentionDelay() time.Duration {
	return max(s.MeanLateness()-s.contention.ambient*3/2, 0) // The margin covers the variation of stalls.
}

// SaturationDelay is ContentionDelay, or zero if the processors had spare time at the latest sample. Repeated stalls
// raise ContentionDelay until the ambient lateness has followed them.
func (s *Scheduler) SaturationDelay() time.Duration {
	if s.contention.hadSpareTime {
		return 0
	}
	return s.ContentionDelay()
}

// HasBacklog reports whether the driver has recently had more work than time. Unlike a stall, that delays every event.
func (s *Scheduler) HasBacklog() bool { return s.now < s.contention.backlogUntil }

// SampleAmbientLateness takes whether the driver and its cores had spare time since the previous call, so that no
// shortage explains MeanLateness. A server's driver calls it a few times per second.
func (s *Scheduler) SampleAmbientLateness(hadSpareTime bool) {
	var sample time.Duration
	if s.contention.hadSpareTime = hadSpareTime; hadSpareTime {
		sample = s.MeanLateness()
	}
	sampleCount := time.Duration(ambientSampleCount)
	if isDelaying := sample > s.contention.ambient*3/2; isDelaying && s.contention.wasDelaying {
		sampleCount = risingSampleCount
	} else {
		s.contention.wasDelaying = isDelaying
	}
	s.contention.ambient += (sample - s.contention.ambient) / sampleCount
}
