package client

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/media/subscription"
)

// scanFixture is a scanner with a subscriber that only records the joined groups.
type scanFixture struct {
	*scanner
	joined  map[string]bool
	profile Profile
	now     time.Time
	// The remaining fields are the results of the subscriber's methods, and the read-backs.
	reportedFallback Fallback
	activeCalls      []Call
	ownAlarms        []Alarm
	answers          []OrderAnswer
}

func newScanFixture(t *testing.T, selection Selection) *scanFixture {
	f := &scanFixture{scanner: newScanner(func(Event) {}, func(Frame) {}), joined: map[string]bool{}}
	f.subscriber, f.getTime = f, func() time.Time { return f.now }
	f.resumeCall, f.watchGroups = func(string) {}, func([]string) {}
	f.talk = talkTracker{
		tracksUser: true, resetTimer: func(time.Duration) {},
		answerOrder: func(answer OrderAnswer) { f.answers = append(f.answers, answer) },
	}
	require.NoError(t, f.setSelection(selection))
	return f
}

func (f *scanFixture) Fallback() Fallback { return f.reportedFallback }

func (f *scanFixture) ListActiveCalls() []Call { return f.activeCalls }

func (f *scanFixture) OwnAlarms() []Alarm { return f.ownAlarms }

func (f *scanFixture) Join(group string) error {
	if !f.joined[group] && len(f.joined) == subscription.MaxGroupsPerHandset {
		return ErrTooManyGroups
	}
	f.joined[group] = true
	return nil
}

func (f *scanFixture) Leave(group string) { delete(f.joined, group) }

func (f *scanFixture) Profile() Profile { return f.profile }

func (f *scanFixture) listJoinedGroups() []string { return slices.Sorted(maps.Keys(f.joined)) }

func (f *scanFixture) setIncidents(names ...string) {
	f.profile.Incidents = nil
	for _, name := range names {
		f.profile.Incidents = append(f.profile.Incidents, Membership{Name: name})
	}
	f.handleEvent(Event{Type: EventProfileChanged})
}

func (f *scanFixture) startBurst(group string, priority Priority) {
	f.handleEvent(Event{Type: EventBurstStarted, Group: group, Token: 1, Priority: priority})
}

// listAudibleBursts returns the groups that have a burst in progress whose frames are delivered.
func (f *scanFixture) listAudibleBursts() []string {
	return slices.DeleteFunc(f.listJoinedGroups(), func(name string) bool {
		return f.groups[name].burst == nil || !f.isAudible(name)
	})
}

func TestScanDeliversTheHighestPriorityBurst(t *testing.T) {
	f := newScanFixture(t, Selection{Selected: "selected", Scanned: []string{"first", "second", "third"}})
	for _, group := range []string{"second", "first", "selected"} {
		f.startBurst(group, PriorityNormal)
		require.Equal(t, []string{group}, f.listAudibleBursts())
	}
	f.startBurst("third", PriorityEmergency)
	for _, group := range []string{"third", "selected", "first", "second"} {
		require.Equal(t, []string{group}, f.listAudibleBursts())
		f.handleEvent(Event{Type: EventBurstEnded, Group: group, Token: 1})
	}
}

func TestBurstWhoseEndIsLostMutesOtherGroupsOnlyBriefly(t *testing.T) {
	for _, priority := range []Priority{PriorityNormal, PriorityEmergency} {
		f := newScanFixture(t, Selection{Selected: "a", Scanned: []string{"b"}})
		f.startBurst("a", priority)
		f.startBurst("b", PriorityNormal)
		for range 5 {
			f.handleFrame(Frame{Group: "a", Token: 1})
			f.now = f.now.Add(400 * time.Millisecond)
			require.False(t, f.isAudible("b"))
		}
		f.now = f.now.Add(200 * time.Millisecond)
		require.True(t, f.isAudible("b"))
		f.handleFrame(Frame{Group: "a", Token: 1})
		require.Equal(t, []string{"a"}, f.listAudibleBursts())
	}
}

func TestEmergencyStillMutesOtherGroupsAfterAnOutageOfTheListener(t *testing.T) {
	f := newScanFixture(t, Selection{Selected: "a", Scanned: []string{"b"}})
	f.startBurst("a", PriorityNormal)
	f.startBurst("b", PriorityEmergency)
	f.now = f.now.Add(700 * time.Millisecond)
	for elapsed := time.Duration(0); elapsed < time.Second; elapsed += 20 * time.Millisecond {
		f.handleFrame(Frame{Group: "a", Token: 1})
		require.Equal(t, elapsed >= scanHangTime, f.isAudible("a"), "%v after the outage", elapsed)
		f.now = f.now.Add(20 * time.Millisecond)
	}
}

func TestMixesAudioDisablesScan(t *testing.T) {
	f := newScanFixture(t, Selection{Selected: "a", Scanned: []string{"b"}, MixesAudio: true})
	f.startBurst("a", PriorityEmergency)
	f.startBurst("b", PriorityNormal)
	require.Equal(t, []string{"a", "b"}, f.listAudibleBursts())
}

func TestExplicitJoinIsIndependentOfSelection(t *testing.T) {
	f := newScanFixture(t, Selection{Selected: "a", Scanned: []string{"b"}})
	require.NoError(t, f.joinGroup("b", true))
	f.startBurst("a", PriorityNormal)
	f.startBurst("b", PriorityNormal)
	require.Equal(t, []string{"a", "b"}, f.listAudibleBursts())
	require.NoError(t, f.setSelection(Selection{}))
	require.Equal(t, []string{"b"}, f.listJoinedGroups())
}

