package generator

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"ringtalk/client"
	"ringtalk/internal/base/affinity"
	"ringtalk/internal/testing/history"
)

const (
	idleProbeInterval = 20 * time.Millisecond
	// minStall exceeds the time for which the Go scheduler can keep an idle thread waiting behind busy loops.
	minStall = 30 * time.Millisecond
)

// stall is a period in which a thread was due to run and did not.
type stall struct{ start, end client.Time }

// stallList holds disjoint stalls in order.
type stallList []stall

func (l *stallList) recordWakeUp(deadline, now client.Time) {
	if last := len(*l) - 1; last >= 0 && deadline <= (*l)[last].end {
		(*l)[last].end = now
	} else if now.Sub(deadline) >= minStall {
		*l = append(*l, stall{deadline, now})
	}
}

// intersect returns the parts of the stalls that overlap one of others.
func (l stallList) intersect(others []stall) (parts []stall) {
	for _, own := range l {
		for _, other := range others {
			if part := (stall{max(own.start, other.start), min(own.end, other.end)}); part.start < part.end {
				parts = append(parts, part)
			}
		}
	}
	return parts
}

// startIdleProbes runs an idle thread on each core until stop, which returns the stalls of all of them.
func startIdleProbes(ctx context.Context) (stop func() []stall) {
	ctx, cancel := context.WithCancel(ctx)
	cores, _ := affinity.ListCores() // Without cores, as outside Linux, no stall is excused.
	stalls := make([]stallList, len(cores))
	var probes sync.WaitGroup
	for index, core := range cores {
		probes.Go(func() {
			runtime.LockOSThread()       // The pinned thread ends with the goroutine.
			_ = affinity.PinThread(core) // An unpinned probe still notices a stall of the whole host.
			for ctx.Err() == nil {
				deadline := client.Now().Add(idleProbeInterval)
				time.Sleep(idleProbeInterval) // A blocking system call would keep the runtime's monitor thread polling.
				stalls[index].recordWakeUp(deadline, client.Now())
			}
		})
	}
	return func() []stall {
		cancel()
		probes.Wait()
		return slices.Concat(stalls...)
	}
}

// recordHostStalls records the periods in which both a loop and an idle thread were late. A loop that
// is late alone is busy with its handsets, which excuses nothing.
func (g *Generator) recordHostStalls(idleStalls []stall) {
	for index, s := range g.shards {
		var stalls []stall
		s.call(func() { stalls = s.stalls.intersect(idleStalls) })
		if len(stalls) == 0 {
			continue
		}
		host := fmt.Sprintf("generator-%d-loop-%d", g.config.HostIndex, index)
		for _, handset := range s.handsets {
			g.config.History.Add(&history.Record{
				Type: history.TypeHost, Time: g.clock.ConvertPlanTime(0), Handset: handset.plan.Name, Host: host,
			})
		}
		for _, part := range stalls {
			g.config.History.Add(&history.Record{
				Type: history.TypeHostStall, Time: g.convertTime(part.start),
				EndTime: g.convertTime(part.end), Host: host,
			})
		}
	}
}
