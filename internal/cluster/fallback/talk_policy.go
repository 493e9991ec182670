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
	// lookupTimeout bounds how long a press waits for a replica in its own site.
	lookupTimeout = 200 * time.Millisecond
	// verdictLifetime is how long a change of a handset's memberships may take to apply.
	verdictLifetime = 5 * time.Second
	maxVerdictCount = 1 << 16
)

// TalkPolicy keeps a handset that is receive-only in all of its groups from talking in a fallback group. A handset may
// talk if no replica of its record in this site answers, because the group exists for such outages.
type TalkPolicy struct {
	env      machine.Environment
	ring     *overlay.Overlay
	methods  *method.Table
	verdicts map[string]*verdict
}

type verdict struct {
	isReceiveOnly, isKnown bool
	requestedAt            clock.Time
	// retry repeats the latest request that waits for the first lookup.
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

// EnsureVerdict reports whether handset has a verdict. Otherwise it calls the retry of the latest call once there is one.
func (p *TalkPolicy) EnsureVerdict(handset string, retry func()) bool {
	v := p.verdicts[handset]
	if v == nil {
		if len(p.verdicts) >= maxVerdictCount {
			clear(p.verdicts)
		}
		v = &verdict{}
		p.verdicts[handset] = v
	}
	if v.requestedAt == 0 || p.env.Scheduler.Since(v.requestedAt) > verdictLifetime {
		p.startLookup(handset, v)
	}
	if !v.isKnown {
		v.retry = retry
	}
	return v.isKnown
}

func (p *TalkPolicy) startLookup(handset string, v *verdict) {
	finish := func() {
		if retry := v.retry; retry != nil {
			v.isKnown, v.retry = true, nil
			retry()
		}
	}
	v.requestedAt = p.env.Scheduler.Now()
	servers := p.ring.LocateRange(wire.HandsetID(handset).Range(p.ring.RangeCount())).ListServers()
	index := slices.IndexFunc(servers, func(server wire.ID) bool {
		member, _ := p.ring.GetMember(server)
		return member.Site == p.ring.Self().Site && p.ring.IsAlive(server)
	})
	if index < 0 {
		v.isKnown = true
		return
	}
	timer := p.env.Scheduler.AfterFunc(lookupTimeout, finish)
	receiveOnlyMethod.Call(p.methods, servers[index], handset, func(isReceiveOnly bool, err error) {
		if timer.Stop(); err == nil {
			v.isReceiveOnly = isReceiveOnly
		}
		v.isKnown = true
		finish()
	})
}
