package workload

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset"
)

// Limits that keep a plan within the memory of one machine.
const (
	maxDuration        Seconds = 7 * 24 * 3600
	maxServerCount             = 4000
	maxHandsetCount            = 2_000_000
	maxMembershipCount         = 50_000_000
	maxPressCount              = 50_000_000
	maxSurgeCount              = 100
)

// minFrameBytes holds a capture time and a check value.
const minFrameBytes = 8

// checkRange returns an error unless minimum <= value <= maximum.
func checkRange[T ~int | ~float64](key string, value, minimum, maximum T) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", key, value, minimum, maximum)
}

// Validate returns an error for each value that is out of range.
func (w *Workload) Validate() error {
	failures := []error{
		checkRange("length of name", len(w.Name), 1, 200),
		checkRange("duration_s", w.Duration, 0.001, maxDuration),
		checkRange("servers", w.Servers, 1, maxServerCount),
		checkRange("sites", w.Sites, 1, 100),
		checkRange("handsets", w.Handsets, 1, maxHandsetCount),
		checkRange("relay_fraction", w.RelayFraction, 0, 1),
		checkRange("page_fraction", w.PageFraction, 0, 1),
		checkRange("idle_s", w.IdleDuration, 0.1, 3600),
		checkRange("finish_s", w.FinishDuration, 0, 3600),
		checkRange("ranges", w.Ranges, 0, 65536),
		checkRange("frames_per_datagram", w.FramesPerDatagram, 0, handset.MaxFramesPerDatagram),
		checkRange("relay_uplink_kbps", w.RelayUplinkKbps, 1, 1_000_000),
		checkRange("relay_churn.percent_per_min", w.RelayChurn.PercentPerMinute, 0, 6000),
		checkRange("relay_churn.silent_fraction", w.RelayChurn.SilentFraction, 0, 1),
		checkRange("server_packets_per_s", w.ServerPacketsPerSecond, 0, 1_000_000_000),
		checkRange("server_link_packets_per_s", w.ServerLinkPacketsPerSecond, 0, 1_000_000_000),
		checkRange("site_cores", w.SiteCores, 0, min(w.ServerPacketsPerSecond, 1024)),
		checkRange("server_cores", w.ServerCores, 0, 1024),
		checkRange("length of talk.surges", len(w.Talk.Surges), 0, maxSurgeCount),
		w.Groups.validate(w.Handsets),
		w.Talk.validate(),
		w.Network.validate(),
		w.HostStalls.validate(),
	}
	for index, surge := range w.Talk.Surges {
		prefix := fmt.Sprintf("talk.surges[%d].", index)
		failures = append(failures,
			checkRange(prefix+"at_s", surge.At, 0, w.Duration),
			checkRange(prefix+"duration_s", surge.Duration, 0, maxDuration),
			checkRange(prefix+"factor", surge.Factor, 0, 1000))
	}
	for index, incident := range w.Incidents {
		failures = append(failures, w.validateIncident(incident, fmt.Sprintf("incidents[%d].", index)))
	}
	for index, broadcast := range w.Broadcasts {
		prefix := fmt.Sprintf("broadcasts[%d].", index)
		failures = append(failures, checkRange(prefix+"members", broadcast.Members, 2, w.Handsets),
			checkRange(prefix+"requests_per_s", broadcast.RequestsPerSecond, 0, 1000),
			checkRange(prefix+"order_fraction", broadcast.OrderFraction, 0, 1))
	}
	failures = append(failures, checkRange("private_calls.calls_per_s", w.PrivateCalls.CallsPerSecond, 0, 10_000),
		checkRange("private_calls.answer_fraction", w.PrivateCalls.AnswerFraction, 0, 1))
	for index, fault := range w.Faults {
		failures = append(failures, w.validateFault(fault, fmt.Sprintf("faults[%d].", index)))
	}
	if err := errors.Join(failures...); err != nil {
		return err
	}
	return w.validateTotals()
}

func (g Groups) validate(handsetCount int) error {
	var maxSizeFailure error
	if g.MaxSize != 0 {
		maxSizeFailure = checkRange("groups.max_size", g.MaxSize, g.MinSize, maxMembershipCount)
	}
	return errors.Join(
		checkRange("groups.count", g.Count, 1, maxHandsetCount),
		checkRange("groups.size_zipf", g.SizeZipf, 0, 20),
		checkRange("groups.min_size", g.MinSize, 1, max(handsetCount, 1)),
		maxSizeFailure,
		checkRange("groups.per_handset", g.PerHandset, 0, 200),
	)
}

