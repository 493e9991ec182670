package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func (f *scanFixture) hearOrder(group string, token uint64) {
	f.handleEvent(Event{Type: EventBurstStarted, Group: group, Token: token, Priority: PriorityHigh, IsOrder: true})
	f.handleFrame(Frame{Group: group, Token: token})
}

func startReadBackFixture(t *testing.T) (*scanFixture, *[]OrderAnswer) {
	f := newScanFixture(t, Selection{Selected: "north", Scanned: []string{"south", "weather", "mayday"}})
	answers := &[]OrderAnswer{}
	f.readBack.restartTimeout = func() {}
	f.readBack.report = func(answer OrderAnswer) { *answers = append(*answers, answer) }
	f.setAssignment(nil, assignedGroups...)
	return f, answers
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
	for _, ended := range []Event{
		{Group: "storm", Token: 6, FrameCount: 9}, {Group: "south", Token: 4, FrameCount: 9}, {Group: "south", Token: 6},
		{Group: "south", Token: 7, FrameCount: 9},
	} {
		require.Equal(t, "south", f.selection.GetTalkGroup())
		ended.Type = EventFloorEnded
		f.handleEvent(ended)
	}
	f.handleEvent(Event{Type: EventFloorEnded, Group: "south", Token: 8, FrameCount: 9})
	require.Equal(t, []OrderAnswer{{Group: "south", Token: 5, ReadBackToken: 7}}, *answers)
	require.Equal(t, "storm", f.selection.GetTalkGroup())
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
			f.selectTalkGroup()
			f.handleFrame(Frame{Group: "south", Token: 1})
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
	f.readBack.restartTimeout, f.readBack.report = func() {}, func(OrderAnswer) {}
	f.handleEvent(Event{Type: EventBurstStarted, Group: "south", Token: 1, Priority: PriorityHigh, IsOrder: true})
	f.noteHeardFrame(Frame{Group: "south", Token: 1})
	require.Empty(t, f.readBack.group)

	f.profile.Groups = []Membership{{Name: "north"}, {Name: "south"}}
	f.handleEvent(Event{Type: EventProfileChanged})
	f.noteHeardFrame(Frame{Group: "south", Token: 1})
	require.Equal(t, "south", f.readBack.group)
}
