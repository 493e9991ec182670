package receipt

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

const unknownPhrase = "may or may not have heard the burst: "

// finding is the answer about a burst's live audio.
type finding struct {
	outcome Outcome
	// phrase follows the handset's name.
	phrase string
	// state is the handset's last report if the outcome follows from that or is unknown, and otherwise nil.
	state *wire.Receipt
}

// judge combines the receipts of handset. A count of played frames outranks what follows from its joins.
func (e *evidence) judge(handset string) Delivery {
	receipts := removeRevisedCounts(e.receipts[wire.HandsetID(handset)])
	replayedCount, isReplayed := e.countReplayedFrames(receipts)
	delivery := Delivery{
		Handset: handset, DisplayName: e.getDisplayName(handset), FrameCount: int(e.info.FrameCount), IsReplayed: isReplayed,
		StartedAt: time.UnixMilli(e.info.StartedAtMs).UTC(), PlayedFrameCount: e.countPlayedFrames(receipts),
		IsMembershipUnknown: e.isMembershipUnknown, HasNoMemberList: e.hasNoMemberList(),
		HolderVersions: wire.DecodeHolderVersions(e.info.HolderVersions),
	}
	if e.info.IsVoiceMessage() {
		return e.markChanges(e.judgeVoiceMessage(delivery), false)
	}
	joins := newJoinHistory(e.info, receipts)
	live := e.explainLiveAudio(delivery, receipts, joins)
	if delivery.Outcome = live.outcome; live.state != nil {
		delivery.Since = time.UnixMilli(live.state.ChangedAtMs + int64(live.state.Join.GetContactDelayMs())).UTC()
	}
	switch phrase := &live.phrase; {
	case live.outcome == OutcomeLive || live.outcome == OutcomeTalker:
	case isReplayed && (live.outcome == OutcomeUnknown || live.outcome == OutcomeNotMember):
		delivery.Outcome, *phrase = OutcomeReplayed, "replayed the recording"
	case isReplayed:
		delivery.Outcome, *phrase = OutcomeReplayed, *phrase+", and replayed the recording"
	case replayedCount > 0 && (live.outcome == OutcomeSoundOff || live.outcome == OutcomeSuspended):
		*phrase += fmt.Sprintf(", and replayed the recording when it had only %d", replayedCount)
	case replayedCount > 0:
		delivery.Outcome, delivery.Since = OutcomeFramesLost, time.Time{}
		*phrase = fmt.Sprintf("played %d of %d frames live, and replayed the recording when it had only %d",
			delivery.PlayedFrameCount, delivery.FrameCount, replayedCount)
	case live.outcome != OutcomeUnknown && live.outcome != OutcomeNotMember:
		*phrase += "; it has reported no replay"
	}
	delivery.Explanation = fmt.Sprintf("%s %s.", handset, live.phrase)
	if e.info.IsOrder {
		delivery.addAnswers(receipts, e.readBackTalkers)
	}
	covering := joins.findCoveringState(getPlayoutEndMillis(e.info))
	// A run that has missed a burst during a join also sends a count, which says whether it had contact.
	_, isIdle := idleFindings[live.state.GetType()]
	awaitsCount := !isIdle && covering.GetJoin().GetRunId() == live.state.GetJoin().GetRunId()
	return e.markChanges(delivery, live.state != nil && !delivery.IsHeard() && (covering == nil || awaitsCount))
}

// markChanges says what can still change delivery. awaitsReport means that a report of the handset can.
func (e *evidence) markChanges(delivery Delivery, awaitsReport bool) Delivery {
	isUnknown := delivery.Outcome == OutcomeUnknown
	delivery.MayLackReports = e.mayLackReports || e.mayLackReadBacks ||
		isUnknown && (len(e.unreachable) > 0 || e.unreadRecords[delivery.Handset])
	isSettled := delivery.IsHeard() && e.info.IsComplete() && !e.isRecent() || delivery.Outcome == OutcomeTalker
	delivery.MayChange = isUnknown || awaitsReport || delivery.MayLackReports || e.isMembershipUnknown ||
		!isSettled && (e.isRecent() || len(e.unreachable) > 0 || !e.info.IsComplete())
	if delivery.MayChange {
		delivery.ReportsDueInMs = e.reportsDueInMillis
	}
	return delivery
}

