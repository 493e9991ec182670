package scenario

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/recording/receipt"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

var heardSeedCount = flag.Int("heard-seeds", 8, "random sequences of TestHeardAgreesWithAModelOfTheListener")

// listenerCondition is what decides whether a listener plays a burst.
type listenerCondition struct{ isRunning, isJoined, hasCoverage, isMember bool }

// modelBurst is what the test has observed of one burst.
type modelBurst struct {
	press *sim.Press
	// conditions has the listener's from modelMargin before the burst until modelMargin after it.
	conditions map[listenerCondition]bool
	// playedCounts has the played frames by run.
	playedCounts map[int]int
	// contactDuration is the listener's time with coverage since the end of the burst.
	sinceEnd, contactDuration time.Duration
	// isCountLost says that a run ended before it could know its count, which it may have had to state.
	isCountLost bool
}

const (
	modelStep   = 100 * time.Millisecond
	modelMargin = 4 * time.Second
	// modelReportDuration covers the reconnection, the query of a burst and the save of its receipt.
	modelReportDuration = 25 * time.Second
)

// listenerModel changes the condition of one listener at random while another member talks.
type listenerModel struct {
	*recordingFixture
	random           *rand.Rand
	listener         *sim.Handset
	condition        listenerCondition
	recentConditions []listenerCondition
	outage, deadZone *sim.Fault
	runIndex         int
	// lastPlayedToken is that of the present run.
	lastPlayedToken uint64
	bursts          []*modelBurst
}

func (m *listenerModel) recordFrame(frame handset.Frame) {
	index := slices.IndexFunc(m.bursts, func(burst *modelBurst) bool { return burst.press.Token == frame.Token })
	m.bursts[index].playedCounts[m.runIndex]++
	m.lastPlayedToken = frame.Token
}

// advance runs for duration, and starts a burst about every 6 s.
func (m *listenerModel) advance(duration time.Duration) {
	for range duration / modelStep {
		m.recentConditions = append(m.recentConditions, m.condition)
		m.recentConditions = m.recentConditions[max(len(m.recentConditions)-int(modelMargin/modelStep), 0):]
		if (len(m.bursts) == 0 || m.bursts[len(m.bursts)-1].sinceEnd > 0) && m.random.IntN(40) == 0 {
			config := sim.PressConfig{Duration: time.Duration(300+m.random.IntN(3000)) * time.Millisecond}
			burst := &modelBurst{conditions: map[listenerCondition]bool{}, playedCounts: map[int]int{}}
			burst.press, m.bursts = m.members[0].PressButton(m.group, config), append(m.bursts, burst)
			for _, condition := range m.recentConditions {
				burst.conditions[condition] = true
			}
		}
		m.RunFor(modelStep)
		for _, burst := range m.bursts {
			if burst.sinceEnd < modelMargin {
				burst.conditions[m.condition] = true
			}
			if burst.press.IsEnded() {
				burst.sinceEnd += modelStep
			}
			if burst.press.IsEnded() && m.condition.isRunning && m.condition.hasCoverage {
				burst.contactDuration += modelStep
			}
		}
	}
}

func (m *listenerModel) stopListener(action workload.Action) {
	m.outage, m.condition.isRunning = m.InjectHandsetFault(action, m.listener), false
	if action == workload.ActionDrain {
		m.advance(2 * time.Second)
	}
	for _, burst := range m.bursts {
		// A closing run knows what it has played, but not always which bursts it has missed between those.
		isUncounted := action == workload.ActionKill || burst.playedCounts[m.runIndex] == 0
		isInJoin := burst.press.Token <= m.lastPlayedToken ||
			action == workload.ActionKill && burst.conditions[listenerCondition{true, true, true, true}]
		burst.isCountLost = burst.isCountLost || isUncounted && isInJoin && burst.contactDuration < modelReportDuration
	}
}

func (m *listenerModel) startListener() {
	m.runIndex++
	m.outage.End()
	if token := m.lastPlayedToken; token != 0 && m.random.IntN(2) == 0 {
		m.listener.Call(func() { m.listener.Core.Recordings().ReportMissedAfter(m.group.Name, token) })
	}
	m.condition.isRunning, m.condition.isJoined, m.lastPlayedToken = true, true, 0
}

