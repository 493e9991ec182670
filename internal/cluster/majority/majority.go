// Package majority decides whether a server reaches enough of the others to answer for the whole cluster.
// The package is deterministic and not safe for concurrent use.
package majority

import (
	"errors"
	"fmt"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/method"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/rpc"
)

// pingMethod does nothing. Its name is the one that the previous release calls.
const pingMethod method.Name[struct{}, struct{}] = "release_2"

// ErrPartialView means that other servers may know a different answer than this one.
var ErrPartialView = errors.New("the answer may be incomplete")

// Checker contacts the other servers.
type Checker struct {
	overlay *overlay.Overlay
	methods *method.Table
}

// NewChecker returns a Checker, and registers its method.
func NewChecker(ring *overlay.Overlay, methods *method.Table) *Checker {
	pingMethod.Register(methods, func(struct{}) (struct{}, error) { return struct{}{}, nil })
	return &Checker{overlay: ring, methods: methods}
}

// Tally decides whether the servers that have answered, with this one, have a majority of the voters in
// most ranges. At most one side of a partition does. A count of servers would favor a large site that is cut off.
type Tally struct {
	overlay       *overlay.Overlay
	rangesByVoter map[wire.ID][]wire.RangeID
	// missingCounts has, for each range, the number of further voters that its majority needs.
	missingCounts           []int
	rangeCount, serverCount int
}

// NewTally returns a Tally that has only this server.
func NewTally(ring *overlay.Overlay) *Tally {
	tally := &Tally{overlay: ring, rangesByVoter: map[wire.ID][]wire.RangeID{}}
	for rangeID := range wire.RangeID(ring.RangeCount()) {
		voters := ring.LocateRange(rangeID).ListVoters()
		tally.missingCounts = append(tally.missingCounts, len(voters)/2+1)
		for _, voter := range voters {
			tally.rangesByVoter[voter] = append(tally.rangesByVoter[voter], rangeID)
		}
	}
	tally.AddServer(ring.SelfID())
	return tally
}

// AddServer counts a server that has answered.
func (t *Tally) AddServer(server wire.ID) {
	t.serverCount++
	for _, rangeID := range t.rangesByVoter[server] {
		if t.missingCounts[rangeID]--; t.missingCounts[rangeID] == 0 {
			t.rangeCount++
		}
	}
	delete(t.rangesByVoter, server)
}

// CheckMajority returns ErrPartialView unless the servers are such a majority, or are all the members.
func (t *Tally) CheckMajority() error {
	ring := t.overlay
	if ring.KnowsRing() && 2*t.rangeCount > len(t.missingCounts) {
		return nil
	}
	memberCount := len(ring.ListPeers()) + 1
	if !ring.IsJoined() {
		return fmt.Errorf("%w: server %s has not joined", ErrPartialView, ring.Self().Name)
	} else if t.serverCount >= memberCount {
		return nil
	}
	return fmt.Errorf("%w: %d of %d servers do not answer server %s",
		ErrPartialView, memberCount-t.serverCount, memberCount, ring.Self().Name)
}

// Contact calls every peer. It passes those that have answered to done as soon as they form a majority
// with this server, or with ErrPartialView once all calls have ended.
func (c *Checker) Contact(done func(responders []wire.ID, err error)) {
	var responders []wire.ID
	tally, isDone := NewTally(c.overlay), false
	rpc.VisitAll(c.overlay.ListPeers(), func(server wire.ID, finish func()) {
		pingMethod.Call(c.methods, server, struct{}{}, func(_ struct{}, err error) {
			if err == nil && !isDone {
				responders = append(responders, server)
				tally.AddServer(server)
				if isDone = tally.CheckMajority() == nil; isDone {
					done(responders, nil)
				}
			}
			finish()
		})
	}, func() {
		if !isDone {
			done(responders, tally.CheckMajority())
		}
	})
}

// Confirm passes ErrPartialView to done unless this server reaches a majority now.
func (c *Checker) Confirm(done func(error)) {
	c.Contact(func(_ []wire.ID, err error) { done(err) })
}
