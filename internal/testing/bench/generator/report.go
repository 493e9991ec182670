package generator

// Counters holds totals since the generator started, and one gauge.
type Counters struct {
	ListenerFrames int64 `json:"listener_frames"`
	Grants         int64 `json:"grants"`
	// Datagrams counts those sent and received.
	Datagrams int64 `json:"datagrams"`
	// UnjoinedMemberships is the current number of groups that online handsets are trying to join.
	UnjoinedMemberships int64 `json:"unjoined_memberships"`
}

// Add adds other to c.
func (c *Counters) Add(other Counters) {
	c.ListenerFrames += other.ListenerFrames
	c.Grants += other.Grants
	c.Datagrams += other.Datagrams
	c.UnjoinedMemberships += other.UnjoinedMemberships
}

// Report is what one host's generator measured besides its history.
type Report struct {
	// FrameDelays holds the time from capture to playout of each listener-frame.
	FrameDelays Histogram `json:"frame_delays"`
	// ScheduleLags holds one histogram of timer lateness per event loop.
	ScheduleLags []Histogram `json:"schedule_lags"`
	// PeakRelayRates holds, for each handset that relayed anything, the bytes of its busiest second.
	PeakRelayRates []uint64    `json:"peak_relay_rates"`
	IdleTraffic    IdleTraffic `json:"idle_traffic"`
	// SkippedPresses counts planned presses whose handset was offline or had an open press in the group.
	SkippedPresses int64 `json:"skipped_presses"`
	// FaultTargetCounts maps the index of a fault in the workload to its number of targets.
	FaultTargetCounts map[int]int `json:"fault_target_counts"`
}

// collectReport also ends the recording.
func (g *Generator) collectReport() Report {
	report := Report{FaultTargetCounts: map[int]int{}}
	g.callShards(func(s *shard) {
		report.SkippedPresses += s.skippedPresses
		report.IdleTraffic.Add(s.idleTraffic)
		report.FrameDelays.Merge(s.frameDelays)
		report.ScheduleLags, s.lags = append(report.ScheduleLags, s.lags), nil
		for _, handset := range s.handsets {
			if handset.traffic.peakRelayRate > 0 {
				report.PeakRelayRates = append(report.PeakRelayRates, handset.traffic.peakRelayRate)
			}
			handset.user.Flush()
			handset.state = stateRemoved
		}
	})
	for _, fault := range g.faults {
		report.FaultTargetCounts[fault.index] = int(fault.targetCount.Load())
	}
	return report
}
