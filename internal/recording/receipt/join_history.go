package receipt

import (
	"cmp"
	"math"
	"slices"
	"time"

	"ringtalk/internal/base/wire"
)

// assumedGrantDelay allows for a late first frame if no replica has dated a burst's live audio.
const assumedGrantDelay = time.Minute

// joinHistory is what one handset's states say about one burst. Dates select the joins that overlap the burst, and the
// tokens of each decide whether it may have played any of it.
type joinHistory struct {
	info *wire.BurstInfo
	// states has the last ones before the burst and those during it, oldest first.
	states []*wire.Receipt
	// next is the first state after those, or nil.
	next *wire.Receipt
	// playing has the joins that may have played the burst. That of a protocol version 3 handset is nil.
	playing []*wire.JoinInterval
	// hasLateJoin says that one of those began after the burst did, or has said that it received the burst.
	hasLateJoin bool
	// isComplete says that no other join can have played it.
	isComplete bool
}

// getPlayoutEndMillis returns the Unix time after which a new join can play nothing of a burst.
func getPlayoutEndMillis(info *wire.BurstInfo) int64 {
	if info.LiveUntilMs == 0 {
		return info.GetEndMillis() + assumedGrantDelay.Milliseconds()
	}
	return info.GetEndMillis() + wire.PlayoutAllowance.Milliseconds()
}

// getLastStateMillis returns the Unix time of the last state that can concern a burst.
func getLastStateMillis(info *wire.BurstInfo) int64 {
	return getPlayoutEndMillis(info) + wire.StateDateTolerance.Milliseconds()
}

func isSameJoin(a, b *wire.JoinInterval) bool {
	return a != nil && b != nil && a.RunId == b.RunId && a.Number == b.Number
}

// isUncountedPlayout reports whether receipt says that its run crashed before it counted the frames of the burst.
func isUncountedPlayout(receipt *wire.Receipt) bool {
	return receipt.Type == wire.ReceiptType_RECEIPT_TYPE_JOINED && receipt.Token != 0
}

func newJoinHistory(info *wire.BurstInfo, receipts []*wire.Receipt) joinHistory {
	h := joinHistory{info: info}
	var lastChangeBefore int64
	for _, receipt := range receipts {
		if isUncountedPlayout(receipt) {
			h.playing, h.hasLateJoin = append(h.playing, receipt.Join), true
		}
		// A server of protocol version 3 stores the end of a join without its tokens.
		isState := receipt.Token == 0 && (receipt.Join != nil || receipt.Type != wire.ReceiptType_RECEIPT_TYPE_JOIN_ENDED)
		if isState && receipt.ChangedAtMs > getLastStateMillis(info) {
			if h.next == nil || receipt.ChangedAtMs < h.next.ChangedAtMs {
				h.next = receipt
			}
		} else if isState {
			if h.states = append(h.states, receipt); receipt.ChangedAtMs <= info.StartedAtMs {
				lastChangeBefore, h.isComplete = max(lastChangeBefore, receipt.ChangedAtMs), true
			}
		}
	}
	h.states = slices.DeleteFunc(h.states, func(state *wire.Receipt) bool {
		return state.ChangedAtMs < lastChangeBefore-wire.StateDateTolerance.Milliseconds()
	})
	slices.SortStableFunc(h.states, func(a, b *wire.Receipt) int { return cmp.Compare(a.ChangedAtMs, b.ChangedAtMs) })
	for _, state := range h.states {
		isEnd := state.Type == wire.ReceiptType_RECEIPT_TYPE_JOIN_ENDED
		isStart := state.Type == wire.ReceiptType_RECEIPT_TYPE_JOINED && state.ChangedAtMs <= getPlayoutEndMillis(info)
		if (isStart || isEnd && state.ChangedAtMs <= getPlayoutEndMillis(info)) && !h.excludesBurst(state.Join) {
			h.playing = append(h.playing, state.Join)
			h.hasLateJoin = h.hasLateJoin || isStart && state.Join != nil && state.ChangedAtMs > info.StartedAtMs
		}
		// The start of that join has expired, so it was the state before the burst.
		h.isComplete = h.isComplete || isEnd && !slices.ContainsFunc(h.states, func(start *wire.Receipt) bool {
			return start.Type == wire.ReceiptType_RECEIPT_TYPE_JOINED && isSameJoin(start.Join, state.Join)
		})
	}
	h.isComplete = (h.isComplete || h.precedesFirstJoinOfCall()) && !slices.ContainsFunc(h.states, h.contradictsDates)
	return h
}

