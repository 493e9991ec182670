package radio

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/gatewaytest"
)

// audienceRun has one user, who speaks a numbered message after or during each change.
type audienceRun struct {
	*fixture
	user    user
	console *dispatcher
	random  *rand.Rand
	// audiences has the group of which the user had been told, by message.
	audiences []string
	// recorded has the user's speech in each group that it has been told of or is a member of.
	recorded      map[string][][]int16
	incident      string
	incidentCount int
}

func (r *audienceRun) pickGroup() string { return []string{"north", "south"}[r.random.IntN(2)] }

// speak waits until the message is stored for its audience or reported. A fault ends with afterwards, unless that is nil.
func (r *audienceRun) speak(interrupt, afterwards func()) {
	message, lossCount := len(r.audiences), r.user.countLosses()
	group := r.user.speak(message, false, interrupt)
	r.Logf("message %d is for %s", message, group)
	if r.audiences = append(r.audiences, group); afterwards != nil {
		afterwards()
	}
	gatewaytest.WaitUntil(r, fmt.Sprintf("message %d is stored in %s, or reported", message, group), func() bool {
		r.recorded[group] = r.console.fetchSpeech(group)
		return countMessageFrames(r.recorded[group], message) >= minMessageFrameCount || r.user.countLosses() > lossCount
	})
}

// giveOrder avoids the user's own group, whose floor it may hold.
func (r *audienceRun) giveOrder() {
	group := r.pickGroup()
	if group == r.user.getTalkGroup() {
		group = map[string]string{"north": "south", "south": "north"}[group]
	}
	r.console.sendBurst(group, true, 25)
}

func (r *audienceRun) openIncident() {
	r.closeIncident()
	r.incidentCount++
	r.incident = fmt.Sprint("storm-", r.incidentCount)
	spec := directory.IncidentSpec{Name: r.incident, Groups: []string{"north"}}
	_, err := r.cluster.Servers()[0].Admin.OpenIncident(r.Context(), spec, time.Second)
	require.NoError(r, err)
	r.recorded[r.incident] = nil
}

func (r *audienceRun) closeIncident() {
	if r.incident != "" {
		r.recorded[r.incident] = r.console.fetchSpeech(r.incident)
		require.NoError(r, r.cluster.Servers()[0].Admin.CloseIncident(r.Context(), r.incident))
		r.incident = ""
	}
}

func (r *audienceRun) selectGroup() {
	group := r.pickGroup()
	r.user.selectGroup(group)
	r.waitForTalkGroup(r.user, func(told string) bool { return told == group || told == r.incident })
}

func (r *audienceRun) listSteps() map[string]func() {
	return map[string]func(){
		"select":                 func() { r.selectGroup(); r.speak(nil, nil) },
		"call":                   func() { r.console.callUser(r.user); r.speak(nil, nil) },
		"order":                  func() { r.giveOrder(); r.speak(nil, nil) },
		"order during speech":    func() { r.speak(r.giveOrder, nil) },
		"order during a call":    func() { r.console.callUser(r.user); r.speak(r.giveOrder, nil); r.speak(nil, nil) },
		"incident during speech": func() { r.closeIncident(); r.selectGroup(); r.speak(r.openIncident, nil); r.speak(nil, nil) },
		"end of the incident":    func() { r.closeIncident(); r.speak(nil, nil) },
		"restart":                func() { r.user.stop(); r.user.start(); r.selectGroup(); r.speak(nil, nil) },
		"dead zone": func() {
			r.setServersPaused(0, true)
			r.speak(nil, func() { r.setServersPaused(0, false) })
		},
		"fallback": func() {
			r.selectGroup()
			r.setServersPaused(1, true)
			r.waitForTalkGroup(r.user, isFallbackGroup)
			r.speak(nil, func() { r.setServersPaused(1, false) })
			r.waitForTalkGroup(r.user, func(group string) bool { return !isFallbackGroup(group) })
		},
	}
}

func TestSpeechReachesOnlyTheAudienceThatItsUserWasGiven(t *testing.T) {
	t.Parallel()
	for kind, createUser := range userKinds {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(kind, " seed ", seed), func(t *testing.T) {
				f := startFixture(t)
				r := &audienceRun{
					fixture: f, user: createUser(f), console: f.startDispatcher(), random: rand.New(rand.NewPCG(seed, 0)),
					recorded: map[string][][]int16{"north": nil, "south": nil, "control": nil},
				}
				r.user.start()
				r.selectGroup()
				steps := r.listSteps()
				names := slices.Sorted(maps.Keys(steps))
				for _, index := range r.random.Perm(len(names)) {
					t.Log(names[index])
					steps[names[index]]()
				}
				storedCount := 0
				for group, frames := range r.recorded {
					if latest := r.console.fetchSpeech(group); len(latest) > len(frames) {
						frames = latest
					}
					for message, audience := range r.audiences {
						count := countMessageFrames(frames, message)
						if group != audience {
							require.Zero(t, count, "message %d for %s has reached %s", message, audience, group)
						} else if count >= minMessageFrameCount {
							storedCount++
						}
						require.LessOrEqual(t, count, messageFrameCount+2, "message %d is stored twice in %s", message, group)
					}
				}
				require.Greater(t, storedCount, len(r.audiences)/2)
			})
		}
	}
}
