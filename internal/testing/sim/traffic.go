package sim

import (
	"fmt"
	"time"

	"ringtalk/internal/testing/checker"
	"ringtalk/internal/testing/simnet"
)

// WorkloadReport is the checker's report with the packet counts of the run.
type WorkloadReport struct {
	// Valid is always true, because an invalid simulation returns an error instead.
	Valid bool `json:"valid"`
	*checker.Report
	// These figures of Load have the keys of the benchmark's report.
	ServerPacketsPerListenerFrame float64 `json:"server_packets_per_listener_frame"`
	BusiestServerRatio            float64 `json:"busiest_server_ratio"`

	Idle Traffic `json:"idle_traffic"`
	Load Traffic `json:"load_traffic"`
}

func (r *WorkloadReport) summarizeLoad() {
	r.Valid, r.BusiestServerRatio = true, r.Load.BusiestServerRatio
	r.ServerPacketsPerListenerFrame = r.Load.ServerSentPerFrame + r.Load.ServerReceivedPerFrame
}

// FormatSummary returns the main figures as lines of text.
func (r *WorkloadReport) FormatSummary() string {
	return r.Report.FormatSummary() + fmt.Sprintf(
		"idle traffic        %v\nload traffic        %v\n"+
			"per listener-frame  servers send %.4f packets (%.1f bytes) and receive %.4f; handsets send %.4f\n",
		r.Idle, r.Load, r.Load.ServerSentPerFrame, r.Load.ServerBytesPerFrame,
		r.Load.ServerReceivedPerFrame, r.Load.HandsetSentPerFrame)
}

// Traffic describes the packets of one period. Rates count both directions.
type Traffic struct {
	ServerPacketRate   float64 `json:"mean_server_packets_per_s"`
	ServerByteRate     float64 `json:"mean_server_bytes_per_s"`
	BusiestServer      string  `json:"busiest_server"`
	BusiestServerRatio float64 `json:"busiest_server_ratio"`
	HandsetPacketRate  float64 `json:"mean_handset_packets_per_min"`
	// PeakServerPacketRate is the highest count of any server in one second.
	PeakServerPacketRate int64 `json:"peak_server_packets_per_s"`

	// The figures per played listener-frame are zero if no frame was played.
	ServerSentPerFrame     float64 `json:"server_packets_sent_per_listener_frame"`
	ServerReceivedPerFrame float64 `json:"server_packets_received_per_listener_frame"`
	ServerBytesPerFrame    float64 `json:"server_bytes_sent_per_listener_frame"`
	HandsetSentPerFrame    float64 `json:"handset_packets_sent_per_listener_frame"`
}

func (t Traffic) String() string {
	return fmt.Sprintf("%.0f packets/s and %.0f kB/s per server (%s: %.2f times that; peak %d packets/s), %.1f packets/min per handset",
		t.ServerPacketRate, t.ServerByteRate/1000, t.BusiestServer,
		t.BusiestServerRatio, t.PeakServerPacketRate, t.HandsetPacketRate)
}

// MeasureTraffic returns the traffic during run, which must advance the simulation.
func (c *Cluster) MeasureTraffic(run func()) Traffic {
	startTime, startFrameCount := c.Now(), c.countPlayedFrames()
	c.ResetCounters()
	traffic := Traffic{PeakServerPacketRate: c.measurePeakRate(run)}
	var servers, handsets simnet.Counters
	var busiestCount int64
	for _, server := range c.Servers {
		servers.Add(server.Counters())
		if count := server.Counters().CountPackets(); count > busiestCount {
			traffic.BusiestServer, busiestCount = server.Name(), count
		}
	}
	for _, handset := range c.Handsets {
		handsets.Add(handset.Counters())
	}
	elapsed, serverCount := c.Now()-startTime, float64(len(c.Servers))
	traffic.ServerPacketRate = float64(servers.CountPackets()) / serverCount / elapsed.Seconds()
	traffic.ServerByteRate = float64(servers.BytesSent+servers.BytesReceived) / serverCount / elapsed.Seconds()
	traffic.BusiestServerRatio = float64(busiestCount) * serverCount / float64(max(servers.CountPackets(), 1))
	traffic.HandsetPacketRate = float64(handsets.CountPackets()) / float64(max(len(c.Handsets), 1)) / elapsed.Minutes()
	if frameCount := float64(c.countPlayedFrames() - startFrameCount); frameCount > 0 {
		traffic.ServerSentPerFrame = float64(servers.PacketsSent) / frameCount
		traffic.ServerReceivedPerFrame = float64(servers.PacketsReceived) / frameCount
		traffic.ServerBytesPerFrame = float64(servers.BytesSent) / frameCount
		traffic.HandsetSentPerFrame = float64(handsets.PacketsSent) / frameCount
	}
	return traffic
}

func (c *Cluster) measurePeakRate(run func()) int64 {
	var peakRate int64
	previousCounts, isRunning := map[*Server]int64{}, true
	var sampleCounts func()
	sampleCounts = func() {
		for _, server := range c.Servers {
			count := server.Counters().CountPackets()
			peakRate, previousCounts[server] = max(peakRate, count-previousCounts[server]), count
		}
		if isRunning {
			c.AfterFunc(time.Second, sampleCounts)
		}
	}
	sampleCounts()
	run()
	isRunning = false
	return peakRate
}

func (c *Cluster) countPlayedFrames() int {
	total := 0
	for _, handset := range c.Handsets {
		total += handset.PlayedFrames
	}
	return total
}
