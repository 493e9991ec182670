package directory

import (
	"fmt"
	"math"
	"slices"
	"time"

	"ringtalk/internal/base/wire"
)

// A range whose majority is beyond a partition goes on serving a revoked handset, and cannot be told from a range
// that is down. So a revocation succeeds only when a majority of every range has the list: any majority that serves
// afterwards includes one of those servers.

const (
	enforcementTimeout       = 3 * time.Second
	enforcementCheckInterval = 100 * time.Millisecond
)

// confirmEnforcement passes outcomes to done, with an error for each revocation that some range may not enforce.
func (s *Service) confirmEnforcement(changes []HandsetChange, outcomes []Outcome, done func([]Outcome)) {
	var indexes []int
	for index, change := range changes {
		if (change.Mode == ModeRevoke || change.Mode == ModeDelete) && outcomes[index].Err == nil {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) == 0 {
		done(outcomes)
		return
	}
	isUnlisted := func(index int) bool {
		entry := s.revocations.entries[wire.HandsetID(changes[index].Name)]
		return entry.GetListVersion() == 0 || entry.MinIssuedAtS != math.MaxInt64
	}
	var revision *wire.DirectoryRevision
	var check func()
	deadline := s.env.Scheduler.Now().Add(enforcementTimeout)
	check = func() {
		if revision == nil && !slices.ContainsFunc(indexes, isUnlisted) {
			revision = s.revocations.revision
		}
		unconfirmedCount := s.revocations.pollRanges(revision)
		if unconfirmedCount > 0 && s.env.Scheduler.Now() < deadline {
			s.env.Scheduler.AfterFunc(enforcementCheckInterval, check)
			return
		}
		for _, index := range indexes {
			if unconfirmedCount > 0 {
				outcomes[index].Err = fmt.Errorf("handset %q is revoked on the reachable servers, but no majority of %d ranges has "+
					"confirmed it. If their servers are running, they serve the handset until they are reachable again",
					changes[index].Name, unconfirmedCount)
			}
		}
		done(outcomes)
	}
	check()
}

// pollRanges counts the ranges in which no majority has confirmed revision, and asks their voters again. If revision
// is nil, all count.
func (c *revocationCache) pollRanges(revision *wire.DirectoryRevision) (unconfirmedCount int) {
	ring := c.service.overlay
	if revision == nil {
		return ring.RangeCount()
	}
	hasConfirmed := func(server wire.ID) bool { return server == ring.SelfID() || !revision.IsAfter(c.confirmed[server]) }
	behind := map[wire.ID]struct{}{}
	for _, rangeID := range c.service.listRanges() {
		voters := ring.LocateRange(rangeID).ListVoters()
		if unconfirmed := slices.DeleteFunc(slices.Clone(voters), hasConfirmed); 2*len(unconfirmed) >= len(voters) {
			unconfirmedCount++
			for _, server := range unconfirmed {
				behind[server] = struct{}{}
			}
		}
	}
	for _, server := range wire.SortedIDs(behind) {
		c.requestStatus(server)
	}
	return unconfirmedCount
}

// reportUndeliveredRevocations adds to the result the revocations of the command's handsets that are still in the
// outbox. Otherwise the repetition of a change would succeed while the list is not writable.
func (t *transaction) reportUndeliveredRevocations(command *wire.DirectoryCommand) {
	queue := t.outbox[revocationRange]
	if t.minorVersion < accessMinorVersion || command.OperationId == 0 || queue == nil {
		return
	}
	isNamed := map[string]bool{t.result.Approval.GetHandset(): true}
	for _, change := range command.Changes {
		isNamed[change.GetHandset().GetName()] = true
	}
	for _, revocation := range t.result.Revocations {
		delete(isNamed, revocation.Handset)
	}
	for _, entry := range queue.entries {
		if entry.revocation != nil && isNamed[entry.revocation.Handset] {
			t.result.Revocations = append(t.result.Revocations, entry.revocation)
		}
	}
}
