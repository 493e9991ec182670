package workload

import (
	"fmt"
	"slices"
	"strings"

	"ringtalk/internal/network/netem"
)

// Action is what a fault does.
type Action string

// The fault actions.
const (
	ActionKill        Action = "kill"
	ActionPause       Action = "pause"
	ActionIsolate     Action = "isolate"
	ActionDrain       Action = "drain"
	ActionAdd         Action = "add"
	ActionWipe        Action = "wipe"
	ActionRollback    Action = "rollback"
	ActionStall       Action = "stall"
	ActionStallLink   Action = "stall_link"
	ActionRoam        Action = "roam"
	ActionRelayDrop   Action = "relay_drop"
	ActionRelayDelay  Action = "relay_delay"
	ActionRelayReplay Action = "relay_replay"
	ActionRelayAlter  Action = "relay_alter"
)

// Target selects the nodes that a fault affects.
type Target string

// The fault targets. Those from TargetController on refer to the busiest group.
const (
	TargetRandom     Target = "random"
	TargetSite       Target = "site"
	TargetAll        Target = "all"
	TargetRelay      Target = "relay"
	TargetHandset    Target = "handset"
	TargetController Target = "controller"
	TargetFollower   Target = "follower"
	TargetMajority   Target = "majority"
	TargetFanout     Target = "fanout"
	TargetTalker     Target = "talker"
)

var (
	serverTargets = []Target{
		TargetRandom, TargetSite, TargetAll, TargetController, TargetFollower, TargetMajority, TargetFanout,
	}
	handsetTargets = []Target{TargetHandset, TargetRelay, TargetTalker}
	allTargets     = slices.Concat(serverTargets, handsetTargets)

	// targetsByAction lists the valid targets of each action, with the default first.
	targetsByAction = map[Action][]Target{
		ActionKill:        allTargets,
		ActionPause:       allTargets,
		ActionDrain:       allTargets,
		ActionIsolate:     serverTargets,
		ActionWipe:        serverTargets,
		ActionRollback:    serverTargets,
		ActionStall:       serverTargets,
		ActionStallLink:   {TargetHandset, TargetRandom},
		ActionAdd:         {TargetRandom, TargetSite},
		ActionRoam:        handsetTargets,
		ActionRelayDrop:   {TargetRelay},
		ActionRelayDelay:  {TargetRelay},
		ActionRelayReplay: {TargetRelay},
		ActionRelayAlter:  {TargetRelay},
	}
)

// Fault is one entry of a workload's fault schedule.
type Fault struct {
	At     Seconds `json:"at_s" required:"true"`
	Action Action  `json:"action" required:"true"`
	Target Target  `json:"target"`
	// Count is the number of targets; for TargetSite, the number of sites.
	Count int `json:"count"`
	// Duration of zero makes the fault last until the end of the run, except that ActionWipe and
	// ActionRollback then restart the server at once.
	Duration Seconds `json:"duration_s"`
	// With ActionStall, each target stops for exponentially distributed times with the mean
	// StallMean, for StallFraction of Duration.
	StallMean     Milliseconds `json:"stall_ms"`
	StallFraction float64      `json:"stall_fraction"`
}

// Describe returns a line of progress output for the fault and the names of its targets.
func (f Fault) Describe(targets []string) string {
	const maxListedTargets = 5
	names := strings.Join(targets[:min(len(targets), maxListedTargets)], ", ")
	if len(targets) > maxListedTargets {
		names += fmt.Sprintf(" and %d more", len(targets)-maxListedTargets)
	}
	return fmt.Sprintf("fault at %g s: %s %s (%s)", f.At, f.Action, f.Target, names)
}

// NewStalls returns the stalls of one target of a fault with ActionStall, timed from its start.
func (p *Plan) NewStalls(faultIndex int, server string) *netem.Outages {
	fault := p.Workload.Faults[faultIndex]
	seed := DeriveLinkSeed(p.NewFaultRandom(faultIndex).Int64(), server)
	return netem.NewOutages(fault.StallMean.Duration(), fault.StallFraction, seed)
}

// SelectStalledMembers returns the indices of the handsets that a fault with ActionStallLink targets.
func (p *Plan) SelectStalledMembers(faultIndex int) (handsets []int) {
	fault := p.Workload.Faults[faultIndex]
	start := fault.At.Duration()
	members := p.Groups[p.FindBusiestGroup(start)].Members
	for _, index := range p.NewFaultRandom(faultIndex).Perm(len(members)) {
		member := members[index]
		if len(handsets) < fault.Count && member.JoinAt < start && p.Handsets[member.Handset].DepartAt > start {
			handsets = append(handsets, member.Handset)
		}
	}
	return handsets
}

// IsPlanned reports whether the fault is a planned change rather than a failure.
func (f Fault) IsPlanned() bool { return f.Action == ActionAdd || f.Action == ActionDrain }

// AffectsHandsets reports whether the targets are handsets rather than servers.
func (f Fault) AffectsHandsets() bool {
	return f.Action == ActionStallLink || slices.Contains(handsetTargets, f.Target)
}
