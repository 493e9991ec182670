package receipt

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/recording/archive"
	"ringtalk/internal/recording/ingest"
	"ringtalk/internal/recording/query"
	"ringtalk/internal/recording/replication"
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

const (
	// reportDuration is how long after a burst the receipts of a handset with coverage are stored.
	reportDuration = 15 * time.Second
	// Two servers may date one change of state up to clockAllowance apart.
	clockAllowance = 250 * time.Millisecond
)

const unknownPhrase = "may or may not have heard the burst: "

// Delivery answers whether one handset heard one burst.
type Delivery struct {
	Handset string `json:"handset"`
	// DisplayName is the handset's display name at the time of the burst. The admin API sets it.
	DisplayName string  `json:"display_name,omitempty"`
	Outcome     Outcome `json:"outcome"`
	// StartedAt is the start of the burst.
	StartedAt time.Time `json:"-"`
	// Since is when the handset was closed or left the group, if Outcome follows from that.
	Since time.Time `json:"since,omitzero"`
	// IsMembershipUnknown means that the directory did not name the burst's members, so a list may lack some.
	IsMembershipUnknown bool `json:"is_membership_unknown,omitempty"`
	// MayLackReports means that both servers that store a report of the handset may not have answered.
	MayLackReports bool `json:"may_lack_reports,omitempty"`
	// IsReplayed is also set if the handset had heard the burst live.
	IsReplayed bool `json:"is_replayed"`
	// PlayedFrameCount counts the frames that were played live.
	PlayedFrameCount int `json:"played_frame_count"`
	FrameCount       int `json:"frame_count"`
	// Explanation is a sentence for a dispatcher.
	Explanation string `json:"explanation"`
}

// evidence is what the stores have about one burst.
type evidence struct {
	info     *wire.BurstInfo
	receipts map[wire.ID][]*wire.Receipt
	// unreachable names the servers that may have further receipts.
	unreachable    []string
	mayLackReports bool
	// members are those at the grant, sorted. It is empty if they are unknown.
	members []string
	// isRecent says that a handset with coverage may not have reported yet.
	isRecent bool
}

// FetchDelivery says whether one handset heard a burst.
func (s *Service) FetchDelivery(group string, token uint64, handset string, done func(Delivery, error)) {
	if err := directory.ValidateName("handset", handset); err != nil {
		done(Delivery{}, err)
		return
	}
	s.collectEvidence(group, token, wire.HandsetID(handset).Bytes(), func(e *evidence, err error) {
		if err != nil {
			done(Delivery{}, err)
			return
		}
		if delivery := e.judge(handset); delivery.Outcome != OutcomeUnknown && delivery.Since.IsZero() {
			done(delivery, nil)
			return
		}
		s.addMembers(e, func() { done(e.judge(handset), nil) })
	})
}

// FetchDeliveries is FetchDelivery for each member at the time of the burst and each handset that reported on
// it, sorted by name. While the group's range has no majority, it has only the latter.
func (s *Service) FetchDeliveries(group string, token uint64, done func([]Delivery, error)) {
	s.collectEvidence(group, token, nil, func(e *evidence, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		s.addMembers(e, func() {
			var deliveries []Delivery
			for _, handset := range e.listHandsets() {
				deliveries = append(deliveries, e.judge(handset))
			}
			done(deliveries, nil)
		})
	})
}

// collectEvidence reads the receipts of handset, or of all handsets if it is nil.
func (s *Service) collectEvidence(group string, token uint64, handset []byte, done func(*evidence, error)) {
	if err := directory.ValidateName("group", group); err != nil {
		done(nil, err)
		return
	}
	id := wire.GroupID(group)
	s.Bursts.ListBursts(ingest.NewBurstKey(id, token, replication.AskStoresOrEveryone), func(l *ingest.Listing) {
		switch {
		case len(l.Bursts) > 0 && l.Bursts[0].StartedAtMs != 0 && (l.Bursts[0].IsComplete() || !l.MayLackConfirmed):
			s.collectReceipts(proto.CloneOf(l.Bursts[0]), handset, done)
		case l.IsPartial:
			done(nil, fmt.Errorf("the servers that store burst %d of group %q do not answer", token, group))
		default:
			done(nil, query.NewNotFoundError(group, token))
		}
	})
}

