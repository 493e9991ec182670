package harness

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ringtalk/internal/testing/processusage"
)

// connectConcurrency stays below mumble-server's listen backlog of 50.
const connectConcurrency = 16

// DeployFunc starts a system's servers, connects the scenario's clients, and fills in deployment.
// When it returns nil, every client is subscribed to its group. The clients disconnect when ctx ends.
type DeployFunc func(ctx context.Context, scenario *Scenario, deployment *Deployment) error

// Deployment is a running system with its clients.
type Deployment struct {
	// ServerPIDs lists the processes whose CPU time is added up.
	ServerPIDs []int
	// SendFrame passes one frame, captured now, to the talker of a group. Calls for different
	// groups are concurrent.
	SendFrame func(groupIndex int, frame []byte) error
	// BeginBurst and EndBurst, if set, acquire and release the floor of a group.
	BeginBurst, EndBurst func(ctx context.Context, groupIndex int) error
	// ReadCounters, if set, fills in the fields of Counters that are specific to the system.
	ReadCounters func(*Counters) error

	cleanups []func()
}

// Counters are cumulative since the start of the deployment.
type Counters struct {
	ServerCPU time.Duration
	// VoiceThreadCPU is the part of ServerCPU used by Mumble's voice thread.
	VoiceThreadCPU time.Duration
	// Relays has an element for each client that offers to relay, always in the same order.
	Relays []RelayCounters
	// RelayedFrameCount counts the frames that listeners received through a relay.
	RelayedFrameCount int64
}

// RelayCounters are the cumulative costs of one relay.
type RelayCounters struct {
	CPU time.Duration
	// SentBytes includes IPv4 and UDP headers.
	SentBytes int64
}

// AddCleanup registers a function to run after the measurement, or after a failed deployment.
// Cleanups run in reverse order. It is not safe for concurrent use.
func (d *Deployment) AddCleanup(cleanup func()) { d.cleanups = append(d.cleanups, cleanup) }

func (d *Deployment) runCleanups() {
	for _, cleanup := range slices.Backward(d.cleanups) {
		cleanup()
	}
}

// AddServer pins the process pid to the scenario's server cores and includes it in the accounting.
func (d *Deployment) AddServer(scenario *Scenario, pid int) error {
	d.ServerPIDs = append(d.ServerPIDs, pid)
	return PinProcess(pid, scenario.ServerCores)
}

func (d *Deployment) collectCounters() (counters Counters, err error) {
	for _, pid := range d.ServerPIDs {
		usage, err := processusage.Read(pid)
		if err != nil {
			return counters, err
		}
		counters.ServerCPU += usage.CPUTime
	}
	if d.ReadCounters != nil {
		err = d.ReadCounters(&counters)
	}
	return counters, err
}

// ForEachClient calls action for every client, a few at a time, and returns the first error.
func (s *Scenario) ForEachClient(ctx context.Context, action func(*Client) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(connectConcurrency)
	for _, client := range s.Clients {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			if err := action(client); err != nil {
				return fmt.Errorf("client %d: %w", client.Index, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// Packetize returns a Deployment.SendFrame that concatenates FramesPerDatagram frames and passes
// them to sendMessage with the index of the group's talker.
func (s *Scenario) Packetize(sendMessage func(talkerIndex int, frames []byte) error) func(int, []byte) error {
	pending := make([][]byte, s.GroupCount)
	return func(groupIndex int, frame []byte) error {
		pending[groupIndex] = append(pending[groupIndex], frame...)
		frames := pending[groupIndex]
		if len(frames) < s.FramesPerDatagram*FrameSize {
			return nil
		}
		pending[groupIndex] = frames[:0]
		return sendMessage(groupIndex*s.GroupSize, frames)
	}
}

// WaitUntil polls condition until it holds or ctx ends. The interval doubles from 1 ms to 16 ms.
func WaitUntil(ctx context.Context, condition func() bool) error {
	for interval := time.Millisecond; !condition(); interval = min(2*interval, 16*time.Millisecond) {
		if err := Sleep(ctx, interval); err != nil {
			return err
		}
	}
	return nil
}

// Sleep waits for duration, or returns the error of ctx if that ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
