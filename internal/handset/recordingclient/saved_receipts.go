package recordingclient

import (
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

// A run saves the receipts that are due if it ends at once: those that no store is known to have, and the end of each
// open join. It does so at the first frame of each burst and after its last, so the next run can state which tokens were
// not played, and how many frames of the others were.

const (
	savedReceiptsVersion = 1
	// receiptSaveDelay lets several receipts share a write.
	receiptSaveDelay = time.Second
	// A write of the receipts that takes longer than maxSaveDuration may have failed.
	maxSaveDuration = 200 * time.Millisecond
)

func (c *Client) scheduleReceiptSave() {
	if c.config.SaveReceipts != nil {
		c.receiptSaveTimer.ResetIfEarlier(c.getTime().Add(receiptSaveDelay))
	}
}

// SetReceiptSaveQueue takes a function that reports whether an argument of Config.SaveReceipts is not written yet.
func (c *Client) SetReceiptSaveQueue(isPending func() bool) { c.isSavePending = isPending }

// saveBeforePlayout runs before frames of token are played that the saved receipts deny. Unless the store takes that
// correction promptly, the servers get it, and then do not believe the next run. joinNumber is one that no saved count
// covers.
func (g *groupState) saveBeforePlayout(token uint64, joinNumber uint32) {
	c := g.client
	if c.saveReceipts(); c.isSavePending == nil || c.config.SaveReceipts == nil {
		return
	}
	c.env.Scheduler.AfterFunc(maxSaveDuration, func() {
		if c.config.SaveReceipts != nil && c.isSavePending() && g.findSentCount(token) < 0 {
			join := g.identifyLatestJoin()
			join.Number = joinNumber
			g.queueSavedReceipt(&wire.Receipt{Type: wire.ReceiptType_RECEIPT_TYPE_JOINED, Token: token, Join: join}, c.getTime())
			g.receiptRequest.Start(0)
		}
	})
}

func (c *Client) saveReceipts() {
	if c.receiptSaveTimer.Stop(); c.config.SaveReceipts == nil {
		return
	}
	saved := &wire.SavedReceipts{FormatVersion: savedReceiptsVersion}
	if knownAt := c.updateCallsKnownAt(); knownAt != 0 {
		saved.CallsKnownAtMs = c.env.WallClock().Add(-c.env.Scheduler.Since(knownAt)).UnixMilli()
	}
	for _, id := range wire.SortedIDs(c.groups) {
		if g := c.groups[id]; g.join != nil || len(g.receipts)+len(g.provisional) > 0 || slices.ContainsFunc(g.tokenRanges, (*tokenRange).isUncounted) {
			saved.Groups = append(saved.Groups, g.encodeReceipts())
		}
	}
	// Concatenated messages merge, so the checksum follows the only encoding of the rest. The names are valid UTF-8.
	const checksumSize = 5
	options := proto.MarshalOptions{Deterministic: true}
	encoded, _ := options.MarshalAppend(make([]byte, 0, options.Size(saved)+checksumSize), saved)
	*saved = wire.SavedReceipts{Checksum: crc32.ChecksumIEEE(encoded)}
	encoded, _ = options.MarshalAppend(encoded, saved)
	c.config.SaveReceipts(encoded)
}

func (g *groupState) encodeReceipts() *wire.SavedReceipts_Group {
	c, saved := g.client, &wire.SavedReceipts_Group{Name: g.name}
	getDate := func(queued queuedReceipt) int64 {
		return c.env.WallClock().Add(-c.env.Scheduler.Since(queued.createdAt)).UnixMilli()
	}
	addCopies := func(due []queuedReceipt) {
		for _, queued := range due {
			receipt := queued.Receipt
			if receipt.HasTime() {
				receipt = &wire.Receipt{
					Type: receipt.Type, Token: receipt.Token, ReadBackToken: receipt.ReadBackToken, Join: receipt.Join,
					ChangedAtMs: getDate(queued),
				}
			}
			saved.Receipts = append(saved.Receipts, receipt)
		}
	}
	addCopies(g.receipts)
	for _, acknowledged := range g.provisional {
		addCopies(acknowledged.receipts)
	}
	if g.join != nil && c.mayReportAbsence() {
		for _, end := range g.join.describeEnd() {
			end.ChangedAtMs, saved.Receipts = getDate(end), append(saved.Receipts, end.Receipt)
		}
	}
	for _, open := range g.tokenRanges {
		if open.isCountSaved && open.receipt == nil {
			saved.Receipts = append(saved.Receipts, &wire.Receipt{
				Type: missedReceiptTypes[open.getReason()], Token: open.lastToken, PlayedFrameCount: open.getPlayedCount(),
				IsLowerBound: true, Join: g.identifyLatestJoin(),
			})
		}
	}
	for _, token := range g.listUncountedTokens() {
		uncounted := &wire.Receipt{Type: wire.ReceiptType_RECEIPT_TYPE_JOINED, Token: token, Join: g.identifyLatestJoin()}
		saved.Receipts = append(saved.Receipts, uncounted)
	}
	return saved
}

// isUncounted reports whether a batch of the burst of r has arrived, and no count has been queued.
func (r *tokenRange) isUncounted() bool {
	return r.isSingle() && r.lastArrival != 0 && r.receipt == nil
}

// saveCount runs when no frame of r is waiting to be played, so that the next run can report how many were.
func (r *tokenRange) saveCount() {
	c := r.group.client
	isCounted := r.lastArrival != 0 && r.receipt == nil && r.isPlayedCountKnown() && r.getReason() != ReasonVoiceMessage
	if c.config.SaveReceipts != nil && !r.isCountSaved && isCounted && !r.isOutputPending() {
		r.isCountSaved = true
		c.saveReceipts()
	}
}

// invalidateSavedCount runs before the count of r can change.
func (r *tokenRange) invalidateSavedCount() {
	if r.isCountSaved {
		r.isCountSaved = false
		r.group.saveBeforePlayout(r.lastToken, r.group.joinCount+1)
	}
}

// listUncountedTokens returns the bursts of which frames may be played before the next save, or have been played and not
// counted. The servers file their receipts by token, so no wrong clock can hide them.
func (g *groupState) listUncountedTokens() (tokens []uint64) {
	for _, open := range g.tokenRanges {
		if open.isUncounted() && !open.isCountSaved {
			tokens = append(tokens, open.lastToken)
		}
	}
	if j := g.join; j != nil && j.lastToken != 0 && !slices.Contains(tokens, j.lastToken) && j.contactAt == g.client.getTime() {
		tokens = append(tokens, j.lastToken) // Its first batch has no range yet.
	}
	return tokens
}

// RestoreReceipts reports what an earlier run has passed to Config.SaveReceipts last. After an error it reports
// nothing, so the bursts around the end of that run stay unknown.
func (c *Client) RestoreReceipts(state []byte) error {
	saved := &wire.SavedReceipts{}
	err := proto.Unmarshal(state, saved)
	checksum := saved.Checksum
	saved.Checksum = 0
	switch {
	case saved.FormatVersion > savedReceiptsVersion:
		return fmt.Errorf("the saved receipts have format version %d, expected %d",
			saved.FormatVersion, savedReceiptsVersion)
	case err != nil || checksum != computeChecksum(saved):
		return fmt.Errorf("the saved receipts of %d bytes are damaged", len(state))
	}
	c.hasRestoredReceipts = c.hasRestoredReceipts || len(state) > 0
	c.restoreCallsKnownAt(saved.CallsKnownAtMs)
	for _, group := range saved.Groups {
		g := c.getOrCreateGroup(group.Name)
		g.isReportingCrash = !slices.ContainsFunc(group.Receipts, func(receipt *wire.Receipt) bool {
			return receipt.Type == wire.ReceiptType_RECEIPT_TYPE_CLOSED
		})
		for _, receipt := range group.Receipts {
			// A wall clock that was set back must not date a state in this run.
			createdAt := min(c.getTime().Add(time.UnixMilli(receipt.ChangedAtMs).Sub(c.env.WallClock())), c.startedAt)
			receipt.ChangedAtMs = 0
			g.queueReceipt(receipt, createdAt)
		}
	}
	return nil
}

// IsReportingCrash reports whether the receipts of an earlier run that was not closed are unacknowledged.
func (c *Client) IsReportingCrash() bool {
	for _, g := range c.groups {
		if g.isReportingCrash {
			return true
		}
	}
	return false
}
