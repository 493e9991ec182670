package ringtalk

import (
	"context"
	"fmt"
	"sync/atomic"

	"ringtalk/benchmarks/peers/harness"
	"ringtalk/internal/handset"
)

// member is one handset in its group.
type member struct {
	driver  *driver
	handset *handset.Handset
	group   string

	isJoined          atomic.Bool
	relayedFrameCount atomic.Int64
	// floorEvents receives the at most two events of a press that are not progress reports.
	floorEvents chan handset.Event
}

// connectMember starts a handset and asks it to join the client's group. It does not wait.
func connectMember(ctx context.Context, client *harness.Client, config handset.Config) (*member, error) {
	socket, err := client.ListenUDP()
	if err != nil {
		return nil, err
	}
	m := &member{
		driver:      &driver{socket: socket, measuresCPU: config.Relay.UplinkBitsPerSecond > 0},
		group:       formatGroupName(client),
		floorEvents: make(chan handset.Event, 2),
	}
	config.OnEvent = m.handleEvent
	config.OnFrame = func(frame handset.Frame) {
		client.RecordFrames(frame.Payload)
		if frame.Relayed {
			m.relayedFrameCount.Add(1)
		}
	}
	if m.handset, err = handset.New(m.driver.createEnvironment(), config); err != nil {
		socket.Close()
		return nil, err
	}
	m.driver.startMachine(ctx, m.handset)
	m.driver.invoke(func() { err = m.handset.Join(m.group) })
	return m, err
}

func (m *member) handleEvent(event handset.Event) {
	switch event.Type {
	case handset.EventJoined:
		m.isJoined.Store(true)
	case handset.EventGranted, handset.EventRefused, handset.EventFloorEnded:
		m.floorEvents <- event
	}
}

func (m *member) acquireFloor(ctx context.Context) (err error) {
	m.driver.invoke(func() { _, err = m.handset.Press(m.group, handset.PriorityNormal) })
	if err != nil {
		return err
	}
	return m.waitForFloorEvent(ctx, handset.EventGranted)
}

func (m *member) releaseFloor(ctx context.Context) error {
	m.driver.invoke(func() { m.handset.Release(m.group) })
	return m.waitForFloorEvent(ctx, handset.EventFloorEnded)
}

func (m *member) sendFrame(frame []byte) (err error) {
	m.driver.invoke(func() { err = m.handset.SendFrame(m.group, frame) })
	return err
}

func (m *member) waitForFloorEvent(ctx context.Context, expected handset.EventType) error {
	select {
	case event := <-m.floorEvents:
		if event.Type != expected {
			return fmt.Errorf("floor event %s with reason %q, expected %s", event.Type, event.Reason, expected)
		}
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (m *member) addCounters(counters *harness.Counters) {
	counters.RelayedFrameCount += m.relayedFrameCount.Load()
	if m.driver.measuresCPU {
		m.driver.invoke(func() { counters.Relays = append(counters.Relays, m.driver.counters) })
	}
}
