package client

import (
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset/talkgroup"
)

// maxKnownOrders bounds talkTracker.orders.
const maxKnownOrders = 256

// talkTracker connects a scanner to the state machine that decides its talk group.
type talkTracker struct {
	talkgroup.State
	// tracksUser is false if only a gateway's remote user knows what it hears and where it talks.
	tracksUser bool
	// isReported is Config.ReportsTalk.
	isReported bool
	startedAt  time.Time
	// resetTimer schedules refreshSelection.
	resetTimer  func(time.Duration)
	answerOrder func(OrderAnswer)
	// hasEmergency is set from SelectEmergencyGroup until the user selects a group, or no alarm is open.
	hasEmergency bool

	// orders has the latest orders that the handset has received or replayed. IsReplay is false in each.
	orders []talkgroup.Burst
	// latestOrder is the one that the user has heard last, and lastReadBack the one that it has read back last.
	latestOrder, lastReadBack talkgroup.Burst
	// press is the latest press in the talk group, unless isReported is set.
	press talkPress
	// lastEndedRequest is that of the latest refusal or end of a hold.
	lastEndedRequest RequestID
}

type talkPress struct {
	group   string
	request RequestID
	// orderToken is that of the order that the press reads back, or zero.
	orderToken uint64
	isOpen     bool
}

// NoteOutput says that the audio output has taken a frame of the burst of token. With Config.ReportsTalk nothing else
// lets a private call or an order move Talk, or changes GetLatestOrder. It does not wait for the handset.
func (h *Handset) NoteOutput(group string, token uint64, isReplay bool) {
	h.Post(func(*InlineHandset) {
		h.scanner.noteOutput(talkgroup.Burst{Group: group, Token: token, IsReplay: isReplay})
	})
}

// BeginTransmission says that the user has started to speak, and returns the group that gets the speech. Until
// EndTransmission only the user's own actions change it, after which the application calls BeginTransmission again.
// Unless orderToken is zero, the speech is the read-back of that order. It requires Config.ReportsTalk.
func (h *Handset) BeginTransmission(isEmergency bool) (group string, orderToken uint64) {
	h.runOnLoop(func() {
		s := h.scanner
		group, orderToken = s.talk.GetGroup(), s.talk.BeginTransmission(isEmergency).Token
		joined, replayed := s.groups[group], h.replayer.recording
		isPlaying := joined != nil && joined.burst != nil && joined.burst.Token == orderToken
		if isPlaying || replayed.Group == group && replayed.Token == orderToken {
			orderToken = 0
		}
		s.refreshSelection()
	})
	return group, orderToken
}

// EndTransmission says that the user has stopped speaking, even if the speech is still queued.
func (h *Handset) EndTransmission() { h.runOnLoop(h.scanner.endTransmission) }

// ReportReadBack says that the hold of token has sent speech for which BeginTransmission returned orderToken.
func (h *Handset) ReportReadBack(group string, orderToken, token uint64) {
	h.runOnLoop(func() { h.scanner.reportReadBack(group, orderToken, token) })
}

// ConfirmTalkGroup says that the user has been told of group. It has an effect only if that is still
// Selection.NextTalkGroup.
func (h *Handset) ConfirmTalkGroup(group string) {
	h.runOnLoop(func() {
		h.scanner.talk.ConfirmMove(group)
		h.scanner.refreshSelection()
	})
}

// ResumeTalk follows the first selection of a session or process. previousGroup is the talk group with which the previous
// one ended, age ago. Talk returns to the group of an open alarm, unless the user had left that, and to a recent private call.
func (h *Handset) ResumeTalk(previousGroup string, age time.Duration) {
	h.runOnLoop(func() {
		s, isCall := h.scanner, wire.IsCallGroup(previousGroup)
		isInEmergency := func(group string) bool {
			return group == previousGroup || isCall || wire.GroupID(previousGroup).IsFallbackGroup()
		}
		if group := s.findAlarmGroup(); s.talkGroups[group] && isInEmergency(group) {
			s.talk.ContinueEmergency(group)
			s.talk.hasEmergency = true
		}
		if isCall && age.Abs() < talkgroup.CallResumeTimeout {
			for _, call := range s.latestProfile.Calls {
				h.inline.core.AddCallPeer(call.Peer)
			}
			s.resumeCall(previousGroup)
			s.talk.StartCall(s.getElapsedTime(), previousGroup)
		}
		s.followCalls()
	})
}

// GetReplacedGroup returns the group for which the user's speech in a fallback group is meant.
func (h *Handset) GetReplacedGroup() (group string) {
	h.runOnLoop(func() { group = h.scanner.talk.GetReplacedGroup() })
	return group
}

func (h *Handset) startTalkTracker(config Config) {
	t := &h.scanner.talk
	t.tracksUser, t.isReported = config.ReportsTalk || !config.ReportsPlayout, config.ReportsTalk
	t.resetTimer = h.inline.NewTimer(h.scanner.refreshSelection).ResetAfter
	t.answerOrder = func(answer OrderAnswer) { h.inline.AnswerOrder(answer, func(error) {}) }
}

func (s *scanner) getElapsedTime() time.Duration { return s.getTime().Sub(s.talk.startedAt) }

