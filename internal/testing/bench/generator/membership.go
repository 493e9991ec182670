package generator

import (
	"fmt"
	"time"

	"ringtalk/client"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/history"
	"ringtalk/internal/testing/workload"
)

type joinState uint8

const (
	joinNotDue    joinState = iota
	joinRequested           // The user has asked, but the handset is offline.
	joinPending             // The handset is trying to join, at first or after an interruption.
	joinConfirmed
)

// membership is one handset's activity in one group.
type membership struct {
	groupName string
	handset   *simulatedHandset
	plan      workload.Membership
	// talkerFaults are the faults that target a talker of this group.
	talkerFaults []*handsetFault
	state        joinState
	// burst is nil unless a press is open.
	burst *burst
}

func newMembership(handset *simulatedHandset, plan workload.Membership) *membership {
	generator := handset.shard.generator
	m := &membership{handset: handset, plan: plan, groupName: generator.config.Plan.Groups[plan.Group].Name}
	if plan.JoinAt == workload.BeforeStart {
		m.state = joinRequested
	}
	for _, fault := range generator.faults {
		if fault.talkers != nil && fault.talkers.group == plan.Group {
			m.talkerFaults = append(m.talkerFaults, fault)
		}
	}
	return m
}

func (m *membership) setState(state joinState) {
	counters := &m.handset.shard.counters
	if m.state == joinPending {
		counters.UnjoinedMemberships--
	}
	if m.state = state; state == joinPending {
		counters.UnjoinedMemberships++
	}
}

func (m *membership) requestJoin() {
	m.setState(joinRequested)
	m.handset.invoke(m.join)
}

func (m *membership) join() {
	handset := m.handset
	m.setState(joinPending)
	handset.traffic.quietSeconds = 0
	isIncident := handset.shard.generator.config.Plan.Groups[m.plan.Group].IsIncident
	handset.recorder.RecordJoin(handset.readTime(), m.groupName, isIncident)
	if err := handset.instance.Join(m.groupName); err != nil {
		handset.shard.recordFailure(fmt.Errorf("%s cannot join %s: %w", handset.plan.Name, m.groupName, err))
	}
}

// reset discards what the stopped instance knew.
func (m *membership) reset() {
	m.setState(min(m.state, joinRequested))
	m.closePress()
}

func (m *membership) handleEvent(event client.Event) {
	switch event.Type {
	case client.EventJoined:
		m.setState(joinConfirmed)
	case client.EventInterrupted, client.EventJoinRefused:
		m.setState(joinPending)
	case client.EventBurstMissed:
		m.catchUp(event)
	case client.EventGranted:
		m.startTalking(event.Token)
	case client.EventRefused, client.EventFloorEnded:
		m.closePress()
	}
}

func (m *membership) getFrameKey(token uint64, sequence uint32) history.FrameKey {
	return history.FrameKey{Group: m.plan.Group, Token: token, Sequence: sequence}
}

// playFrame runs once per listener-frame, and allocates only when a play record ends.
func (m *membership) playFrame(frame client.Frame) {
	shard, now := m.handset.shard, m.handset.readArrivalTime()
	captureTime, isIntact := history.VerifyPayload(frame.Payload, m.getFrameKey(frame.Token, frame.Sequence), now)
	delay := time.Duration(max(now-captureTime, 0)) * time.Microsecond
	m.handset.recorder.RecordFrame(now, handset.Frame(frame), delay, isIntact && len(frame.Payload) == len(shard.payload))
	m.handset.traffic.quietSeconds = 0
	shard.counters.ListenerFrames++
	shard.frameDelays.AddSample(delay)
	m.observeTalker(nil, frame.Token, captureTime)
}

// observeTalker reports a frame to the talker faults. talker is nil for a frame that was played.
func (m *membership) observeTalker(talker *simulatedHandset, token uint64, captureTime history.Time) {
	for _, fault := range m.talkerFaults {
		fault.talkers.observeFrame(talker, token, captureTime)
	}
}
