package handset

import (
	"maps"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/floor"
	"ringtalk/internal/media/playout"
)

// playoutHistory keeps a frame from playing again when its group is joined again, or the program restarts.
type playoutHistory struct {
	// minCapture is when the handset started. It is zero if the user's Config.Instance outlasts the handset.
	minCapture clock.Time
	leftGroups map[wire.ID]leftGroup
}

type leftGroup struct {
	history playout.History
	leftAt  clock.Time
}

func (p *playoutHistory) add(now clock.Time, group wire.ID, history playout.History) {
	if p.leftGroups == nil {
		p.leftGroups = map[wire.ID]leftGroup{}
	}
	maps.DeleteFunc(p.leftGroups, func(_ wire.ID, left leftGroup) bool { return left.hasExpired(now) })
	p.leftGroups[group] = leftGroup{history, now}
}

func (p *playoutHistory) get(now clock.Time, group wire.ID) playout.History {
	if left, isFound := p.leftGroups[group]; isFound && !left.hasExpired(now) {
		return left.history
	}
	return playout.History{MinCapture: p.minCapture}
}

func (g leftGroup) hasExpired(now clock.Time) bool { return now.Sub(g.leftAt) > floor.MaxFrameLifetime }
