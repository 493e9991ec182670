package recording

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// Outcome says whether a handset heard a burst, or why not.
type Outcome string

// The outcomes. All but the last three are what the handset has reported.
const (
	OutcomeLive       Outcome = "live"
	OutcomeReplayed   Outcome = "replayed"
	OutcomeOffline    Outcome = "offline"
	OutcomeOtherGroup Outcome = "other_group"
	OutcomeFramesLost Outcome = "frames_lost"
	OutcomeTalker     Outcome = "talker"
	OutcomeNotMember  Outcome = "not_member"
	OutcomeUnknown    Outcome = "unknown"
)

const unknownPhrase = "may or may not have heard the burst: "

// Delivery answers whether one handset heard one burst.
type Delivery struct {
	Handset string `json:"handset"`
	// DisplayName is the handset's display name at the time of the burst. The admin API sets it.
	DisplayName string  `json:"display_name,omitempty"`
	Outcome     Outcome `json:"outcome"`
	// Since is when the handset was closed or left the group, if Outcome follows from that.
	Since time.Time `json:"since,omitzero"`
	// IsReplayed is also set if the handset had heard the burst live.
	IsReplayed bool `json:"is_replayed"`
	// PlayedFrameCount counts the frames that were played live.
	PlayedFrameCount int `json:"played_frame_count"`
	FrameCount       int `json:"frame_count"`
	// Explanation is a sentence for a dispatcher.
	Explanation string `json:"explanation"`
}

// evidence is what the servers have about one handset and one burst.
type evidence struct {
	info        *wire.BurstInfo
	handset     string
	receipts    []*wire.Receipt
	unreachable []string
	// isNotMember is set if the handset is not a member, or became one after the grant.
	isNotMember bool
	isConnected bool
}

// FetchDelivery collects a handset's receipts for a burst from every server.
func (s *Service) FetchDelivery(group string, token uint64, handset string, done func(Delivery, error)) {
	if err := cmp.Or(directory.ValidateName("group", group), directory.ValidateName("handset", handset)); err != nil {
		done(Delivery{}, err)
		return
	}
	id := wire.GroupID(group)
	s.lookUp(newBurstKey(id, token), func(l *lookup) {
		switch {
		case len(l.bursts) > 0 && l.bursts[0].StartedAtMs != 0:
			s.collectEvidence(id, &evidence{info: l.bursts[0], handset: handset}, done)
		case l.isPartial:
			done(Delivery{}, fmt.Errorf("no server that answers knows burst %d of group %q", token, group))
		default:
			done(Delivery{}, newNotFoundError(group, token))
		}
	})
}

func (s *Service) collectEvidence(id wire.ID, e *evidence, done func(Delivery, error)) {
	handsetID := wire.HandsetID(e.handset)
	query := &wire.ArchiveCall_Receipts{
		Group: id.Bytes(), Handset: handsetID.Bytes(), Token: e.info.Token,
		FromMs: e.info.StartedAtMs, ToMs: getEndMillis(e.info, e.info.FrameCount),
	}
	s.broadcast(&wire.ArchiveCall{Method: &wire.ArchiveCall_Receipts_{Receipts: query}}, func(result *wire.ArchiveResult) {
		e.receipts = append(e.receipts, result.Receipts...)
	}, func(unreachable []string, err error) {
		if e.unreachable = unreachable; err != nil || e.judge().Outcome != OutcomeUnknown {
			done(e.judge(), err)
			return
		}
		s.checkMembership(id, handsetID, func(memberVersion uint64, refusal wire.RecordingRefusal) {
			e.isNotMember = refusal == notEntitled || memberVersion > e.info.GroupVersion
			s.layers.Directory.FetchPresence(e.info.Group, func(presence directory.Presence) {
				e.isConnected = presence.Contains(e.handset)
				done(e.judge(), nil)
			})
		})
	})
}

func (e *evidence) hasReceipt(receiptType wire.ReceiptType) bool {
	return slices.ContainsFunc(e.receipts, func(receipt *wire.Receipt) bool { return receipt.Type == receiptType })
}

