package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
)

func (f *scanFixture) hearOrder(group string, token uint64) {
	f.handleEvent(Event{Type: EventBurstStarted, Group: group, Token: token, Priority: PriorityHigh, IsOrder: true})
	f.handleFrame(Frame{Group: group, Token: token})
}

func (f *scanFixture) hearCall(peer string, token uint64) (group string) {
	group = "_call-" + peer
	if !f.isCall(group) {
		f.activeCalls = append(f.activeCalls, Call{group, peer})
		f.handleEvent(Event{Type: EventCallsChanged})
	}
	f.handleFrame(Frame{Group: group, Token: token})
	return group
}

// openPress presses in the talk group, and returns the function that ends the hold.
func (f *scanFixture) openPress(priority Priority) (endHold func(token uint64, frameCount int)) {
	group, request := f.selection.GetTalkGroup(), f.talk.lastEndedRequest+1
	f.setPressOpen(group, true)
	f.beginPress(group, request, priority)
	return func(token uint64, frameCount int) {
		f.handleEvent(Event{Type: EventFloorEnded, Group: group, Request: request, Token: token, FrameCount: frameCount})
		f.setPressOpen(group, false)
	}
}

func (f *scanFixture) advanceTime(duration time.Duration) {
	f.now = f.now.Add(duration)
	f.refreshSelection()
}

func startReadBackFixture(t *testing.T) (*scanFixture, *[]OrderAnswer) {
	f := newScanFixture(t, Selection{Selected: "north", Scanned: []string{"south", "weather", "mayday"}})
	f.setAssignment(nil, assignedGroups...)
	return f, &f.answers
}

func TestOrderRanksBetweenABroadcastAndTheSelectedGroup(t *testing.T) {
	f, _ := startReadBackFixture(t)
	f.startBurst("north", PriorityHigh)
	f.hearOrder("south", 1)
	require.Equal(t, []string{"south"}, f.listAudibleBursts())
	f.startBurst("all-call", PriorityNormal)
	require.Equal(t, []string{"all-call"}, f.listAudibleBursts())
}

func TestOnlyTheFirstLaterBurstInTheOrdersGroupIsItsReadBack(t *testing.T) {
	f, answers := startReadBackFixture(t)
	f.hearOrder("south", 5)
	f.setIncidents("storm")
	f.handleEvent(Event{Type: EventFloorEnded, Group: "storm", Token: 6, FrameCount: 9})
	for _, hold := range []Event{{Token: 6}, {Token: 7, FrameCount: 9}} {
		require.Equal(t, "south", f.selection.GetTalkGroup())
		f.openPress(PriorityNormal)(hold.Token, hold.FrameCount)
	}
	f.handleEvent(Event{Type: EventFloorEnded, Group: "south", Token: 8, FrameCount: 9})
	require.Equal(t, []OrderAnswer{{Group: "south", Token: 5, ReadBackToken: 7}}, *answers)
	require.Equal(t, "storm", f.selection.GetTalkGroup())
}

func TestOnlyOneHoldWithAHigherTokenReadsAnOrderBack(t *testing.T) {
	for answerCount, tokens := range [][]uint64{{4}, {7, 8}} {
		f, answers := startReadBackFixture(t)
		f.hearOrder("north", 5)
		for _, token := range tokens {
			f.openPress(PriorityNormal)(token, 9)
		}
		require.Len(t, *answers, answerCount, "tokens %v", tokens)
	}
}

func TestEmergencyPressKeepsTalkInItsGroupUntilTheAcknowledgement(t *testing.T) {
	f, _ := startReadBackFixture(t)
	f.hearOrder("south", 5)
	f.ownAlarms = []Alarm{{Group: "south", State: AlarmStored}}
	endHold := f.openPress(PriorityEmergency)
	require.Equal(t, "south", f.selection.GetTalkGroup())
	endHold(6, 9)
	f.setIncidents("storm")
	require.Equal(t, "south", f.selection.GetTalkGroup())
	f.ownAlarms[0].State = AlarmAcknowledged
	f.handleEvent(Event{Type: EventAlarmChanged, Alarm: &f.ownAlarms[0]})
	require.Equal(t, "storm", f.selection.GetTalkGroup())
}

func TestIncidentWaitsThroughFurtherPressesOfAnEmergency(t *testing.T) {
	f, _ := startReadBackFixture(t)
	f.ownAlarms = []Alarm{{Group: f.startEmergency(), State: AlarmStored}}
	f.setIncidents("storm")
	require.Equal(t, "north", f.startEmergency())
	require.Equal(t, "north", f.talk.GetReplacedGroup())
	f.ownAlarms[0].State = AlarmAcknowledged
	f.handleEvent(Event{Type: EventAlarmChanged, Alarm: &f.ownAlarms[0]})
	require.Equal(t, "storm", f.selection.GetTalkGroup())
}

func TestPageHearsTheGroupOfItsOpenAlarmWhateverIsSelected(t *testing.T) {
	f, _ := startReadBackFixture(t)
	f.talk.tracksUser = false
	f.ownAlarms = []Alarm{{Group: "north", State: AlarmStored}}
	selection := Selection{Selected: "south"}
	f.updateTalkGroup(&selection, false)
	require.Equal(t, "north", selection.listGroups()[0])
}

