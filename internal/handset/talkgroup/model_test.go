package talkgroup

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const fallbackGroup = "_fallback-a"

var userInputs = []string{"select", "startCall", "endCall", "startEmergency", "continueEmergency"}

func isEmergencyPress(next step) bool {
	return next.Input == "startEmergency" || next.Input == "continueEmergency"
}

// model has deadlines in milliseconds, and evaluates them when it is asked.
type model struct {
	told, selected, call, emergency string
	order                           Burst
	heardCall                       Burst
	heardCallAt                     int64
	callEnd, orderEnd, emergencyEnd int64
	fallback                        step
	isTransmitting                  bool
}

const noDeadline = int64(1) << 60

func (m *model) listTargets(now int64) (own, target string) {
	switch {
	case now < m.callEnd:
		return m.call, m.call
	case now < m.emergencyEnd:
		own = m.emergency
	case now < m.orderEnd:
		own = m.order.Group
	default:
		own = m.selected
	}
	if m.fallback.Group != "" && (own == "" || slices.Contains(m.fallback.UnavailableGroups, own)) {
		return own, m.fallback.Group
	}
	return own, own
}

// expire postpones the deadlines of a transmission's group to its next step.
func (m *model) expire(now int64) {
	for deadline, group := range map[*int64]string{&m.callEnd: m.call, &m.orderEnd: m.order.Group, &m.emergencyEnd: m.emergency} {
		if *deadline != 0 && *deadline <= now {
			if *deadline = 0; m.isTransmitting && group == m.told {
				*deadline = now + 1
			}
		}
	}
}

func (m *model) applyStep(next step) (result outcome) {
	now, burst := next.AtMillis, Burst{next.Group, next.Token, next.IsReplay}
	m.expire(now)
	isUserAction := slices.Contains(userInputs, next.Input)
	switch next.Input {
	case "select", "startEmergency":
		m.selected, m.callEnd, m.orderEnd, m.emergencyEnd = next.Group, 0, 0, 0
		if next.Input == "startEmergency" {
			m.emergency, m.emergencyEnd = next.Group, noDeadline
		}
	case "continueEmergency":
		m.emergency, m.emergencyEnd, m.callEnd, m.orderEnd = next.Group, noDeadline, 0, 0
	case "startCall":
		m.call, m.callEnd = next.Group, now+CallStartTimeout.Milliseconds()
	case "endCall":
		isUserAction, m.callEnd = m.callEnd != 0, 0
	case "acknowledgeEmergency":
		if m.emergencyEnd == noDeadline {
			m.emergencyEnd = now + EmergencyTimeout.Milliseconds()
		}
	case "withdrawEmergency":
		m.emergencyEnd = 0
	case "setSelected":
		m.selected = next.Group
	case "setFallback":
		m.fallback = next
	case "hearCall":
		hasOpenEmergency := m.emergency != "" && m.emergencyEnd == noDeadline
		isNewBurst := burst != m.heardCall || now-m.heardCallAt >= CallAnswerTimeout.Milliseconds() && !hasOpenEmergency
		if m.heardCall, m.heardCallAt = burst, now; isNewBurst || m.callEnd != 0 && m.call == next.Group {
			m.call, m.callEnd = next.Group, now+CallAnswerTimeout.Milliseconds()
		}
	case "hearOrder":
		if burst != m.order || m.orderEnd != 0 {
			m.order, m.orderEnd = burst, now+ReadBackTimeout.Milliseconds()
		}
	case "beginTransmission":
		if m.isTransmitting = true; m.orderEnd != 0 && m.order.Group == m.told && !next.IsEmergency {
			result.ReadBackToken = m.order.Token
		}
	case "endTransmission":
		if m.isTransmitting && m.callEnd != 0 && m.call == m.told {
			m.callEnd = now + CallAnswerTimeout.Milliseconds()
		}
		m.isTransmitting = false
	case "completeReadBack":
		if next.Group == m.order.Group && next.Token == m.order.Token {
			m.orderEnd = 0
		}
	}
	if m.emergencyEnd != noDeadline && m.emergency != m.selected {
		m.emergencyEnd = 0
	}
	own, target := m.listTargets(now)
	switch {
	case isEmergencyPress(next), next.Input == "confirmMove" && next.Group == target && !m.isTransmitting:
		m.told = target
	case isUserAction && m.told != target:
		m.told = own
	}
	if result.Group = m.told; target != m.told && !m.isTransmitting {
		result.PendingGroup = target
	}
	return result
}

func generateStep(random *rand.Rand, previous step, pendingGroup string) step {
	inputs := append([]string{
		"expire", "acknowledgeEmergency", "withdrawEmergency", "setSelected", "setFallback", "hearCall", "hearOrder",
		"hearOrder", "beginTransmission", "endTransmission", "endTransmission", "completeReadBack", "confirmMove",
		"confirmMove", "confirmMove",
	}, userInputs...)
	delays := []time.Duration{20 * time.Millisecond, time.Second, 4 * time.Second, 9 * time.Second, 70 * time.Second}
	groups := []string{"north", "south", "control"}
	next := step{
		AtMillis: previous.AtMillis + delays[random.IntN(1+random.IntN(len(delays)))].Milliseconds(),
		Input:    inputs[random.IntN(len(inputs))], Group: groups[random.IntN(len(groups))],
		Token: 1 + random.Uint64N(2), IsReplay: random.IntN(4) == 0, IsEmergency: random.IntN(4) == 0,
	}
	switch {
	case strings.HasSuffix(next.Input, "Call"):
		next.Group = []string{"_call-dana", "_call-eve"}[random.IntN(2)]
	case next.Input == "confirmMove" && random.IntN(4) > 0:
		next.Group = pendingGroup
	case next.Input == "setFallback":
		next.Group, next.UnavailableGroups = []string{"", fallbackGroup}[random.IntN(2)], groups[:random.IntN(4)]
	}
	return next
}

func TestRandomSequencesMatchTheModel(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var s State
		var m model
		var next step
		var previous outcome
		for index := range 200 {
			next = generateStep(random, next, previous.PendingGroup)
			wasTransmitting := m.isTransmitting
			actual := applyStep(&s, next)
			require.Equal(t, m.applyStep(next), actual, "seed %d, step %d: %+v", seed, index, next)
			if actual.Group != previous.Group {
				isAnnounced := next.Input == "confirmMove" && next.Group == actual.Group && !wasTransmitting
				require.True(t, isAnnounced || slices.Contains(userInputs, next.Input), "seed %d, step %d", seed, index)
				require.True(t, actual.Group != fallbackGroup || isAnnounced || isEmergencyPress(next),
					"seed %d, step %d", seed, index)
			}
			previous = actual
		}
	}
}