func (t Talk) validate() error {
	var burstP99Failure error
	if t.BurstP99 != 0 {
		burstP99Failure = checkRange("talk.burst_ms_p99", t.BurstP99, t.BurstMedian, 3_600_000)
	}
	return errors.Join(
		checkRange("talk.requests_per_s", t.RequestsPerSecond, 0, maxPressCount),
		checkRange("talk.activity_zipf", t.ActivityZipf, 0, 20),
		checkRange("talk.burst_ms_median", t.BurstMedian, 1, 3_600_000),
		burstP99Failure,
		checkRange("talk.frame_bytes", t.FrameBytes, minFrameBytes, wire.MaxFramePayloadSize),
		checkRange("talk.emergency_fraction", t.EmergencyFraction, 0, 1),
		checkRange("talk.cancel_after_ms", t.CancelAfter, 0, Milliseconds(maxDuration*1000)),
		checkRange("talk.order_fraction", t.OrderFraction, 0, 1),
		checkRange("talk.simultaneous_fraction", t.SimultaneousFraction, 0, 1),
	)
}

func (w *Workload) validateIncident(incident Incident, prefix string) error {
	return errors.Join(
		checkRange(prefix+"at_s", incident.At, 0, w.Duration),
		checkRange(prefix+"members", incident.Members, 1, w.Handsets),
		checkRange(prefix+"initial_members", incident.InitialMembers, 0, max(w.Handsets-incident.Members, 0)),
		checkRange(prefix+"join_delay_s", incident.JoinDelay, 0, maxDuration),
		checkRange(prefix+"join_window_s", incident.JoinWindow, 0, maxDuration),
		checkRange(prefix+"requests_per_s", incident.RequestsPerSecond, 0, maxPressCount),
	)
}

func (w *Workload) validateFault(fault Fault, prefix string) error {
	targets, isKnown := targetsByAction[fault.Action]
	if !isKnown {
		return fmt.Errorf("%saction is %q, expected one of %v",
			prefix, fault.Action, slices.Sorted(maps.Keys(targetsByAction)))
	}
	if !slices.Contains(targets, fault.Target) {
		return fmt.Errorf("%starget is %q, expected one of %v for action %q", prefix, fault.Target, targets, fault.Action)
	}
	return errors.Join(
		checkRange(prefix+"at_s", fault.At, 0, w.Duration),
		checkRange(prefix+"count", fault.Count, 1, maxHandsetCount),
		checkRange(prefix+"duration_s", fault.Duration, 0, maxDuration),
		fault.validateStall(prefix),
	)
}

func (f Fault) validateStall(prefix string) error {
	switch {
	case f.Action == ActionStall:
		return checkStalls(prefix, f.StallMean, f.StallFraction)
	case f.StallMean != 0 || f.StallFraction != 0:
		return fmt.Errorf("%saction is %q, but stall_ms and stall_fraction require %q", prefix, f.Action, ActionStall)
	case f.Action == ActionStallLink:
		return checkRange(prefix+"duration_s", f.Duration, 0.001, maxDuration)
	default:
		return nil
	}
}

func (s HostStalls) validate() error {
	if s == (HostStalls{}) {
		return nil
	}
	return errors.Join(
		checkRange("host_stalls.server_fraction", s.ServerFraction, 0, 1),
		checkRange("host_stalls.handset_fraction", s.HandsetFraction, 0, 1),
		checkStalls("host_stalls.", s.StallMean, s.StallFraction),
	)
}

func checkStalls(prefix string, mean Milliseconds, fraction float64) error {
	return errors.Join(
		checkRange(prefix+"stall_ms", mean, 1, 3_600_000),
		checkRange(prefix+"stall_fraction", fraction, 0.0001, 0.99),
	)
}

// validateTotals bounds the products of keys that are each within their range.
func (w *Workload) validateTotals() error {
	pressCount, serverCount := w.Talk.RequestsPerSecond*w.Talk.integrateSurgeFactor(w.Duration), w.Servers
	membershipCount := max(int(float64(w.Handsets)*w.Groups.PerHandset), w.Groups.Count*w.Groups.MinSize)
	for _, incident := range w.Incidents {
		pressCount += incident.RequestsPerSecond * float64(w.Duration)
		membershipCount += incident.InitialMembers + incident.Members
	}
	pressCount += w.PrivateCalls.CallsPerSecond * float64(w.Duration)
	for _, broadcast := range w.Broadcasts {
		pressCount += broadcast.RequestsPerSecond * float64(w.Duration)
		membershipCount += broadcast.Members
	}
	for _, fault := range w.Faults {
		if fault.Action == ActionAdd {
			serverCount += fault.Count
		}
	}
	return errors.Join(
		checkRange("the total number of presses", math.Floor(pressCount), 0, maxPressCount),
		checkRange("the total number of memberships", membershipCount, 0, maxMembershipCount),
		checkRange("the total number of servers", serverCount, 0, maxServerCount),
		checkRange("the total number of relay departures", w.countRelayDepartures(), 0, maxHandsetCount),
	)
}
