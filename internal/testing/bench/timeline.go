package bench

import (
	"ringtalk/internal/base/wire"
	"ringtalk/internal/testing/bench/supervisor"
)

const bytesPerMegabyte = 1e6

// TimelinePoint describes one second of the load. The counts cover the second that ends at Second.
type TimelinePoint struct {
	Second              int     `json:"t_s"`
	ListenerFrames      int64   `json:"listener_frames"`
	Grants              int64   `json:"grants"`
	UnjoinedMemberships int64   `json:"unjoined_memberships"`
	Subscriptions       int     `json:"subscriptions"`
	GroupsInHandoff     int     `json:"groups_in_handoff"`
	ServerPackets       uint64  `json:"server_packets"`
	HandsetPackets      int64   `json:"handset_packets"`
	ServerCPUSeconds    float64 `json:"server_cpu_s"`
	GeneratorCPUSeconds float64 `json:"generator_cpu_s"`
	MaxServerRSS        float64 `json:"max_server_rss_mb"`
	MeanServerRSS       float64 `json:"mean_server_rss_mb"`
	MaxServerDisk       float64 `json:"max_server_disk_mb"`

	servers       []supervisor.Sample
	handoffRanges map[wire.RangeID]bool
}

// buildTimelinePoint adds up the hosts' samples of one second, which must be at least 1.
func buildTimelinePoint(hosts []*hostResult, second int) TimelinePoint {
	point := TimelinePoint{Second: second, handoffRanges: map[wire.RangeID]bool{}}
	for _, host := range hosts {
		if second >= len(host.Samples) {
			continue
		}
		previous, current := host.Samples[second-1], host.Samples[second]
		point.ListenerFrames += current.Handsets.ListenerFrames - previous.Handsets.ListenerFrames
		point.Grants += current.Handsets.Grants - previous.Handsets.Grants
		point.HandsetPackets += current.Handsets.Datagrams - previous.Handsets.Datagrams
		point.UnjoinedMemberships += current.Handsets.UnjoinedMemberships
		point.GeneratorCPUSeconds += (current.GeneratorCPUTime - previous.GeneratorCPUTime).Seconds()
		point.servers = append(point.servers, current.Servers...)
	}
	for _, sample := range point.servers {
		point.Subscriptions += sample.Subscriptions
		point.ServerPackets += sample.Datagrams
		point.ServerCPUSeconds += sample.CPUTime.Seconds()
		point.MaxServerRSS = max(point.MaxServerRSS, float64(sample.ResidentBytes)/bytesPerMegabyte)
		point.MeanServerRSS += computeRatio(sample.ResidentBytes, len(point.servers)) / bytesPerMegabyte
		point.MaxServerDisk = max(point.MaxServerDisk, float64(sample.DiskBytes)/bytesPerMegabyte)
		for _, rangeID := range sample.HandoffRanges {
			point.handoffRanges[rangeID] = true
		}
	}
	return point
}

func (r runResults) buildTimeline() []TimelinePoint {
	groupCounts := map[wire.RangeID]int{}
	for _, group := range r.plan.Groups {
		groupCounts[wire.GroupID(group.Name).Range(r.hosts[0].RangeCount)]++
	}
	var timeline []TimelinePoint
	for second := 1; second < len(r.hosts[0].Samples); second++ {
		point := buildTimelinePoint(r.hosts, second)
		for rangeID := range point.handoffRanges {
			point.GroupsInHandoff += groupCounts[rangeID]
		}
		timeline = append(timeline, point)
	}
	return timeline
}

type number interface {
	~int | ~int64 | ~uint64 | ~float64
}

// computeRatio returns zero if denominator is zero.
func computeRatio[Numerator, Denominator number](numerator Numerator, denominator Denominator) float64 {
	if denominator == 0 {
		return 0
	}
	return float64(numerator) / float64(denominator)
}