// precedesFirstJoinOfCall reports whether the burst is of a call whose first state is from a run that had not joined it,
// and had the unsent receipts of the earlier runs. A handset has no state of a call before it learns of that.
func (h joinHistory) precedesFirstJoinOfCall() bool {
	first := h.next
	if len(h.states) > 0 {
		first = h.states[0]
	}
	return wire.IsCallGroup(h.info.Group) && first.GetType() == wire.ReceiptType_RECEIPT_TYPE_NOT_JOINED &&
		first.Join != nil && first.Join.Number == 0 && !first.Join.LacksSavedReceipts
}

// contradictsDates reports whether state is dated before the burst although its join found the burst granted. A clock
// was wrong then, so the dates may have hidden an earlier join.
func (h joinHistory) contradictsDates(state *wire.Receipt) bool {
	latestGrantMillis := state.ChangedAtMs + (wire.MaxGrantedTokenDelay + wire.StateDateTolerance).Milliseconds()
	return state.Join.GetGrantedToken() >= h.info.Token && latestGrantMillis < h.info.StartedAtMs
}

// hasDateWithin reports whether the burst or one of the states is dated within interval.
func (h joinHistory) hasDateWithin(interval *wire.DateInterval) bool {
	isWithin := func(state *wire.Receipt) bool {
		return interval.FirstMs <= state.ChangedAtMs && state.ChangedAtMs <= interval.LastMs
	}
	return interval.FirstMs <= h.info.GetEndMillis() && h.info.StartedAtMs <= interval.LastMs ||
		slices.ContainsFunc(h.states, isWithin)
}

// excludesBurst reports whether a receipt of join says that the burst's token is outside of its interval.
func (h joinHistory) excludesBurst(join *wire.JoinInterval) bool {
	isExcludedBy := func(state *wire.Receipt) bool {
		isEnd := state.GetType() == wire.ReceiptType_RECEIPT_TYPE_JOIN_ENDED
		return isSameJoin(state.GetJoin(), join) &&
			(h.info.Token <= state.Join.AfterToken || isEnd && h.info.Token > state.Join.LastToken)
	}
	return isExcludedBy(h.next) || slices.ContainsFunc(h.states, isExcludedBy)
}

// findCoveringState returns the first state that is dated after the Unix time millis or follows the burst's hold, or
// nil. A handset reports its states in order, so the stores then have all earlier ones that it still had.
func (h joinHistory) findCoveringState(millis int64) *wire.Receipt {
	for _, state := range h.states {
		if afterToken := state.Join.GetAfterToken(); state.ChangedAtMs > millis || afterToken >= h.info.Token && afterToken != math.MaxUint64 {
			return state
		}
	}
	return h.next
}

// isRepeatedAfter reports whether the handset has repeated any report that was lost by the Unix time millis.
func (h joinHistory) isRepeatedAfter(millis int64) bool {
	later := h.findCoveringState(millis)
	return later != nil && (!later.Join.GetLacksSavedReceipts() || later.Join.RunId == h.findLastState().GetJoin().GetRunId())
}

// findLastState returns the last state before the burst, or nil. The end of a join outranks a start with the same date.
func (h joinHistory) findLastState() (last *wire.Receipt) {
	for _, state := range h.states {
		isSuperseded := state.Type == wire.ReceiptType_RECEIPT_TYPE_JOINED && isSameJoin(state.Join, last.GetJoin())
		if state.ChangedAtMs <= h.info.StartedAtMs && !isSuperseded {
			last = state
		}
	}
	return last
}

