package workload

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Departure is a relay that leaves for good. At the same time a new relay joins its groups.
type Departure struct {
	At          time.Duration
	Handset     int
	Replacement int
	// Action is ActionDrain, or ActionKill if the relay gives no notice.
	Action Action
}

func (w *Workload) countRelays() int {
	return int(math.Round(w.RelayFraction * float64(w.Handsets)))
}

func (w *Workload) countRelayDepartures() int {
	return int(math.Round(float64(w.countRelays()) * w.RelayChurn.PercentPerMinute / 100 * float64(w.Duration) / 60))
}

func (p *Plan) planChurn() {
	random := p.newRandom(churnStream)
	var relays []int
	for index, handset := range p.Handsets {
		if handset.CanRelay {
			relays = append(relays, index)
		}
	}
	departureTimes := make([]time.Duration, p.Workload.countRelayDepartures())
	for index := range departureTimes {
		departureTimes[index] = time.Duration(random.Int64N(int64(p.Workload.Duration.Duration())))
	}
	slices.Sort(departureTimes)
	for _, at := range departureTimes {
		relayIndex := random.IntN(len(relays))
		departure := Departure{At: at, Handset: relays[relayIndex], Action: ActionDrain}
		if random.Float64() < p.Workload.RelayChurn.SilentFraction {
			departure.Action = ActionKill
		}
		departure.Replacement = p.replaceRelay(departure.Handset, at)
		relays[relayIndex] = departure.Replacement
		p.Departures = append(p.Departures, departure)
	}
	for _, group := range p.Groups {
		slices.SortStableFunc(group.Members, func(a, b Membership) int { return cmp.Compare(a.JoinAt, b.JoinAt) })
	}
}

func (p *Plan) replaceRelay(departing int, at time.Duration) (replacement int) {
	p.Handsets[departing].DepartAt = at
	replacement = p.addHandset(p.Handsets[departing].Site, at)
	p.Handsets[replacement].CanRelay, p.Handsets[replacement].IsPage = true, p.Handsets[departing].IsPage
	for _, membership := range p.Handsets[departing].Memberships {
		p.addMembership(Membership{Handset: replacement, Group: membership.Group, JoinAt: max(at, membership.JoinAt)})
	}
	return replacement
}
