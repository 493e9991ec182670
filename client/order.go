package client

import (
	"context"
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset/recordingclient"
)

// ReadBackTimeout is how long after hearing an order the user's next burst in its group counts as the read-back.
// It leaves time to write a switching order down.
const ReadBackTimeout = 2 * time.Minute

// OrderStatus says who has heard and answered an order so far.
type OrderStatus struct {
	// MemberCount is the number of members at the grant, without the talker.
	MemberCount int `json:"memberCount"`
	// HeardCount counts those that have played the whole order, live or as a recording.
	HeardCount        int `json:"heardCount"`
	AcknowledgedCount int `json:"acknowledgedCount"`
	ReadBackCount     int `json:"readBackCount"`
	// IsPartial means that some servers did not answer, so each count is a lower bound.
	IsPartial bool `json:"isPartial,omitempty"`
	// Members has up to 24: first those that have not heard the order, then those that have not acknowledged it.
	Members []OrderMember `json:"members"`
}

// OrderMember is what one member has reported about an order.
type OrderMember struct {
	Handset string `json:"handset"`
	// Outcome is "live" or "replayed" if it has heard the order, "unknown" if it has reported nothing, and otherwise a
	// Reason of EventBurstMissed.
	Outcome string `json:"outcome"`
	// AcknowledgedAt and ReadBackAt are on the servers' clocks, and zero without that answer.
	AcknowledgedAt time.Time `json:"acknowledgedAt,omitzero"`
	ReadBackAt     time.Time `json:"readBackAt,omitzero"`
	// ReadBackToken names the read-back in the order's group, for FetchRecording.
	ReadBackToken uint64 `json:"readBackToken,omitempty,string"`
}

// PressOrder is Press with PriorityHigh for an order: a burst that outranks ordinary speech in the listeners' other
// groups, and whose receipts are stored at once. EventGranted lacks IsOrder, and the burst is ordinary speech, if the
// member's priority is limited to normal or a server still runs the previous release.
func (h *Handset) PressOrder(group string) (RequestID, error) {
	return h.startPress(group, func() (RequestID, error) { return h.inline.PressOrder(group) })
}

// PressOrder is like Handset.PressOrder.
func (h *InlineHandset) PressOrder(group string) (RequestID, error) {
	request, err := h.Press(group, PriorityHigh)
	if err == nil {
		h.core.RequestOrder(group)
	}
	return request, err
}

// FetchOrderStatus returns the present status of one of the handset's own orders. It blocks like ListRecordings, and
// returns ErrNoRecording if the burst is no recorded order.
func (h *Handset) FetchOrderStatus(ctx context.Context, group string, token uint64) (OrderStatus, error) {
	return awaitResult(ctx, h, func(done func(OrderStatus, error)) func() {
		return h.inline.FetchOrderStatus(group, token, done)
	})
}

// FetchOrderStatus is like Handset.FetchOrderStatus. It passes the result to done, unless cancel is called first.
func (h *InlineHandset) FetchOrderStatus(group string, token uint64, done func(OrderStatus, error)) (cancel func()) {
	return h.core.Recordings().FetchOrderStatus(group, token, func(reply *wire.OrderStatusReply, err error) {
		done(convertOrderStatus(reply), err)
	})
}

func convertOrderStatus(reply *wire.OrderStatusReply) OrderStatus {
	convertTime := func(unixMillis int64) (converted time.Time) {
		if unixMillis != 0 {
			converted = time.UnixMilli(unixMillis).UTC()
		}
		return converted
	}
	status := OrderStatus{
		MemberCount: int(reply.GetMemberCount()), HeardCount: int(reply.GetHeardCount()),
		AcknowledgedCount: int(reply.GetAcknowledgedCount()), ReadBackCount: int(reply.GetReadBackCount()),
		IsPartial: reply.GetIsPartial(), Members: []OrderMember{},
	}
	for _, member := range reply.GetMembers() {
		status.Members = append(status.Members, OrderMember{
			Handset: member.Handset, Outcome: member.Outcome, ReadBackToken: member.ReadBackToken,
			AcknowledgedAt: convertTime(member.AcknowledgedAtMs), ReadBackAt: convertTime(member.ReadBackAtMs),
		})
	}
	return status
}

// AcknowledgeOrder tells the talker and the dispatchers that the user has understood an order. It blocks like
// ListRecordings until that is stored. If ctx ends first, the handset keeps sending it, also in its next run.
func (h *Handset) AcknowledgeOrder(ctx context.Context, group string, token uint64) error {
	return h.AnswerOrder(ctx, OrderAnswer{Group: group, Token: token})
}

