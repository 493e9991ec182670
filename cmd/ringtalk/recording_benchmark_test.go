package main

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/client"
)

// BenchmarkExport times the first and the second export of bursts of 1 s, in 150 groups of one talker and four
// members that are offline.
func BenchmarkExport(b *testing.B) {
	const groupCount = 150
	for _, burstCount := range []int{groupCount, 18_000} {
		b.Run(fmt.Sprint("bursts=", burstCount), func(b *testing.B) {
			s := startOperatorShell(b)
			var talkers sync.WaitGroup
			var storedCount atomic.Int64
			for index := range groupCount {
				name := fmt.Sprint("crew-", index)
				s.runCommand(0, fmt.Sprintf("group create %s %[1]s %[1]sa %[1]sb %[1]sc %[1]sd", name))
				talkers.Go(func() { s.talkRepeatedly(name, burstCount/groupCount, &storedCount) })
			}
			talkers.Wait()
			s.waitUntil("the bursts are stored", func() bool { return storedCount.Load() == int64(burstCount) })
			for _, unit := range []string{"s/first", "s/second"} {
				start := time.Now()
				assert.Contains(b, s.runCommand(0, "recording export case"), fmt.Sprint(burstCount, " recordings exported"))
				b.ReportMetric(time.Since(start).Seconds(), unit)
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}

// talkRepeatedly makes a handset talk in the group of the same name.
func (s *operatorShell) talkRepeatedly(name string, burstCount int, storedCount *atomic.Int64) {
	isGranted := make(chan bool, 1)
	handset := s.connectHandset(name, func(event client.Event) {
		if event.Type == client.EventBurstStored {
			storedCount.Add(1)
		}
		if event.Type == client.EventGranted || event.Type == client.EventRefused {
			isGranted <- event.Type == client.EventGranted
		}
	})
	assert.NoError(s.t, handset.Join(name))
	for ; burstCount > 0; time.Sleep(200 * time.Millisecond) {
		if _, err := handset.Press(name, client.PriorityNormal); err != nil || !<-isGranted {
			continue
		}
		for range time.Second / client.FrameDuration {
			assert.NoError(s.t, handset.SendFrame(name, make([]byte, 60)))
			time.Sleep(client.FrameDuration)
		}
		handset.Release(name)
		burstCount--
	}
}