func (s *Service) collectReceipts(info *wire.BurstInfo, handset []byte, done func(*evidence, error)) {
	e := &evidence{
		info: info, receipts: map[wire.ID][]*wire.Receipt{},
		isRecent: s.getWallMillis()-info.GetEndMillis() < reportDuration.Milliseconds(),
	}
	request := &wire.ArchiveCall{Method: &wire.ArchiveCall_Receipts_{Receipts: &wire.ArchiveCall_Receipts{
		Group: wire.GroupID(info.Group).Bytes(), Handset: handset, Token: info.Token,
		FromMs: info.StartedAtMs, ToMs: info.GetEndMillis() + wire.PlayoutAllowance.Milliseconds(),
	}}}
	s.Store.AskStores(replication.NewDispatcherQuery(info.Group, request, func(_ wire.ID, result *wire.ArchiveResult) {
		for _, receipt := range result.Receipts {
			sender := cmp.Or(wire.ParseID(handset), archive.GetHandset(receipt))
			e.receipts[sender] = append(e.receipts[sender], receipt)
		}
	}), func(silent []wire.ID) {
		var err error
		if s.Store.MayHideRecords(silent) {
			e.unreachable, err = s.Store.NameServers(silent)
			e.mayLackReports = s.Store.MayHideBothCopies(silent)
		}
		done(e, err)
	})
}

func (s *Service) addMembers(e *evidence, done func()) {
	s.Directory.FetchMembersAt(wire.GroupID(e.info.Group), e.info.GroupVersion, func(names []string, _ error) {
		e.members = names
		done()
	})
}