func (m *listenerModel) changeCondition() {
	c, choice := &m.condition, m.random.IntN(10)
	switch {
	case !c.hasCoverage && choice < 5:
		m.deadZone.End()
		c.hasCoverage = true
	case !c.isRunning:
		m.startListener()
	case !c.isMember && choice < 7:
		m.addToGroup(m.listener)
		c.isMember = true
	case choice < 2:
		m.deadZone, c.hasCoverage = m.InjectHandsetFault(sim.ActionDisconnect, m.listener), false
	case choice == 2 && c.isMember:
		m.removeFromGroup(m.listener)
		c.isMember = false
	case choice == 5:
		m.stopListener(workload.ActionKill)
	case choice == 6:
		m.stopListener(workload.ActionDrain)
	case c.isJoined:
		m.listener.Call(func() { m.listener.Core.Leave(m.group.Name) })
		c.isJoined = false
	default:
		m.listener.Call(func() { require.NoError(m.t, m.listener.Core.Join(m.group.Name)) })
		c.isJoined = true
	}
}

// listPossibleOutcomes returns the true answers about a burst of which the listener played nothing.
func (b *modelBurst) listPossibleOutcomes() (outcomes []receipt.Outcome) {
	for condition := range b.conditions {
		switch {
		case !condition.isMember: // It learns of a new membership late.
			outcomes = append(outcomes, receipt.OutcomeNotMember, receipt.OutcomeOffline)
		case !condition.isJoined:
			outcomes = append(outcomes, receipt.OutcomeOtherGroup)
		case condition.isRunning && condition.hasCoverage: // Its subscription had yet to resume.
			outcomes = append(outcomes, receipt.OutcomeOffline, receipt.OutcomeOtherGroup, receipt.OutcomeFramesLost)
		}
		if !condition.isRunning || !condition.hasCoverage {
			outcomes = append(outcomes, receipt.OutcomeOffline)
		}
	}
	return outcomes
}

func (m *listenerModel) checkBurst(burst *modelBurst) {
	delivery, playedCount := m.fetchDelivery(burst.press.Token, m.listener.Name()), 0
	for _, count := range burst.playedCounts {
		playedCount += count
	}
	context := fmt.Sprintf("token %d, %+v: %s", burst.press.Token, *burst, delivery.Explanation)
	switch {
	case delivery.Outcome == receipt.OutcomeUnknown:
		assert.LessOrEqual(m.t, delivery.PlayedFrameCount, playedCount, context)
		assert.True(m.t, burst.isCountLost || len(burst.playedCounts) > 1, "the answer can be known: %s", context)
	case playedCount == 0:
		assert.Contains(m.t, burst.listPossibleOutcomes(), delivery.Outcome, context)
		fallthrough
	default:
		assert.Equal(m.t, playedCount, delivery.PlayedFrameCount, context)
		assert.Equal(m.t, playedCount == burst.press.FrameCount, delivery.Outcome == receipt.OutcomeLive, context)
	}
}

func TestHeardAgreesWithAModelOfTheListener(t *testing.T) {
	seeds := map[uint64]bool{131: true, 369: true} // These join and leave several times after a new membership.
	seeds[17], seeds[906] = true, true             // These join as a burst from before the membership ends.
	for seed := range uint64(*heardSeedCount) {
		seeds[seed] = true
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f := startRecordedGroup(t, sim.Config{ServerCount: 3, Acceleration: sim.Acceleration{StubsCryptography: true}})
			m := &listenerModel{
				recordingFixture: f, random: rand.New(rand.NewPCG(seed, 0)), listener: f.members[1],
				condition: listenerCondition{true, true, true, true},
			}
			m.listener.OnFrame = m.recordFrame
			for range 30 {
				m.advance(time.Duration(1+m.random.IntN(1+m.random.IntN(200))) * modelStep)
				m.changeCondition()
			}
			for !m.condition.isRunning || !m.condition.hasCoverage {
				m.advance(time.Second)
				m.changeCondition()
			}
			m.advance(modelReportDuration)
			m.RunFor(time.Minute)
			for _, burst := range m.bursts {
				m.checkBurst(burst)
			}
		})
	}
}
