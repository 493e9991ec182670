package workload

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"
)

const (
	frameDuration = 20 * time.Millisecond
	// simultaneousWindow is the time within which a second member repeats a press.
	simultaneousWindow = 10 * time.Millisecond
	// normalP99 is the 99th percentile of the standard normal distribution.
	normalP99 = 2.3263478740408408
	// maxRequesterDraws bounds the search for a member without an open press.
	maxRequesterDraws = 16
	// maxBurstFrames bounds the tail of the burst distribution at one day.
	maxBurstFrames = float64(24 * time.Hour / frameDuration)
)

// Press is one press of the talk button.
type Press struct {
	At      time.Duration
	Handset int
	Group   int
	// FrameCount is the length of the burst if the floor is granted and not taken away.
	FrameCount  int
	IsEmergency bool
	// IsOrder has no effect with IsEmergency.
	IsOrder bool
}

func (t Talk) computeBurstSigma() float64 {
	return math.Log(float64(max(t.BurstP99, t.BurstMedian)/t.BurstMedian)) / normalP99
}

func (t Talk) computeMeanBurstSeconds() float64 {
	sigma := t.computeBurstSigma()
	return t.BurstMedian.Duration().Seconds() * math.Exp(sigma*sigma/2)
}

func (t Talk) drawFrameCount(random *rand.Rand) int {
	medianFrames := float64(t.BurstMedian.Duration()) / float64(frameDuration)
	frames := math.Round(medianFrames * math.Exp(t.computeBurstSigma()*random.NormFloat64()))
	return int(min(max(frames, 1), maxBurstFrames))
}

// pressPlanner draws the presses of one group.
type pressPlanner struct {
	plan *Plan
	// timing and requesters are separate so that membership changes leave the press times alone.
	timing, requesters *rand.Rand
	members            []Membership
	// busyUntil holds, for each member, the latest time at which its last press can still be open.
	busyUntil []time.Duration
}

func (p *Plan) planPresses() {
	timing := p.newRandom(pressStream)
	requesters := rand.New(rand.NewPCG(timing.Uint64(), timing.Uint64()))
	for _, group := range p.Groups {
		if group.RequestsPerSecond > 0 {
			planner := pressPlanner{p, timing, requesters, group.Members, make([]time.Duration, len(group.Members))}
			planner.planPoissonProcess(group)
		}
	}
	slices.SortStableFunc(p.Presses, func(a, b Press) int { return cmp.Compare(a.At, b.At) })
	orders := p.newRandom(orderStream)
	for index, press := range p.Presses {
		p.Presses[index].IsOrder = orders.Float64() < p.Groups[press.Group].OrderFraction
	}
}

func (p *pressPlanner) planPoissonProcess(group Group) {
	workload := p.plan.Workload
	for at := Seconds(max(group.CreateAt, 0).Seconds()); ; {
		if interval := Seconds(p.timing.ExpFloat64() / group.RequestsPerSecond); group.IsIncident || group.IsBroadcast {
			at += interval
		} else {
			at = workload.Talk.addInterval(at, interval)
		}
		if at >= workload.Duration {
			return
		}
		p.addPress(at.Duration())
		if p.timing.Float64() < workload.Talk.SimultaneousFraction {
			p.addPress(at.Duration() + time.Duration(p.timing.Int64N(int64(simultaneousWindow))))
		}
	}
}

func (p *pressPlanner) addPress(at time.Duration) {
	talk := p.plan.Workload.Talk
	press := Press{
		At: at, FrameCount: talk.drawFrameCount(p.timing), IsEmergency: p.timing.Float64() < talk.EmergencyFraction,
	}
	memberIndex := p.selectRequester(at)
	if memberIndex < 0 || at >= p.plan.Workload.Duration.Duration() {
		return
	}
	press.Handset, press.Group = p.members[memberIndex].Handset, p.members[memberIndex].Group
	p.busyUntil[memberIndex] = at + max(talk.CancelAfter.Duration(), time.Second) +
		time.Duration(press.FrameCount)*frameDuration
	p.plan.Presses = append(p.plan.Presses, press)
}

// selectRequester returns a random member that has joined and not departed, or -1. A handset has
// one open press per group, so it prefers a member whose last press must have ended.
func (p *pressPlanner) selectRequester(at time.Duration) int {
	joinedCount := sort.Search(len(p.members), func(index int) bool { return p.members[index].JoinAt >= at })
	selected := -1
	for draw := 0; draw < maxRequesterDraws && joinedCount > 0; draw++ {
		candidate := p.requesters.IntN(joinedCount)
		if p.plan.Handsets[p.members[candidate].Handset].DepartAt <= at {
			continue
		}
		if p.busyUntil[candidate] <= at {
			return candidate
		}
		if selected < 0 || p.busyUntil[candidate] < p.busyUntil[selected] {
			selected = candidate
		}
	}
	return selected
}