// removeRevisedCounts omits the counts that the handset has lowered since.
func removeRevisedCounts(receipts []*wire.Receipt) []*wire.Receipt {
	var revision, playedCount uint32
	for _, receipt := range receipts {
		if receipt.Revision > revision || receipt.Revision == revision && receipt.PlayedFrameCount > playedCount {
			revision, playedCount = receipt.Revision, receipt.PlayedFrameCount
		}
	}
	if revision == 0 {
		return receipts
	}
	return slices.DeleteFunc(slices.Clone(receipts), func(receipt *wire.Receipt) bool {
		return receipt.Revision < revision && receipt.PlayedFrameCount > playedCount
	})
}

func hasReceipt(receipts []*wire.Receipt, receiptType wire.ReceiptType) bool {
	return slices.ContainsFunc(receipts, func(receipt *wire.Receipt) bool { return receipt.Type == receiptType })
}

// countReplayedFrames returns the frames of the longest replay, and whether those are all that the recording has now.
func (e *evidence) countReplayedFrames(receipts []*wire.Receipt) (frameCount uint32, isWhole bool) {
	for _, receipt := range receipts {
		// Stored receipts of protocol version 2 have no count.
		if receipt.Type == wire.ReceiptType_RECEIPT_TYPE_REPLAYED {
			frameCount = max(frameCount, cmp.Or(receipt.ReplayedFrameCount, e.info.PresentFrameCount))
			isWhole = frameCount >= e.info.PresentFrameCount
		}
	}
	return frameCount, isWhole
}

func (e *evidence) countPlayedFrames(receipts []*wire.Receipt) (frameCount int) {
	for _, receipt := range receipts {
		playedCount := receipt.PlayedFrameCount
		if receipt.Type == wire.ReceiptType_RECEIPT_TYPE_LIVE { // Stored receipts of protocol version 1 have no count.
			playedCount = cmp.Or(playedCount, e.info.FrameCount)
		}
		frameCount = max(frameCount, int(playedCount))
	}
	return frameCount
}

func (e *evidence) explainLiveAudio(delivery Delivery, receipts []*wire.Receipt, joins joinHistory) finding {
	_, isMember := slices.BinarySearch(e.members, delivery.Handset)
	isOutsider := len(e.members) > 0 && !isMember
	gap := e.explainGap(delivery.Handset, joins)
	// A handset that was no member at the grant had no join then.
	joins.isComplete = (joins.isComplete || isOutsider) && gap == ""
	absence, isAbsent := joins.explainAbsence()
	if isAbsent && e.outageEndMillis != 0 && !joins.isRepeatedAfter(min(e.outageEndMillis, getPlayoutEndMillis(e.info))) {
		isAbsent, gap = false, "servers could not store reports during the burst, and no later report covers that time"
	}
	counts := selectCounts(receipts, joins)
	if isAbsent && delivery.PlayedFrameCount == 0 {
		counts = slices.DeleteFunc(counts, (*wire.Receipt).GetIsLowerBound)
	}
	switch reported, missingAccess := e.explainCounts(delivery, counts), e.explainMissingAccess(delivery.Handset, receipts); {
	case reported.phrase != "" && (missingAccess == "" || reported.outcome != OutcomeUnknown || delivery.PlayedFrameCount > 0):
		return reported
	case isOutsider && !joins.hasLateJoin:
		phrase := "was not a member of the group at the start of the burst, and has reported nothing"
		return finding{outcome: OutcomeNotMember, phrase: phrase}
	case missingAccess != "" && !joins.hasLateJoin:
		return finding{outcome: OutcomeOffline, phrase: missingAccess}
	case isAbsent:
		return absence
	case gap == "" && e.unreadRecords[delivery.Handset]:
		gap = "it has reported nothing about it, and the range with its record did not answer"
	}
	return finding{OutcomeUnknown, unknownPhrase + cmp.Or(gap, "it has reported nothing about it"), joins.findLastState()}
}

// explainGap returns why a receipt of handset may be missing, or the empty string.
func (e *evidence) explainGap(handset string, joins joinHistory) string {
	switch {
	case !e.info.IsRecorded():
		return "recording is off for the group"
	case len(e.unreachable) > 0 || e.mayLackReports:
		return "its report may be on " + strings.Join(e.unreachable, ", ") + ", which did not answer"
	case e.precedesDoubleLoss:
		return "its report may have been lost together with two servers"
	case e.isRecent():
		return fmt.Sprintf("it has not reported yet, which takes up to %.0f s with coverage", reportDuration.Seconds())
	case e.wasRevokedBeforeItsReport(handset):
		return "it was revoked before its report was due"
	case slices.ContainsFunc(e.ambiguousDates, joins.hasDateWithin):
		return "the servers' clocks were changed or differed near the burst or near its last report"
	}
	return ""
}