func (e *evidence) listHandsets() []string {
	names := append(slices.Clone(e.members), e.info.Talker)
	for _, receipts := range e.receipts {
		for _, receipt := range receipts {
			if receipt.Token != 0 && receipt.Handset != "" {
				names = append(names, receipt.Handset)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func hasReceipt(receipts []*wire.Receipt, receiptType wire.ReceiptType) bool {
	return slices.ContainsFunc(receipts, func(receipt *wire.Receipt) bool { return receipt.Type == receiptType })
}

// countReplayedFrames returns the frames of the longest replay, and whether those are all that the recording has now.
func (e *evidence) countReplayedFrames(receipts []*wire.Receipt) (frameCount uint32, isWhole bool) {
	for _, receipt := range receipts {
		if receipt.Type == wire.ReceiptType_RECEIPT_TYPE_REPLAYED { // Stored receipts of protocol version 2 have no count.
			frameCount = max(frameCount, cmp.Or(receipt.ReplayedFrameCount, e.info.PresentFrameCount))
			isWhole = frameCount >= e.info.PresentFrameCount
		}
	}
	return frameCount, isWhole
}

func (e *evidence) judge(handset string) Delivery {
	receipts := e.receipts[wire.HandsetID(handset)]
	replayedCount, isReplayed := e.countReplayedFrames(receipts)
	delivery := Delivery{
		Handset: handset, FrameCount: int(e.info.FrameCount), IsReplayed: isReplayed,
		StartedAt: time.UnixMilli(e.info.StartedAtMs).UTC(), IsMembershipUnknown: len(e.members) == 0,
		MayLackReports: e.mayLackReports,
	}
	for _, receipt := range receipts {
		playedCount := receipt.PlayedFrameCount
		if receipt.Type == wire.ReceiptType_RECEIPT_TYPE_LIVE { // Stored receipts of protocol version 1 have no count.
			playedCount = cmp.Or(playedCount, e.info.FrameCount)
		}
		delivery.PlayedFrameCount = max(delivery.PlayedFrameCount, int(playedCount))
	}
	var phrase string
	if delivery.Outcome, phrase = e.explainReport(delivery, dropSupersededBounds(receipts)); phrase == "" {
		delivery.Outcome, phrase, delivery.Since = e.explainSilence(handset, receipts)
	} else if delivery.Outcome == OutcomeUnknown && delivery.PlayedFrameCount == 0 && !e.isRecent && !e.mayLackReports {
		// The report is from a later run. The stored states can show that no earlier one was joined.
		if outcome, statePhrase, since := e.explainState(receipts); statePhrase != "" {
			delivery.Outcome, phrase, delivery.Since = outcome, statePhrase, since
		}
	}
	switch {
	case delivery.Outcome == OutcomeLive || delivery.Outcome == OutcomeTalker:
	case !isReplayed && replayedCount > 0:
		delivery.Outcome, delivery.Since = OutcomeFramesLost, time.Time{}
		phrase = fmt.Sprintf("played %d of %d frames live, and replayed the recording when it had only %d",
			delivery.PlayedFrameCount, delivery.FrameCount, replayedCount)
	case !isReplayed:
	case delivery.Outcome == OutcomeUnknown || delivery.Outcome == OutcomeNotMember:
		delivery.Outcome, phrase = OutcomeReplayed, "replayed the recording"
	default:
		delivery.Outcome, phrase = OutcomeReplayed, phrase+", and replayed the recording"
	}
	if slices.Contains([]Outcome{OutcomeOffline, OutcomeOtherGroup, OutcomeFramesLost}, delivery.Outcome) && replayedCount == 0 {
		phrase += "; it has reported no replay"
	}
	delivery.Explanation = fmt.Sprintf("%s %s.", handset, phrase)
	return delivery
}

// explainReport returns what the handset has said about the burst's live audio.
func (e *evidence) explainReport(delivery Delivery, receipts []*wire.Receipt) (Outcome, string) {
	share := fmt.Sprintf("played %d of %d frames live", delivery.PlayedFrameCount, delivery.FrameCount)
	switch hasPlayedAll := delivery.PlayedFrameCount >= max(delivery.FrameCount, 1); {
	case e.info.Talker == delivery.Handset:
		return OutcomeTalker, "is the talker"
	case hasPlayedAll && (e.info.IsFinal || hasReceipt(receipts, wire.ReceiptType_RECEIPT_TYPE_LIVE)):
		return OutcomeLive, "played the whole burst live"
	case hasPlayedAll:
		return OutcomeLive, "played live all that reached the servers; the talker may have said more"
	case slices.ContainsFunc(receipts, (*wire.Receipt).GetIsLowerBound):
		return OutcomeUnknown, unknownPhrase + "no report covers all of it, and one run " + share
	case hasReceipt(receipts, wire.ReceiptType_RECEIPT_TYPE_OTHER_GROUP):
		return OutcomeOtherGroup, "was on another group and " + share
	case hasReceipt(receipts, wire.ReceiptType_RECEIPT_TYPE_FRAMES_LOST), delivery.PlayedFrameCount > 0:
		return OutcomeFramesLost, "lost frames and " + share
	case hasReceipt(receipts, wire.ReceiptType_RECEIPT_TYPE_OFFLINE):
		return OutcomeOffline, "was out of contact and played nothing of the burst live"
	}
	return OutcomeUnknown, ""
}

// dropSupersededBounds omits each lower bound that an exact count reaches. The run of that count covered the whole burst.
func dropSupersededBounds(receipts []*wire.Receipt) []*wire.Receipt {
	return slices.DeleteFunc(slices.Clone(receipts), func(bound *wire.Receipt) bool {
		return bound.IsLowerBound && slices.ContainsFunc(receipts, func(other *wire.Receipt) bool {
			isExactCount := other.Token != 0 && !other.IsLowerBound && other.Type != wire.ReceiptType_RECEIPT_TYPE_REPLAYED
			return isExactCount && other.PlayedFrameCount >= bound.PlayedFrameCount
		})
	})
}

// explainState returns what follows from a state that lasted throughout the burst. phrase is empty without one.
func (e *evidence) explainState(receipts []*wire.Receipt) (_ Outcome, phrase string, since time.Time) {
	switch state := e.findLastingState(receipts); state.GetType() {
	case wire.ReceiptType_RECEIPT_TYPE_CLOSED:
		return OutcomeOffline, "had disconnected before the burst", time.UnixMilli(state.ChangedAtMs).UTC()
	case wire.ReceiptType_RECEIPT_TYPE_NOT_JOINED:
		return OutcomeOtherGroup, "was not listening to this group", time.UnixMilli(state.ChangedAtMs).UTC()
	default:
		return OutcomeUnknown, "", since
	}
}

// explainSilence returns what follows for a handset that has said nothing about the burst's live audio.
func (e *evidence) explainSilence(
	handset string, receipts []*wire.Receipt,
) (_ Outcome, phrase string, since time.Time) {
	stateOutcome, statePhrase, stateSince := e.explainState(receipts)
	switch _, isMember := slices.BinarySearch(e.members, handset); {
	case len(e.members) > 0 && !isMember:
		return OutcomeNotMember, "was not a member of the group at the start of the burst, and has reported nothing", since
	case !e.info.IsRecorded():
		phrase = "recording is off for the group"
	case len(e.unreachable) > 0:
		phrase = "its report may be on " + strings.Join(e.unreachable, ", ") + ", which did not answer"
	case e.isRecent:
		phrase = fmt.Sprintf("it has not reported yet, which takes up to %.0f s with coverage", reportDuration.Seconds())
	case statePhrase != "":
		return stateOutcome, statePhrase, stateSince
	default:
		phrase = "it has reported nothing about it"
	}
	return OutcomeUnknown, unknownPhrase + phrase, since
}

// findLastingState returns the handset's state at the start of the burst, or nil if it is unknown or
// the handset may have been joined at any time during the burst.
func (e *evidence) findLastingState(receipts []*wire.Receipt) (state *wire.Receipt) {
	for _, receipt := range receipts {
		if receipt.ChangedAtMs <= e.info.StartedAtMs && receipt.ChangedAtMs > state.GetChangedAtMs() {
			state = receipt
		}
	}
	mayFollowState := func(receipt *wire.Receipt) bool {
		return receipt.Type == wire.ReceiptType_RECEIPT_TYPE_JOINED &&
			receipt.ChangedAtMs >= state.GetChangedAtMs()-clockAllowance.Milliseconds()
	}
	if slices.ContainsFunc(receipts, mayFollowState) {
		return nil
	}
	return state
}
