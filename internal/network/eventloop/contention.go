package eventloop

import (
	"time"

	"ringtalk/internal/base/affinity"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
)

const (
	// minExplainedLateness is the mean lateness from which its cause is worth a reading of the cores' idle time.
	minExplainedLateness = time.Millisecond
	// A loop has spare time below maxSpareUtilization, if its cores are idle for minSpareIdleShare of the time.
	maxSpareUtilization = 0.7
	minSpareIdleShare   = 0.2
)

// idleMeter measures the idle time of the process's cores.
type idleMeter struct {
	// idleTime is the total at sampledAt, or zero.
	idleTime  time.Duration
	sampledAt clock.Time
}

// sampleSpareTime reports whether coreCount cores are known to have had spare time, given their total idle time or zero.
func (m *idleMeter) sampleSpareTime(now clock.Time, idleTime time.Duration, coreCount int) bool {
	previous := *m
	*m = idleMeter{idleTime, now}
	return previous.idleTime != 0 &&
		(idleTime-previous.idleTime).Seconds() >= minSpareIdleShare*float64(coreCount)*now.Sub(previous.sampledAt).Seconds()
}

// sampleLoad implements machine.Environment.SampleLoad.
func (p *Port) sampleLoad() machine.Load {
	load, scheduler := p.loop.sampleLoad(), p.env.Scheduler
	if scheduler.MeanLateness() < minExplainedLateness {
		p.idleMeter = idleMeter{}
		scheduler.SampleAmbientLateness(true)
		return load
	}
	cores, _ := affinity.ListCores() // Outside Linux, all lateness counts as contention.
	hadSpareTime := p.idleMeter.sampleSpareTime(Now(), p.loop.meter.neighbors.readIdleTime(cores), len(cores))
	scheduler.SampleAmbientLateness(hadSpareTime && load.Utilization < maxSpareUtilization)
	return load
}

// GetContentionDelay returns that of the machine's scheduler after its latest Advance. It is safe for concurrent use.
func (p *Port) GetContentionDelay() time.Duration { return time.Duration(p.contentionDelay.Load()) }
