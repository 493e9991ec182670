package harness

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// Result holds the figures of one burst. "Per frame" means per frame delivered to one listener.
type Result struct {
	ExpectedFrames        int   `json:"expected_frames"`
	DeliveredFrames       int   `json:"delivered_frames"`
	ServerCPUPerFrameNS   int64 `json:"server_cpu_ns_per_frame"`
	VoiceThreadPerFrameNS int64 `json:"voice_thread_cpu_ns_per_frame,omitempty"`
	// The delays run from capture until the system's client hands the frame to its application.
	DelayP50MS float64 `json:"delay_p50_ms"`
	DelayP99MS float64 `json:"delay_p99_ms"`
	// RelayedFrames is the part of DeliveredFrames that came through a relay.
	RelayedFrames int64 `json:"relayed_frames,omitempty"`
	// RelayCPUPerFrameNS is the CPU time of all relays divided by DeliveredFrames.
	RelayCPUPerFrameNS int64 `json:"relay_cpu_ns_per_frame,omitempty"`
	// MaxRelayUplinkKbps is the mean rate during the burst of the relay that sent most.
	MaxRelayUplinkKbps int64 `json:"max_relay_uplink_kbps,omitempty"`
}

func computeResult(scenario *Scenario, frameCount int, before, after Counters) (Result, error) {
	result := Result{ExpectedFrames: frameCount * scenario.GroupCount * (scenario.GroupSize - 1)}
	delays := make([]time.Duration, 0, result.ExpectedFrames)
	for _, client := range scenario.Clients {
		clientDelays, invalidCount := client.getRecords()
		if client.IsTalker {
			invalidCount += len(clientDelays)
		}
		if invalidCount > 0 {
			return result, fmt.Errorf("client %d received %d altered, misrouted, duplicated or reordered frames", client.Index, invalidCount)
		}
		delays = append(delays, clientDelays...)
	}
	if len(delays) == 0 {
		return result, fmt.Errorf("0 of %d frames were delivered", result.ExpectedFrames)
	}
	slices.Sort(delays)
	result.DeliveredFrames = len(delays)
	result.DelayP50MS = getPercentileMS(delays, 50)
	result.DelayP99MS = getPercentileMS(delays, 99)

	delivered := int64(len(delays))
	result.ServerCPUPerFrameNS = int64(after.ServerCPU-before.ServerCPU) / delivered
	result.VoiceThreadPerFrameNS = int64(after.VoiceThreadCPU-before.VoiceThreadCPU) / delivered
	result.RelayedFrames = after.RelayedFrameCount - before.RelayedFrameCount
	var relayCPU time.Duration
	for index, relay := range after.Relays {
		relayCPU += relay.CPU - before.Relays[index].CPU
		sentBits := 8 * (relay.SentBytes - before.Relays[index].SentBytes)
		result.MaxRelayUplinkKbps = max(result.MaxRelayUplinkKbps,
			sentBits/(int64(frameCount)*FrameDuration.Milliseconds()))
	}
	result.RelayCPUPerFrameNS = int64(relayCPU) / delivered
	return result, nil
}

// getPercentileMS returns a percentile of sortedDelays in milliseconds, rounded to one decimal.
func getPercentileMS(sortedDelays []time.Duration, percent int) float64 {
	return math.Round(sortedDelays[len(sortedDelays)*percent/100].Seconds()*1e4) / 10
}