// updateTalkGroup passes selection.Selected to the state machine, and sets the fields of selection that follow from it.
func (s *scanner) updateTalkGroup(selection *Selection, isUserChoice bool) {
	t := &s.talk
	if isUserChoice {
		t.Select(selection.Selected)
		t.hasEmergency = false
	}
	t.SetSelected(selection.Selected)
	t.SetFallback(s.fallback.convert())
	now := s.getElapsedTime()
	if nextExpiry := t.Expire(now); nextExpiry != 0 {
		t.resetTimer(nextExpiry - now)
	}
	next, isPending := t.GetPendingMove()
	if isPending && (!t.isReported || next == "") { // EventSelectionChanged is the announcement.
		t.ConfirmMove(next)
		next = ""
	}
	selection.CallGroup, selection.ReadBackGroup, selection.NextTalkGroup = t.GetCallGroup(), t.GetAwaitedOrder().Group, next
	if selection.talkGroup, selection.hasTalkGroup = "", t.GetGroup() != selection.Selected; selection.hasTalkGroup {
		selection.talkGroup = t.GetGroup()
	}
	selection.emergencyGroup = t.GetOpenEmergencyGroup()
	if !t.tracksUser { // A page has the state machine, but no priority scan.
		selection.emergencyGroup = s.findAlarmGroup()
	}
	if selection.emergencyGroup == selection.Selected {
		selection.emergencyGroup = ""
	}
}

func (s *scanner) addOrder(group string, token uint64) {
	if t, order := &s.talk, (talkgroup.Burst{Group: group, Token: token}); t.tracksUser && !slices.Contains(t.orders, order) {
		t.orders = append(t.orders[max(len(t.orders)-maxKnownOrders+1, 0):], order)
	}
}

// noteOutput lets the user answer the private call or the order that it hears. A broadcast never moves Talk, and nothing
// moves that of a console.
func (s *scanner) noteOutput(burst talkgroup.Burst) {
	t := &s.talk
	if !t.tracksUser {
		return
	}
	isOrder := slices.Contains(t.orders, talkgroup.Burst{Group: burst.Group, Token: burst.Token})
	if isOrder {
		t.latestOrder = burst
	}
	if burst.IsReplay && wire.IsCallGroup(burst.Group) && !s.selection.MixesAudio && !s.selection.IgnoresAssignment {
		s.resumeCall(burst.Group)
	}
	callGroup, order := t.GetCallGroup(), t.GetAwaitedOrder()
	if s.isCall(burst.Group) && !s.selection.IgnoresAssignment && (!s.selection.MixesAudio || burst.Group == callGroup) {
		t.HearCall(s.getElapsedTime(), burst)
	}
	if isOrder && !s.selection.MixesAudio && s.talkGroups[burst.Group] &&
		!slices.Contains(s.selection.Assigned.BroadcastGroups, burst.Group) {
		t.HearOrder(s.getElapsedTime(), burst)
	}
	if t.GetCallGroup() != callGroup || t.GetAwaitedOrder() != order {
		s.refreshSelection()
	}
}

// beginPress makes a press in the talk group a transmission. An emergency press in any group ends a call and the wait for
// a read-back, and one in the talk group keeps Talk there while its alarm is open.
func (s *scanner) beginPress(group string, request RequestID, priority Priority) {
	t := &s.talk
	if !t.tracksUser || t.isReported {
		return
	}
	if priority == PriorityEmergency && !t.hasEmergency && group != t.GetCallGroup() {
		switch {
		case group != t.GetGroup() || !slices.ContainsFunc(s.subscriber.OwnAlarms(), isAlarmOpen):
			t.Select(s.selection.Selected)
		case wire.GroupID(group).IsFallbackGroup():
			t.StartEmergency(s.selection.Selected)
		default:
			t.StartEmergency(group)
		}
	}
	if group == t.GetGroup() {
		t.press = talkPress{group, request, t.BeginTransmission(priority == PriorityEmergency).Token, true}
		if request == t.lastEndedRequest { // The handset itself has refused it.
			s.endPress(group)
		}
	}
	s.refreshSelection()
}

func (s *scanner) endPress(group string) {
	if press := &s.talk.press; press.isOpen && press.group == group {
		press.isOpen = false
		s.endTransmission()
	}
}

func (s *scanner) endTransmission() {
	s.talk.EndTransmission(s.getElapsedTime())
	s.refreshSelection()
}

func (s *scanner) reportReadBack(group string, orderToken, token uint64) {
	t, order := &s.talk, talkgroup.Burst{Group: group, Token: orderToken}
	if orderToken != 0 && token > orderToken && order != t.lastReadBack {
		t.answerOrder(OrderAnswer{Group: group, Token: orderToken, ReadBackToken: token})
	}
	t.lastReadBack = order
	t.CompleteReadBack(order)
	s.refreshSelection()
}

// trackTalkEvent follows the orders, presses and alarms.
func (s *scanner) trackTalkEvent(event Event) {
	switch t := &s.talk; event.Type {
	case EventBurstStarted, EventBurstMissed:
		if event.IsOrder {
			s.addOrder(event.Group, event.Token)
		}
	case EventRefused, EventFloorEnded:
		if t.lastEndedRequest = event.Request; event.Request != t.press.request || event.Group != t.press.group {
			return
		}
		if event.FrameCount > 0 && t.press.orderToken != 0 {
			s.reportReadBack(event.Group, t.press.orderToken, event.Token)
		}
		s.endPress(event.Group)
	case EventAlarmChanged:
		if !slices.ContainsFunc(s.subscriber.OwnAlarms(), isAlarmOpen) {
			if t.hasEmergency = false; event.Alarm.IsWithdrawn {
				t.WithdrawEmergency()
			}
			t.AcknowledgeEmergency(s.getElapsedTime())
		}
		s.refreshSelection()
	}
}

func isAlarmOpen(own Alarm) bool { return !own.IsWithdrawn && own.State != AlarmAcknowledged }

// removeUnusableGroups follows a change of the profile or of the active calls.
func (s *scanner) removeUnusableGroups() {
	s.talk.RemoveGroups(func(group string) bool {
		return !s.isCall(group) && !s.talkGroups[group] && (s.hasProfile || group == s.talk.GetCallGroup())
	})
}