func TestClosingIncidentsInAnyOrderRestoresSelection(t *testing.T) {
	for _, remaining := range []string{"fire", "flood"} {
		f := newScanFixture(t, Selection{Selected: "north"})
		f.setIncidents("fire", "flood")
		require.Equal(t, "flood", f.selection.Selected)
		require.Equal(t, []string{"fire", "flood", "north"}, f.listJoinedGroups())
		f.setIncidents(remaining)
		require.Equal(t, remaining, f.selection.Selected)
		f.setIncidents()
		require.Equal(t, "north", f.selection.Selected)
		require.Equal(t, []string{"north"}, f.listJoinedGroups())
	}
}

func TestManualSelectionSurvivesRestartAndIncidentClosure(t *testing.T) {
	f := newScanFixture(t, Selection{Selected: "south", Incidents: []Incident{{Group: "fire", Previous: "north"}}})
	f.setIncidents("fire")
	require.Equal(t, "south", f.selection.Selected)
	require.Equal(t, []string{"fire", "north", "south"}, f.listJoinedGroups())
	f.setIncidents()
	require.Equal(t, []string{"south"}, f.listJoinedGroups())
}

func TestIgnoresIncidents(t *testing.T) {
	f := newScanFixture(t, Selection{Selected: "north", IgnoresIncidents: true})
	f.setIncidents("fire")
	require.Equal(t, []string{"north"}, f.listJoinedGroups())
}

func TestWorkingGroupStaysScannedDuringIncident(t *testing.T) {
	f := newScanFixture(t, Selection{Selected: "north"})
	f.startBurst("north", PriorityNormal)
	f.setIncidents("fire")
	require.Equal(t, []string{"north"}, f.listAudibleBursts())
	f.startBurst("fire", PriorityNormal)
	require.Equal(t, []string{"fire"}, f.listAudibleBursts())
	f.startBurst("north", PriorityEmergency)
	require.Equal(t, []string{"north"}, f.listAudibleBursts())
}

func TestIncidentDoesNotChangeSelectedGroupOfDispatcher(t *testing.T) {
	f := newScanFixture(t, Selection{Selected: "north"})
	f.profile.Role = "dispatcher"
	f.setIncidents("fire")
	require.Equal(t, "north", f.selection.Selected)
	require.Equal(t, []string{"fire", "north"}, f.listJoinedGroups())
}

func TestChangeOfSelectionDoesNotEndAnOpenPress(t *testing.T) {
	f := newScanFixture(t, Selection{Selected: "north"})
	f.setPressOpen("north", true)
	require.NoError(t, f.setSelection(Selection{Selected: "fire"}))
	require.Equal(t, []string{"fire", "north"}, f.listJoinedGroups())
	f.setPressOpen("north", false)
	require.Equal(t, []string{"fire"}, f.listJoinedGroups())
}

func TestOversizedScanListIsRejected(t *testing.T) {
	f := newScanFixture(t, Selection{Selected: "north"})
	require.ErrorIs(t, f.setSelection(Selection{Scanned: make([]string, MaxScannedGroups+1)}), ErrInvalidConfig)
	require.Equal(t, []string{"north"}, f.listJoinedGroups())
}

func (f *scanFixture) ReportUnheard(string, uint64, Reason) {}

func TestNewIncidentWithTheNameOfAStoredOneIsSelected(t *testing.T) {
	setOpeningTime := func(f *scanFixture, openedAtSeconds int64) {
		f.profile.Incidents = []Membership{{Name: "fire", OpenedAt: time.Unix(openedAtSeconds, 0)}}
		f.handleEvent(Event{Type: EventProfileChanged})
	}
	// An earlier release stored no opening time.
	f := newScanFixture(t, Selection{Selected: "south", Incidents: []Incident{{Group: "fire", Previous: "north"}}})
	setOpeningTime(f, 100)
	require.Equal(t, "south", f.selection.Selected)
	encoded, err := json.Marshal(f.selection)
	require.NoError(t, err)
	var stored Selection
	require.NoError(t, json.Unmarshal(encoded, &stored))

	f = newScanFixture(t, stored)
	for _, openedAtSeconds := range []int64{100, 50, 100} { // A server can return an outdated profile.
		setOpeningTime(f, openedAtSeconds)
		require.Equal(t, "south", f.selection.Selected)
	}
	setOpeningTime(f, 200)
	require.Equal(t, "fire", f.selection.Selected)
	require.Equal(t, []string{"fire", "south"}, f.listJoinedGroups())
	f.setIncidents()
	require.Equal(t, "south", f.selection.Selected)
}

func TestCallsDisplaceScannedGroupsAndEachRefusalIsReportedOnce(t *testing.T) {
	var selection Selection
	for index := range MaxScannedGroups {
		selection.Scanned = append(selection.Scanned, fmt.Sprint("crew-", index))
	}
	for index := range 64 {
		selection.Assigned.ScanGroups = append(selection.Assigned.ScanGroups, fmt.Sprint("assigned-", index))
	}
	f, refusalCounts := newScanFixture(t, Selection{}), map[string]int{}
	f.onEvent = func(event Event) {
		if event.Type == EventJoinRefused {
			refusalCounts[event.Group]++
		}
	}
	require.ErrorIs(t, f.setSelection(selection), ErrTooManyGroups)
	for index := range 300 {
		f.activeCalls = append(slices.Clone(f.activeCalls), Call{Group: fmt.Sprint("_call-", index)})
		f.handleEvent(Event{Type: EventCallsChanged})
	}
	for index, call := range f.activeCalls {
		require.Equal(t, index < maxPreferredCalls, f.joined[call.Group], call.Group)
	}
	for _, group := range f.priorityOrder {
		require.NotEqual(t, f.joined[group], refusalCounts[group] > 0, group)
		require.LessOrEqual(t, refusalCounts[group], 1, group)
	}
}