// GetLatestOrder returns the order that the handset has played last, live or with Replay. token is zero without one.
func (h *Handset) GetLatestOrder() (group string, token uint64) {
	h.runOnLoop(func() { group, token = h.scanner.latestOrder.Group, h.scanner.latestOrder.Token })
	return group, token
}

// OrderAnswer is an acknowledgement or a read-back.
type OrderAnswer struct {
	Group string
	Token uint64
	// ReadBackToken is that of the user's reply in Group. Zero makes the answer an acknowledgement.
	ReadBackToken uint64
	// Age is the time since the user answered.
	Age time.Duration
}

// AnswerOrder is AcknowledgeOrder for a gateway, whose user also says which burst is the read-back.
func (h *Handset) AnswerOrder(ctx context.Context, answer OrderAnswer) error {
	_, err := awaitResult(ctx, h, func(done func(struct{}, error)) func() {
		h.inline.AnswerOrder(answer, func(err error) { done(struct{}{}, err) })
		return func() {}
	})
	return err
}

// AnswerOrder is like Handset.AnswerOrder. It passes the result to done.
func (h *InlineHandset) AnswerOrder(answer OrderAnswer, done func(error)) {
	h.core.Recordings().AnswerOrder(recordingclient.Answer(answer), done)
}

// readBack is the latest order that the user has heard, until it replies or ReadBackTimeout has passed.
type readBack struct {
	// group is empty while no order awaits a reply.
	group string
	token uint64
	// restartTimeout and report are nil if the handset tracks no read-backs.
	restartTimeout func()
	report         func(OrderAnswer)
}

func (h *Handset) trackReadBacks() {
	timer := h.inline.NewTimer(h.scanner.endReadBack)
	h.scanner.readBack.restartTimeout = func() { timer.ResetAfter(ReadBackTimeout) }
	h.scanner.readBack.report = func(answer OrderAnswer) { h.inline.AnswerOrder(answer, func(error) {}) }
}

// noteHeardFrame starts the wait at the first frame of an order, so that an incident during it does not move Talk.
func (s *scanner) noteHeardFrame(frame Frame) {
	group := s.groups[frame.Group]
	switch {
	case group == nil || group.burst == nil || !group.burst.IsOrder:
	case group.heardOrderToken != frame.Token:
		s.awaitReadBack(frame.Group, frame.Token)
		// The profile that permits the reply can arrive after the first frame.
		if s.readBack.group == frame.Group && s.readBack.token == frame.Token {
			group.heardOrderToken = frame.Token
		}
	case s.readBack.group == frame.Group:
		s.readBack.restartTimeout()
	}
}

// awaitReadBack keeps Talk in the group of an order that the user hears. A broadcast never moves Talk, and
// nothing moves that of a console.
func (s *scanner) awaitReadBack(group string, token uint64) {
	s.latestOrder = OrderAnswer{Group: group, Token: token}
	isBroadcast := slices.Contains(s.selection.Assigned.BroadcastGroups, group)
	if s.readBack.report == nil || isBroadcast || s.selection.MixesAudio {
		return
	}
	if slices.Contains(s.subscriber.Profile().ListTalkGroups(), group) {
		s.readBack.restartTimeout()
		s.readBack.group, s.readBack.token, s.calls.talkGroup = group, token, ""
		s.refreshSelection()
	}
}

// followOrder reports the user's first reply to an order, and ends the wait if there can be none.
func (s *scanner) followOrder(event Event) {
	switch awaited := s.readBack; {
	case awaited.group == "":
	case event.Type == EventGranted && event.Group == awaited.group:
		awaited.restartTimeout()
	case event.Type == EventFloorEnded && event.Group == awaited.group && event.FrameCount > 0 &&
		event.Token > awaited.token:
		awaited.report(OrderAnswer{Group: awaited.group, Token: awaited.token, ReadBackToken: event.Token})
		s.endReadBack()
	case event.Type == EventProfileChanged && !slices.Contains(s.subscriber.Profile().ListTalkGroups(), awaited.group):
		s.readBack.group = "" // The profile's own change of the selection follows.
	}
}

func (s *scanner) endReadBack() {
	if s.readBack.group != "" {
		s.readBack.group = ""
		s.refreshSelection()
	}
}

// refreshSelection applies a change of s.readBack.
func (s *scanner) refreshSelection() {
	_ = s.applySelection(s.selection, !s.defersIncidents) // The groups are the same, so any error has been reported.
}