func (e *evidence) judge() Delivery {
	isReplayed := e.hasReceipt(wire.ReceiptType_RECEIPT_TYPE_REPLAYED)
	delivery := Delivery{Handset: e.handset, FrameCount: int(e.info.FrameCount), IsReplayed: isReplayed}
	for _, receipt := range e.receipts {
		delivery.PlayedFrameCount = max(delivery.PlayedFrameCount, int(receipt.PlayedFrameCount))
	}
	var phrase string
	delivery.Outcome, phrase = e.explainLiveOutcome(delivery.PlayedFrameCount)
	switch {
	case delivery.Outcome == OutcomeLive:
		delivery.PlayedFrameCount = delivery.FrameCount
	case delivery.Outcome == OutcomeTalker || !delivery.IsReplayed:
	case delivery.Outcome == OutcomeUnknown || delivery.Outcome == OutcomeNotMember:
		delivery.Outcome, phrase = OutcomeReplayed, "replayed the recording"
	default:
		delivery.Outcome, phrase = OutcomeReplayed, phrase+", and replayed the recording"
	}
	delivery.Explanation = fmt.Sprintf("%s %s.", e.handset, phrase)
	return delivery
}

func (e *evidence) explainLiveOutcome(playedFrameCount int) (Outcome, string) {
	share := fmt.Sprintf("played %d of %d frames live", playedFrameCount, e.info.FrameCount)
	state := e.findLastingState()
	switch since := time.UnixMilli(state.GetChangedAtMs()).UTC().Format(time.RFC3339); {
	case e.info.Talker == e.handset:
		return OutcomeTalker, "is the talker"
	case e.hasReceipt(wire.ReceiptType_RECEIPT_TYPE_LIVE):
		return OutcomeLive, "played the whole burst live"
	case e.hasReceipt(wire.ReceiptType_RECEIPT_TYPE_OTHER_GROUP):
		return OutcomeOtherGroup, "was on another group and " + share
	case e.hasReceipt(wire.ReceiptType_RECEIPT_TYPE_FRAMES_LOST):
		return OutcomeFramesLost, "lost frames and " + share
	case e.hasReceipt(wire.ReceiptType_RECEIPT_TYPE_OFFLINE):
		return OutcomeOffline, "was out of contact and played nothing of the burst"
	case !e.info.IsRecorded():
		return OutcomeUnknown, unknownPhrase + "recording is off for the group"
	case len(e.unreachable) > 0:
		return OutcomeUnknown, unknownPhrase + "its report may be on " + strings.Join(e.unreachable, ", ") + ", which did not answer"
	case state.GetType() == wire.ReceiptType_RECEIPT_TYPE_CLOSED:
		return OutcomeOffline, "was switched off since " + since
	case state.GetType() == wire.ReceiptType_RECEIPT_TYPE_NOT_JOINED:
		return OutcomeOtherGroup, "was not listening to this group, as it reported at " + since
	case e.isNotMember:
		return OutcomeNotMember, "is not a member of the group or was added later, and has reported nothing about the burst"
	case !e.isConnected:
		return OutcomeUnknown, unknownPhrase + "it has reported nothing, and is not connected now"
	}
	return OutcomeUnknown, unknownPhrase + "it has not reported yet, which takes up to 10 s while it has coverage"
}

// findLastingState returns the handset's state at the start of the burst, or nil if it is unknown or
// the handset joined the group during the burst.
func (e *evidence) findLastingState() (state *wire.Receipt) {
	for _, receipt := range e.receipts {
		switch {
		case receipt.Token != 0 || receipt.ChangedAtMs > getEndMillis(e.info, e.info.FrameCount):
		case receipt.ChangedAtMs > e.info.StartedAtMs:
			if receipt.Type == wire.ReceiptType_RECEIPT_TYPE_JOINED {
				return nil
			}
		case state == nil || receipt.ChangedAtMs > state.ChangedAtMs,
			receipt.ChangedAtMs == state.ChangedAtMs && receipt.Type == wire.ReceiptType_RECEIPT_TYPE_JOINED:
			state = receipt
		}
	}
	return state
}