func TestAnswerToAnEmergencyOutranksANewIncident(t *testing.T) {
	for _, tracksUser := range []bool{true, false} {
		f, _ := startReadBackFixture(t)
		if f.talk.tracksUser = tracksUser; tracksUser {
			f.startEmergency()
		}
		f.ownAlarms = []Alarm{{Group: "north", State: AlarmStored}}
		f.setIncidents("storm")
		f.startBurst("storm", PriorityNormal)
		f.startBurst("north", PriorityNormal)
		require.Equal(t, []string{"north"}, f.listAudibleBursts(), "tracksUser is %t", tracksUser)
		f.ownAlarms[0].State = AlarmAcknowledged
		f.handleEvent(Event{Type: EventAlarmChanged, Alarm: &f.ownAlarms[0]})
		require.Equal(t, []string{"storm"}, f.listAudibleBursts(), "tracksUser is %t", tracksUser)
	}
}

func TestOrderDoesNotMoveTalk(t *testing.T) {
	for name, prepare := range map[string]func(*scanFixture){
		"in a broadcast group":    func(f *scanFixture) { f.hearOrder("all-call", 1) },
		"in a receive-only group": func(f *scanFixture) { f.hearOrder("weather", 1) },
		"under an emergency": func(f *scanFixture) {
			f.startBurst("mayday", PriorityEmergency)
			f.hearOrder("south", 1)
		},
		"after the user's emergency": func(f *scanFixture) {
			f.hearOrder("south", 1)
			f.startEmergency()
			f.handleFrame(Frame{Group: "south", Token: 1})
		},
		"during the user's emergency": func(f *scanFixture) {
			f.startEmergency()
			f.hearOrder("south", 1)
		},
		"during a press": func(f *scanFixture) {
			f.openPress(PriorityNormal)
			f.hearOrder("south", 1)
		},
		"after a removal": func(f *scanFixture) {
			f.hearOrder("south", 1)
			f.setAssignment(nil, Membership{Name: "north"})
		},
	} {
		f, _ := startReadBackFixture(t)
		prepare(f)
		require.Equal(t, "north", f.selection.GetTalkGroup(), name)
	}
}

func TestOrderThatPrecedesTheProfileAwaitsItsReadBack(t *testing.T) {
	f := newScanFixture(t, Selection{Selected: "north", Scanned: []string{"south"}})
	f.hearOrder("south", 1)
	require.Empty(t, f.selection.ReadBackGroup)

	f.profile.Groups = []Membership{{Name: "north"}, {Name: "south"}}
	f.handleEvent(Event{Type: EventProfileChanged})
	f.handleFrame(Frame{Group: "south", Token: 1})
	require.Equal(t, "south", f.selection.ReadBackGroup)
}

func TestUnrelatedBurstIsNoReadBack(t *testing.T) {
	for name, talk := range map[string]func(*scanFixture){
		"pressed before the order": func(f *scanFixture) {
			endHold := f.openPress(PriorityNormal)
			f.hearOrder("north", 5)
			endHold(6, 9)
			require.Equal(t, "north", f.selection.ReadBackGroup, "the order still awaits its read-back")
		},
		"an emergency": func(f *scanFixture) {
			f.hearOrder("north", 5)
			f.openPress(PriorityEmergency)(6, 9)
		},
		"after SetSelection": func(f *scanFixture) {
			f.hearOrder("north", 5)
			require.NoError(t, f.setSelection(Selection{Selected: "south", Scanned: []string{"north"}}))
			require.Equal(t, "south", f.selection.GetTalkGroup())
			f.openPress(PriorityNormal)(6, 9)
		},
	} {
		f, answers := startReadBackFixture(t)
		talk(f)
		require.Empty(t, *answers, name)
	}
}

func TestOrderWaitsForTheEndOfAPrivateCall(t *testing.T) {
	f, answers := startReadBackFixture(t)
	call := f.hearCall("dana", 1)
	f.hearOrder("south", 5)
	require.Equal(t, call, f.selection.GetTalkGroup())
	endHold := f.openPress(PriorityNormal)
	f.advanceTime(2 * CallAnswerTimeout)
	require.Equal(t, call, f.selection.GetTalkGroup())
	endHold(6, 9)
	require.Empty(t, *answers)
	f.advanceTime(CallAnswerTimeout)
	require.Equal(t, "south", f.selection.GetTalkGroup())
}

func TestPressAnswersTheCallerThatWasHeardLast(t *testing.T) {
	f, _ := startReadBackFixture(t)
	f.hearCall("dana", 1)
	f.advanceTime(time.Second)
	require.Equal(t, f.hearCall("eve", 1), f.selection.GetTalkGroup())
}

func TestEmergencyBeforeTheFirstProfileMovesToItsGroup(t *testing.T) {
	f := newScanFixture(t, Selection{Selected: "weather"})
	require.Equal(t, "weather", f.startEmergency())
	f.setAssignment(&wire.SelectionProfile{HomeGroup: "north", EmergencyGroup: "mayday"}, assignedGroups...)
	require.Equal(t, "mayday", f.selection.GetTalkGroup())
}

func TestFallbackReplacesOnlyAGroupThatIsKnownToBeUnavailable(t *testing.T) {
	f, _ := startReadBackFixture(t)
	f.reportedFallback = Fallback{Group: "_fallback-a", IsActive: true, UnavailableGroups: []string{"north"}}
	f.handleEvent(Event{Type: EventFallbackChanged})
	require.Equal(t, "_fallback-a", f.selection.GetTalkGroup())
	require.NoError(t, f.setSelection(Selection{Selected: "south"}))
	require.Equal(t, "south", f.selection.GetTalkGroup())
}
