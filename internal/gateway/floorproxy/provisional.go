package floorproxy

import (
	"cmp"
	"slices"
)

// maxProvisionalRefusals, one per RetryDelay, outlast the delay of a handset's record after an outage.
const maxProvisionalRefusals = 60

// MarkProvisional says that the group of the open request was chosen without a server's profile, and not by the user.
// Its speech outlasts refusals of that group until a profile can name another.
func (p *Proxy) MarkProvisional() {
	if p.request != nil && !p.isHolding(p.request) {
		p.request.IsProvisional = true
	}
}

// IsRequestProvisional reports whether MarkProvisional applies to the open request.
func (p *Proxy) IsRequestProvisional() bool { return p.request != nil && p.request.IsProvisional }

// BindProvisionalBursts sets Burst.ReturnGroup in each provisional burst that has none.
func (p *Proxy) BindProvisionalBursts(returnGroup string) {
	for _, queued := range p.queue {
		if queued.IsProvisional {
			queued.ReturnGroup = cmp.Or(queued.ReturnGroup, returnGroup)
		}
	}
}

// awaitsReplacementGroup counts a refusal of MovesEmergencyAfter. A server's profile can lag behind the group's end.
func (b *queuedBurst) awaitsReplacementGroup() bool {
	if b.IsProvisional && b.hasProfile {
		b.refusalCount++
	}
	return b.IsProvisional && b.refusalCount <= maxProvisionalRefusals
}

// SettleProvisionalBursts follows each profile from a server. It removes the provisional bursts for which findGroup
// returns another group, and returns them by that group. The empty string makes a burst an ordinary one.
func (p *Proxy) SettleProvisionalBursts(findGroup func(Burst) string) map[string][]Burst {
	if !slices.ContainsFunc(p.queue, func(queued *queuedBurst) bool { return queued.IsProvisional }) {
		return nil
	}
	moved := map[string][]Burst{}
	for _, queued := range p.queue {
		if !queued.IsProvisional {
			continue
		}
		group := findGroup(queued.Burst)
		// The owner ends the open request at the profile's event, which can follow this call.
		isKept := group == p.Group || queued == p.request
		queued.IsProvisional, queued.hasProfile = group != "" && isKept, true
		if group != "" && !isKept {
			if p.input.burst == queued {
				p.setInput(nil)
			}
			if len(queued.Frames) > 0 {
				moved[group], queued.Frames = append(moved[group], queued.Burst), nil
			}
		}
	}
	p.updatePress()
	return moved
}