// isExact reports whether bound, one of receipts, counts all frames: each join that may have played the burst is
// covered by bound, or by a count of zero.
func (h joinHistory) isExact(bound *wire.Receipt, receipts []*wire.Receipt) bool {
	isUncounted := func(join *wire.JoinInterval) bool {
		return !slices.ContainsFunc(receipts, func(count *wire.Receipt) bool {
			return (count == bound || count.IsLowerBound && count.PlayedFrameCount == 0) && coversJoin(count, join)
		})
	}
	isOwn := func(join *wire.JoinInterval) bool { return coversJoin(bound, join) }
	// The start of a late join can be dated after the burst, so that only its count shows it.
	isOtherCount := func(count *wire.Receipt) bool {
		return count.PlayedFrameCount > 0 && count.Join != nil && !isOwn(count.Join)
	}
	return h.isComplete && slices.ContainsFunc(h.playing, isOwn) && !slices.ContainsFunc(h.playing, isUncounted) &&
		!slices.ContainsFunc(receipts, isOtherCount)
}

func coversJoin(count *wire.Receipt, join *wire.JoinInterval) bool {
	return count.Join != nil && join != nil && join.RunId == count.Join.RunId && join.Number <= count.Join.Number
}

// idleFindings has the states in which a handset plays nothing.
var idleFindings = map[wire.ReceiptType]finding{
	wire.ReceiptType_RECEIPT_TYPE_CLOSED:     {OutcomeOffline, "had disconnected before the burst", nil},
	wire.ReceiptType_RECEIPT_TYPE_NOT_JOINED: {OutcomeOtherGroup, "was not listening to this group", nil},
	wire.ReceiptType_RECEIPT_TYPE_SUSPENDED:  {OutcomeSuspended, "was suspended by its device", nil},
}

// explainAbsence returns why the handset played nothing of the burst, if that follows from its joins.
func (h joinHistory) explainAbsence() (_ finding, isAbsent bool) {
	if !h.isComplete || len(h.playing) > 0 {
		return finding{}, false
	}
	if len(h.states) == 0 {
		return finding{outcome: OutcomeOffline, phrase: "was out of contact or not running"}, h.precedesFirstJoinOfCall()
	}
	// The last state before the burst decides. If the handset was joined then, the last one during the burst does.
	var cause *wire.Receipt
	for _, state := range h.states {
		_, isIdle := idleFindings[state.Type]
		if isBefore := state.ChangedAtMs <= h.info.StartedAtMs; isIdle && isBefore {
			if cause = state; h.isEndedBeforeBurst(state) {
				cause = nil
			}
		} else if isIdle && state.ChangedAtMs <= h.info.GetEndMillis() &&
			(cause == nil || cause.ChangedAtMs > h.info.StartedAtMs) {
			cause = state
		}
	}
	if found, isIdle := idleFindings[cause.GetType()]; isIdle {
		if found.state = cause; found.outcome == OutcomeOtherGroup && wire.IsCallGroup(h.info.Group) {
			found.outcome, found.phrase = OutcomeOffline, "did not join the call, as it does with coverage"
		}
		return found, true
	}
	return finding{OutcomeOffline, "was out of contact or not running", cmp.Or(h.findLastState(), h.states[0])}, true
}

// isEndedBeforeBurst reports whether a join followed idle before the burst. Within one run the joins' numbers decide,
// because two dates can be equal or, by wire.StateDateTolerance, reversed.
func (h joinHistory) isEndedBeforeBurst(idle *wire.Receipt) bool {
	return slices.ContainsFunc(h.states, func(start *wire.Receipt) bool {
		if start.Type != wire.ReceiptType_RECEIPT_TYPE_JOINED || start.ChangedAtMs > h.info.StartedAtMs {
			return false
		}
		if idle.Join != nil && start.Join != nil && idle.Join.RunId == start.Join.RunId {
			return start.Join.Number > idle.Join.Number
		}
		return start.ChangedAtMs > idle.ChangedAtMs
	})
}
