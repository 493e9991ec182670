package bench

import (
	"slices"
	"time"

	"ringtalk/internal/testing/bench/generator"
)

// Costs holds the resource figures of a report. All but the idle ones cover duration_s.
type Costs struct {
	ServerCPUPerListenerFrame float64 `json:"server_cpu_ns_per_listener_frame"`
	ServerCores               float64 `json:"server_cpu_cores"`
	GeneratorCores            float64 `json:"generator_cpu_cores"`
	// IdleServerCPUPercent is the mean per server, with all handsets connected and silent.
	IdleServerCPUPercent  float64 `json:"idle_server_cpu_percent"`
	MaxServerRSS          float64 `json:"max_server_rss_mb"`
	BusiestServerRatio    float64 `json:"busiest_server_ratio"`
	MigratedGroupFraction float64 `json:"migrated_group_fraction"`
	// The packet figures count both directions.
	ServerPacketsPerListenerFrame  float64 `json:"server_packets_per_listener_frame"`
	HandsetPacketsPerListenerFrame float64 `json:"handset_packets_per_listener_frame"`
	IdleHandsetPacketsPerMinute    float64 `json:"idle_handset_packets_per_min"`
	// RelayUplink covers the handsets that relayed anything.
	RelayUplink RelayUplink  `json:"relay_uplink_kbps"`
	Servers     []ServerCost `json:"servers"`
}

// RelayUplink describes the relays' busiest seconds, in kbit/s of forwarded messages.
type RelayUplink struct {
	RelayCount int     `json:"relay_count"`
	Mean       float64 `json:"mean"`
	Max        float64 `json:"max"`
}

// ServerCost describes one server over the time for which it ran.
type ServerCost struct {
	Name             string  `json:"name"`
	CPUPercent       float64 `json:"cpu_percent"`
	PacketsPerSecond float64 `json:"packets_per_s"`
	MaxRSS           float64 `json:"max_rss_mb"`
}

func (r runResults) computeCosts(timeline []TimelinePoint) Costs {
	var total TimelinePoint
	for _, point := range timeline {
		total.ListenerFrames += point.ListenerFrames
		total.ServerPackets += point.ServerPackets
		total.HandsetPackets += point.HandsetPackets
		total.ServerCPUSeconds += point.ServerCPUSeconds
		total.GeneratorCPUSeconds += point.GeneratorCPUSeconds
		total.MaxServerRSS = max(total.MaxServerRSS, point.MaxServerRSS)
		total.GroupsInHandoff = max(total.GroupsInHandoff, point.GroupsInHandoff)
	}
	costs := Costs{
		ServerCPUPerListenerFrame:      computeRatio(total.ServerCPUSeconds*float64(time.Second), total.ListenerFrames),
		ServerCores:                    computeRatio(total.ServerCPUSeconds, r.plan.Workload.Duration),
		GeneratorCores:                 computeRatio(total.GeneratorCPUSeconds, r.plan.Workload.Duration),
		MaxServerRSS:                   total.MaxServerRSS,
		MigratedGroupFraction:          computeRatio(total.GroupsInHandoff, len(r.plan.Groups)),
		ServerPacketsPerListenerFrame:  computeRatio(total.ServerPackets, total.ListenerFrames),
		HandsetPacketsPerListenerFrame: computeRatio(total.HandsetPackets, total.ListenerFrames),
		RelayUplink:                    r.computeRelayUplink(),
		Servers:                        r.computeServerCosts(timeline),
	}
	costs.IdleServerCPUPercent, costs.IdleHandsetPacketsPerMinute = r.computeIdleCosts()
	var highestRate, totalRate float64
	for _, server := range costs.Servers {
		highestRate, totalRate = max(highestRate, server.PacketsPerSecond), totalRate+server.PacketsPerSecond
	}
	costs.BusiestServerRatio = computeRatio(highestRate, computeRatio(totalRate, len(costs.Servers)))
	return costs
}

func (r runResults) computeIdleCosts() (serverCPUPercent, handsetPacketsPerMinute float64) {
	var cpuTime time.Duration
	var serverCount int
	var traffic generator.IdleTraffic
	for _, host := range r.hosts {
		traffic.Add(host.Generator.IdleTraffic)
		for _, sample := range host.IdleSample.Servers {
			cpuTime += sample.CPUTime
			serverCount++
		}
	}
	idleDuration := r.plan.Workload.IdleDuration.Duration()
	return 100 * computeRatio(cpuTime, serverCount) / float64(idleDuration),
		60 * computeRatio(traffic.Datagrams, traffic.Seconds)
}

func (r runResults) computeRelayUplink() (uplink RelayUplink) {
	var totalKbps float64
	for _, host := range r.hosts {
		for _, bytesPerSecond := range host.Generator.PeakRelayRates {
			kbps := float64(bytesPerSecond) * 8 / 1000
			uplink.RelayCount++
			uplink.Max, totalKbps = max(uplink.Max, kbps), totalKbps+kbps
		}
	}
	uplink.Mean = computeRatio(totalKbps, uplink.RelayCount)
	return uplink
}

func (r runResults) computeServerCosts(timeline []TimelinePoint) []ServerCost {
	costs, runningSeconds := make([]ServerCost, len(r.plan.Servers)), make([]float64, len(r.plan.Servers))
	indices := map[string]int{}
	for index, server := range r.plan.Servers {
		indices[server.Name] = index
	}
	for _, point := range timeline {
		for _, sample := range point.servers {
			cost := &costs[indices[sample.Server]]
			cost.Name = sample.Server
			cost.CPUPercent += 100 * sample.CPUTime.Seconds()
			cost.PacketsPerSecond += float64(sample.Datagrams)
			cost.MaxRSS = max(cost.MaxRSS, float64(sample.ResidentBytes)/bytesPerMegabyte)
			runningSeconds[indices[sample.Server]] += min(1, float64(r.plan.Workload.Duration)-float64(point.Second-1))
		}
	}
	for index, seconds := range runningSeconds {
		costs[index].CPUPercent = computeRatio(costs[index].CPUPercent, seconds)
		costs[index].PacketsPerSecond = computeRatio(costs[index].PacketsPerSecond, seconds)
	}
	return slices.DeleteFunc(costs, func(cost ServerCost) bool { return cost.Name == "" })
}
