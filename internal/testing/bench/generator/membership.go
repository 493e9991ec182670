package generator

import (
	"fmt"

	"ringtalk/client"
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
	state     joinState
}

func newMembership(handset *simulatedHandset, plan workload.Membership) *membership {
	generator := handset.shard.generator
	m := &membership{handset: handset, plan: plan, groupName: generator.config.Plan.Groups[plan.Group].Name}
	if plan.JoinAt == workload.BeforeStart {
		m.state = joinRequested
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
	m.handset.Call(m.join)
}

func (m *membership) join() {
	handset := m.handset
	m.setState(joinPending)
	handset.traffic.quietSeconds = 0
	isIncident := handset.shard.generator.config.Plan.Groups[m.plan.Group].IsIncident
	handset.user.RecordJoin(handset.readTime(), m.groupName, isIncident)
	if err := handset.instance.Join(m.groupName); err != nil {
		handset.shard.recordFailure(fmt.Errorf("%s cannot join %s: %w", handset.plan.Name, m.groupName, err))
	}
}

func (m *membership) handleEvent(event client.Event) {
	switch event.Type {
	case client.EventJoined:
		m.setState(joinConfirmed)
	case client.EventInterrupted, client.EventJoinRefused:
		m.setState(joinPending)
	case client.EventBurstMissed:
		m.handset.catchUp(event)
	case client.EventGranted:
		m.handset.shard.counters.Grants++
	}
}
