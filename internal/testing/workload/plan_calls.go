package workload

import "time"

// PrivateCalls describes the calls between random handsets. Pages, and relays that depart, take no part.
type PrivateCalls struct {
	CallsPerSecond float64 `json:"calls_per_s"`
	// AnswerFraction is the share of the calls whose callee answers with one burst.
	AnswerFraction float64 `json:"answer_fraction"`
}

// Call is the start of a private call, and the caller's press as soon as that is answered.
type Call struct {
	At             time.Duration
	Caller, Callee int
	// AnswerFrameCount is zero if the callee does not answer.
	FrameCount, AnswerFrameCount int
}

func (p *Plan) planCalls() {
	settings, random := p.Workload.PrivateCalls, p.newRandom(callStream)
	var candidates []int
	for index, handset := range p.Handsets[:p.Workload.Handsets] {
		if !handset.IsPage && handset.DepartAt == Never && len(handset.Memberships) > 0 && handset.Memberships[0].JoinAt == BeforeStart {
			candidates = append(candidates, index)
		}
	}
	if settings.CallsPerSecond == 0 || len(candidates) < 2 {
		return
	}
	drawInterval := func() Seconds { return Seconds(random.ExpFloat64() / settings.CallsPerSecond) }
	for at := drawInterval(); at < p.Workload.Duration; at += drawInterval() {
		callerIndex := random.IntN(len(candidates))
		calleeIndex := (callerIndex + 1 + random.IntN(len(candidates)-1)) % len(candidates)
		call := Call{
			At: at.Duration(), Caller: candidates[callerIndex], Callee: candidates[calleeIndex],
			FrameCount: p.Workload.Talk.drawFrameCount(random),
		}
		if random.Float64() < settings.AnswerFraction {
			call.AnswerFrameCount = p.Workload.Talk.drawFrameCount(random)
		}
		p.Calls = append(p.Calls, call)
	}
}
