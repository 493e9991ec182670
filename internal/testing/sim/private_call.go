package sim

import (
	"fmt"
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/history"
)

// FirstCallSeed is the first seed whose scenario has private calls. Those from FirstLinkSeed on have none.
const FirstCallSeed = 500_000_000

// SetCallPolicy runs until every running server has policy.
func (c *Cluster) SetCallPolicy(policy directory.CallPolicy) error {
	c.beginOperation(func(server *Server, done func(error)) {
		server.Node.Directory.SetCallPolicy("simulator", policy, done)
	}, func() {})
	isOutdated := func(server *Server) bool {
		return server.IsRunning() && server.Node.Directory.GetCallPolicy() != policy
	}
	if !c.WaitUntil(func() bool { return !slices.ContainsFunc(c.Servers, isOutdated) }, setupTimeout) {
		return fmt.Errorf("the call policy %q has not reached every server after %v", policy, setupTimeout)
	}
	return nil
}

// CallPeer starts a private call and talks in it, unless the handset does not run.
func (h *Handset) CallPeer(peer string, config PressConfig) {
	if h.IsRunning() && !h.isClosing {
		h.calledPeers = append(h.calledPeers, peer)
		h.Call(func() { h.user.CallPeer(peer, config) })
	}
}

// AnswerCalls makes the user answer the first burst of each call.
func (h *Handset) AnswerCalls(config PressConfig) {
	h.user.PlanAnswer = func(string) *PressConfig { return &config }
}

// recordCallLosses adds the periods in which the range of a call, or of a member's record, may have no majority.
func (t *quorumTracker) recordCallLosses() {
	c := t.cluster
	for _, caller := range c.Handsets {
		for _, peer := range slices.Compact(slices.Sorted(slices.Values(caller.calledPeers))) {
			group := wire.FormatCallGroup(caller.Name(), peer)
			addLosses := func(id wire.ID, isCertain bool, recordType history.Type) {
				for _, loss := range t.losses[quorumLossKey{id.Range(c.config.RangeCount), isCertain}] {
					loss.Type, loss.Groups = recordType, []string{group}
					c.sink.Add(&loss)
				}
			}
			addLosses(wire.GroupID(group), false, history.TypeQuorumLoss)
			addLosses(wire.GroupID(group), true, history.TypeQuorumLoss)
			addLosses(wire.HandsetID(caller.Name()), false, history.TypeMemberQuorumLoss)
			addLosses(wire.HandsetID(peer), false, history.TypeMemberQuorumLoss)
		}
	}
}

// scheduleCalls adds private calls among the first handsets that have a group, and so a record.
func (s *scenario) scheduleCalls() error {
	const maxCallerCount = 5
	if err := s.SetCallPolicy(directory.CallsWithAnyone); err != nil {
		return err
	}
	crew := selectElements(s.Handsets[:min(len(s.Handsets), maxCallerCount)], func(h *Handset) bool { return len(h.memberships) > 0 })
	lacksRecord := func(member *Handset) bool {
		profile := member.Core.Profile()
		return len(profile.Groups)+len(profile.Incidents) == 0
	}
	if !s.WaitUntil(func() bool { return !slices.ContainsFunc(crew, lacksRecord) }, setupTimeout) {
		return fmt.Errorf("the profile of a caller names no group after %v", setupTimeout)
	}
	for _, member := range crew {
		member.AnswerCalls(PressConfig{Duration: time.Second, CancelAfter: 5 * time.Second})
	}
	s.repeatRandomly(4*time.Second, func() {
		pair := sampleElements(s.random, crew, 2)
		s.coverage["private_call"]++
		pair[0].CallPeer(pair[1].Name(), PressConfig{
			Duration: sampleDuration(s.random, 500*time.Millisecond, 12*time.Second), CancelAfter: 5 * time.Second,
		})
	})
	return nil
}

// These methods implement user.CallDevice.

func (d device) StartCall(peer string, done func(handset.PrivateCall, bool, error)) {
	d.Core.StartCall(peer, done)
}

func (d device) ListActiveCalls() []handset.PrivateCall { return d.Core.ListActiveCalls() }

func (d device) Join(group string) error { return d.Core.Join(group) }

func (d device) Leave(group string) { d.Core.Leave(group) }
