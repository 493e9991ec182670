package fallback

import (
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/method"
	"ringtalk/internal/cluster/overlay"
)

// receiveOnlyMethod takes the name of a handset, and answers from the callee's replica of its record, without a majority.
const receiveOnlyMethod method.Name[string, bool] = "is_receive_only"

const (
	// A press waits for a replica of its handset's record for lookupTimeout, and an emergency for emergencyLookupTimeout.
	lookupTimeout          = time.Second
	emergencyLookupTimeout = 200 * time.Millisecond
	// verdictLifetime is the maximum age of the verdict that decides a new request.
	verdictLifetime = 5 * time.Second
	maxVerdictCount = 1 << 16
)

// TalkPolicy keeps a handset that is receive-only in all of its groups from talking in a fallback group. If no
// replica of its record answers, the handset's own profile decides, because the group exists for such outages.
type TalkPolicy struct {
	env      machine.Environment
	ring     *overlay.Overlay
	methods  *method.Table
	verdicts map[string]*verdict
}

// verdict is the result of one lookup.
type verdict struct {
	// isReceiveOnly is the answer of a replica if isAnswered, and otherwise the handset's statement.
	isReceiveOnly, isAnswered bool
	requestedAt               clock.Time
	// timer is armed until the verdict is known.
	timer *clock.Timer
	// retry repeats the latest request that waits for the verdict.
	retry func()
}

// NewTalkPolicy returns a policy. getRecord returns a handset's record in the local replica, or nil.
func NewTalkPolicy(
	env machine.Environment, ring *overlay.Overlay, methods *method.Table, getRecord func(wire.ID) *wire.HandsetRecord,
) *TalkPolicy {
	receiveOnlyMethod.Register(methods, func(handset string) (isReceiveOnly bool, _ error) {
		for _, assignment := range getRecord(wire.HandsetID(handset)).GetAssignments() {
			if assignment.RemovedAtMs == 0 && !assignment.ReceiveOnly {
				return false, nil
			}
			isReceiveOnly = isReceiveOnly || assignment.RemovedAtMs == 0
		}
		return isReceiveOnly, nil
	})
	return &TalkPolicy{env: env, ring: ring, methods: methods, verdicts: map[string]*verdict{}}
}

// IsReceiveOnly returns the latest verdict, or false without one.
func (p *TalkPolicy) IsReceiveOnly(handset string) bool {
	return p.verdicts[handset] != nil && p.verdicts[handset].isReceiveOnly
}

// EnsureVerdict reports whether handset has a verdict within verdictLifetime. Otherwise it calls the retry of the latest
// call once there is one. statesReceiveOnly is wire.FloorRequest.IsReceiveOnly.
func (p *TalkPolicy) EnsureVerdict(handset string, statesReceiveOnly, isEmergency bool, retry func()) bool {
	v := p.verdicts[handset]
	if v == nil || p.env.Scheduler.Since(v.requestedAt) > verdictLifetime {
		v = p.startLookup(handset)
	}
	if !v.isAnswered {
		v.isReceiveOnly = statesReceiveOnly
	}
	if !v.timer.IsArmed() {
		return true
	}
	if v.retry = retry; isEmergency {
		v.timer.ResetIfEarlier(p.env.Scheduler.Now().Add(emergencyLookupTimeout))
	}
	return false
}

func (p *TalkPolicy) startLookup(handset string) *verdict {
	if len(p.verdicts) >= maxVerdictCount {
		clear(p.verdicts)
	}
	v := &verdict{requestedAt: p.env.Scheduler.Now()}
	finish := func() {
		v.timer.Stop()
		if retry := v.retry; retry != nil {
			v.retry = nil
			retry()
		}
	}
	p.verdicts[handset], v.timer = v, p.env.Scheduler.NewTimer(finish)
	if server := p.selectReplica(handset); !server.IsZero() {
		v.timer.ResetAfter(lookupTimeout)
		receiveOnlyMethod.Call(p.methods, server, handset, func(isReceiveOnly bool, err error) {
			if err == nil {
				v.isReceiveOnly, v.isAnswered = isReceiveOnly, true
			}
			finish()
		})
	}
	return v
}

// selectReplica returns a live replica of the record of handset, in this site if possible, or zero.
func (p *TalkPolicy) selectReplica(handset string) (selected wire.ID) {
	reachableSites, _ := p.ring.AssessSites()
	for _, server := range p.ring.LocateRange(wire.HandsetID(handset).Range(p.ring.RangeCount())).ListServers() {
		switch member, _ := p.ring.GetMember(server); {
		case !p.ring.IsAlive(server):
		case member.Site == p.ring.Self().Site:
			return server
		case slices.Contains(reachableSites, member.Site):
			selected = server
		}
	}
	return selected
}
