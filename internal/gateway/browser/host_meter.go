package browser

import (
	"time"

	"github.com/prometheus/procfs"

	"ringtalk/internal/base/affinity"
	"ringtalk/internal/base/machine"
)

// hostLoad is the load that all processes put on the server's host. A field is zero if it is unknown.
type hostLoad struct {
	// contentionDelay is that of the server's event loop.
	contentionDelay time.Duration
	// These are machine.Load.LinkPacketRate, LinkSendRate and LinkDropRate.
	packetRate, sendRate, dropRate float64
	// busyShare is the share of the time for which the server's coreCount cores were not idle. Steal time is no load:
	// most of it is the wait of an idle virtual core for its wake-up. machine.RecoverableStealShare of it counts as idle.
	busyShare float64
	coreCount int
}

// hostMeter measures the costs of WebSockets that their process cannot: TCP's acknowledgements and retransmissions,
// and the kernel's time for them. It belongs to the server's event loop.
type hostMeter struct {
	// procDirectory is the mount point of procfs.
	procDirectory string
	sampledAt     time.Time
	interfaces    procfs.NetDev
	cores         map[int64]procfs.CPUStat
}

// sampleLoad returns the load since the previous call. It takes the busiest interface other than loopback, because a
// bridge or a bond counts its members' packets again.
func (m *hostMeter) sampleLoad(now time.Time) (load hostLoad) {
	proc, err := procfs.NewFS(m.procDirectory)
	if err != nil {
		return load
	}
	// After an error the maps are empty.
	interfaces, _ := proc.NetDev()
	stat, _ := proc.Stat()
	elapsedSeconds := max(now.Sub(m.sampledAt), time.Millisecond).Seconds()
	for name, previous := range m.interfaces {
		if latest := interfaces[name]; name != "lo" {
			count := float64(latest.RxPackets+latest.TxPackets) - float64(previous.RxPackets+previous.TxPackets)
			load.packetRate = max(load.packetRate, count/elapsedSeconds)
			load.sendRate = max(load.sendRate, (float64(latest.TxPackets)-float64(previous.TxPackets))/elapsedSeconds)
			load.dropRate = max(load.dropRate, (float64(latest.TxDropped)-float64(previous.TxDropped))/elapsedSeconds)
		}
	}
	allowedCores, _ := affinity.ListCores()
	var spareSeconds, usableSeconds float64
	for _, core := range allowedCores {
		previous, wasListed := m.cores[int64(core)]
		if latest, isListed := stat.CPU[int64(core)]; wasListed && isListed {
			stealSeconds := latest.Steal - previous.Steal
			spareSeconds += sumSpareTime(latest) - sumSpareTime(previous) + machine.RecoverableStealShare*stealSeconds
			usableSeconds += elapsedSeconds - (1-machine.RecoverableStealShare)*stealSeconds
			load.coreCount++
		}
	}
	if usableSeconds > 0 {
		load.busyShare = max(1-spareSeconds/usableSeconds, 0)
	}
	m.sampledAt, m.interfaces, m.cores = now, interfaces, stat.CPU
	return load
}

// sumSpareTime returns the seconds for which a core was idle, or ran threads of low priority.
func sumSpareTime(core procfs.CPUStat) float64 { return core.Idle + core.Iowait + core.Nice }
