package replica

import (
	"runtime"
	"testing"
	"time"
)

// The benchmarks report the CPU time of all servers together, with encryption and the simulator,
// and without system calls.

func BenchmarkPropose(b *testing.B) {
	c, leader, _, _ := startRange(b)
	command := make([]byte, 64)
	for b.Loop() {
		leader.computer.Call(func() { leader.GetRange(0).Propose(testModule, command, nil) })
		c.network.RunFor(10 * testSiteDelay)
	}
	b.ReportMetric(float64(c.countMessages())/float64(b.N), "messages/op")
}

func BenchmarkConfirmLeadership(b *testing.B) {
	c, leader, _, _ := startRange(b)
	for b.Loop() {
		leader.computer.Call(func() { leader.GetRange(0).ConfirmLeadership(func(error) {}) })
		c.network.RunFor(10 * testSiteDelay)
	}
	b.ReportMetric(float64(c.countMessages())/float64(b.N), "messages/op")
}

func measureHeap() float64 {
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	return float64(memory.HeapAlloc)
}

func BenchmarkRestartOfEveryServer(b *testing.B) {
	const serverCount, rangeCount = 3, 4096
	heapBefore := measureHeap()
	c := startCluster(b, 1, serverCount, rangeCount)
	var elapsed time.Duration
	for b.Loop() {
		c.powerOffServers(c.servers...)
		c.bootServers(c.servers...)
		elapsed = c.waitUntil(10*time.Second, c.hasAllLeaders)
	}
	c.network.RunFor(5 * time.Second)
	b.ReportMetric(float64(elapsed.Milliseconds()), "simulated-ms")
	b.ReportMetric((measureHeap()-heapBefore)/float64(len(c.servers)*rangeCount), "heap-B/replica")
}