// wasRevokedBeforeItsReport reports whether handset lost its access so near the burst that it may have played some of
// it, and could then not say so.
func (e *evidence) wasRevokedBeforeItsReport(handset string) bool {
	if e.findRevocation == nil {
		return false
	}
	entry, margin := e.findRevocation(wire.HandsetID(handset)), reportDuration.Milliseconds()
	return slices.ContainsFunc(append(slices.Clone(entry.GetFormerAccess()), entry), func(access *wire.Revocation) bool {
		return access.GetRevokedAtMs() > e.info.StartedAtMs-margin && access.GetRevokedAtMs() < e.info.GetEndMillis()+margin
	})
}

// selectCounts returns the receipts about the live audio. A lower bound becomes exact if it covers every join that may
// have played the burst. It is omitted if an exact count reaches it, because the run of that count covered the burst.
func selectCounts(receipts []*wire.Receipt, joins joinHistory) (counts []*wire.Receipt) {
	for _, receipt := range receipts {
		if receipt.IsLowerBound && joins.isExact(receipt, receipts) {
			receipt = proto.CloneOf(receipt)
			receipt.IsLowerBound = false
		}
		isCount := receipt.Type != wire.ReceiptType_RECEIPT_TYPE_REPLAYED && !receipt.IsAnswer() && !isUncountedPlayout(receipt)
		if receipt.Token != 0 && isCount {
			counts = append(counts, receipt)
		}
	}
	return slices.DeleteFunc(slices.Clone(counts), func(bound *wire.Receipt) bool {
		return bound.IsLowerBound && slices.ContainsFunc(counts, func(other *wire.Receipt) bool {
			return !other.IsLowerBound && other.PlayedFrameCount >= bound.PlayedFrameCount
		})
	})
}

// explainCounts returns what the handset has said about the burst's live audio. The phrase is empty if that is nothing.
func (e *evidence) explainCounts(delivery Delivery, counts []*wire.Receipt) (found finding) {
	share := fmt.Sprintf("played %d of %d frames live", delivery.PlayedFrameCount, delivery.FrameCount)
	switch hasPlayedAll := delivery.PlayedFrameCount >= max(delivery.FrameCount, 1); {
	case e.info.Talker == delivery.Handset:
		found.outcome, found.phrase = OutcomeTalker, "is the talker"
	case hasPlayedAll && (e.info.IsFinal || hasReceipt(counts, wire.ReceiptType_RECEIPT_TYPE_LIVE)):
		found.outcome, found.phrase = OutcomeLive, "played the whole burst live"
	case hasPlayedAll:
		found.outcome, found.phrase = OutcomeLive,
			"played live all that reached the servers; the talker may have said more"
	case slices.ContainsFunc(counts, (*wire.Receipt).GetIsLowerBound):
		found.outcome, found.phrase = OutcomeUnknown, unknownPhrase+"no report covers all of it, and one run "+share
	case hasReceipt(counts, wire.ReceiptType_RECEIPT_TYPE_SUSPENDED):
		found.outcome, found.phrase = OutcomeSuspended, "was suspended by its device and "+share
	case hasReceipt(counts, wire.ReceiptType_RECEIPT_TYPE_SOUND_OFF):
		found.outcome, found.phrase = OutcomeSoundOff, "had its sound off and "+share
	case hasReceipt(counts, wire.ReceiptType_RECEIPT_TYPE_OTHER_GROUP):
		found.outcome, found.phrase = OutcomeOtherGroup, "was on another group and "+share
	case hasReceipt(counts, wire.ReceiptType_RECEIPT_TYPE_FRAMES_LOST), delivery.PlayedFrameCount > 0:
		found.outcome, found.phrase = OutcomeFramesLost, "lost frames and "+share
	case hasReceipt(counts, wire.ReceiptType_RECEIPT_TYPE_OFFLINE):
		found.outcome, found.phrase = OutcomeOffline, "was out of contact and played nothing of the burst live"
	}
	return found
}
