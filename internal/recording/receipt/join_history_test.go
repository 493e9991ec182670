package receipt

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/wire"
)

// The burst of these tests has the token 7, and lasts one second from burstStartMillis.
const burstStartMillis = 100_000

func newState(receiptType wire.ReceiptType, offsetMillis int64, join *wire.JoinInterval) *wire.Receipt {
	return &wire.Receipt{Type: receiptType, ChangedAtMs: burstStartMillis + offsetMillis, Join: join}
}

func newStart(offsetMillis int64, runID, afterToken uint64) *wire.Receipt {
	join := &wire.JoinInterval{RunId: runID, AfterToken: afterToken}
	return newState(wire.ReceiptType_RECEIPT_TYPE_JOINED, offsetMillis, join)
}

// newInformedStart begins a join of run 2.
func newInformedStart(offsetMillis int64, grantedToken uint64) *wire.Receipt {
	join := &wire.JoinInterval{RunId: 2, GrantedToken: grantedToken}
	return newState(wire.ReceiptType_RECEIPT_TYPE_JOINED, offsetMillis, join)
}

// newEnd ends the join of run 1.
func newEnd(offsetMillis int64, lastToken uint64) *wire.Receipt {
	join := &wire.JoinInterval{RunId: 1, LastToken: lastToken}
	return newState(wire.ReceiptType_RECEIPT_TYPE_JOIN_ENDED, offsetMillis, join)
}

func newBound(runID uint64, frameCount uint32) *wire.Receipt {
	return &wire.Receipt{
		Type: wire.ReceiptType_RECEIPT_TYPE_FRAMES_LOST, Token: 7, PlayedFrameCount: frameCount,
		IsLowerBound: true, Join: &wire.JoinInterval{RunId: runID},
	}
}

func TestTokensOfAJoinDecideWhetherItMayHavePlayedABurst(t *testing.T) {
	joined, left := newStart(-9000, 1, 0), newState(wire.ReceiptType_RECEIPT_TYPE_NOT_JOINED, -5000, nil)
	leftDuring := newState(wire.ReceiptType_RECEIPT_TYPE_NOT_JOINED, 100, nil)
	withoutTokens := newState(wire.ReceiptType_RECEIPT_TYPE_JOIN_ENDED, -2000, nil)
	soundOff := &wire.Receipt{Type: wire.ReceiptType_RECEIPT_TYPE_SOUND_OFF, Token: 7}
	lost := &wire.Receipt{Type: wire.ReceiptType_RECEIPT_TYPE_FRAMES_LOST, Token: 7}
	uncounted := &wire.Receipt{Type: wire.ReceiptType_RECEIPT_TYPE_JOINED, Token: 7, Join: &wire.JoinInterval{RunId: 2}}
	emptyJoin := &wire.JoinInterval{RunId: 1, Number: 1, AfterToken: 9}
	rejoined := newState(wire.ReceiptType_RECEIPT_TYPE_JOINED, -5000, emptyJoin)
	leftAfterJoin := func(number uint32) *wire.Receipt {
		return newState(wire.ReceiptType_RECEIPT_TYPE_NOT_JOINED, -5000, &wire.JoinInterval{RunId: 1, Number: number})
	}
	type receipts = []*wire.Receipt
	for name, test := range map[string]struct {
		own      receipts
		expected Outcome
	}{
		"the join is open":                   {receipts{joined}, OutcomeUnknown},
		"it ended with an earlier token":     {receipts{joined, newEnd(-2000, 6)}, OutcomeOffline},
		"it began just after a leave":        {receipts{left, newStart(-4900, 1, 0), newEnd(-4900, 6)}, OutcomeOffline},
		"it ended with this token":           {receipts{joined, newEnd(100, 7)}, OutcomeUnknown},
		"the token outranks a wrong date":    {receipts{joined, newEnd(-2000, 7)}, OutcomeUnknown},
		"an old server dropped the tokens":   {receipts{joined, withoutTokens}, OutcomeUnknown},
		"it was left before a frame arrived": {receipts{joined, newEnd(-2000, 6), leftDuring}, OutcomeOtherGroup},
		"a join began after the token":       {receipts{left, newStart(2000, 1, 7)}, OutcomeOtherGroup},
		"a repetition adds that token": {receipts{left, newStart(2000, 1, 0), newStart(2001, 1, 7)},
			OutcomeOtherGroup},
		"it began before the token":          {receipts{left, newStart(2000, 1, 6)}, OutcomeUnknown},
		"the state before it is unknown":     {receipts{newStart(2000, 1, 7)}, OutcomeUnknown},
		"a bound covers the only join":       {receipts{joined, newEnd(100, 7), newBound(1, 20)}, OutcomeFramesLost},
		"the start of that join has expired": {receipts{newEnd(100, 7), newBound(1, 20)}, OutcomeFramesLost},
		"a crashed run may have played more": {receipts{joined, newStart(500, 2, 6), newBound(2, 20)},
			OutcomeUnknown},
		"the earlier run counted no frame": {receipts{joined, newStart(500, 2, 6), newBound(1, 0), newBound(2, 20)},
			OutcomeFramesLost},
		"another run, whose start is missing, has played": {receipts{joined, newBound(1, 20), newBound(2, 9)},
			OutcomeUnknown},
		"the burst is dated after a join that saw it": {receipts{newInformedStart(-60_000, 7), newBound(2, 20)},
			OutcomeUnknown},
		"that join saw only the previous token": {receipts{newInformedStart(-60_000, 6), newBound(2, 20)},
			OutcomeFramesLost},
		"it left and joined in one millisecond": {receipts{rejoined, leftAfterJoin(0)}, OutcomeOffline},
		"it joined and left in one millisecond": {receipts{leftAfterJoin(1), rejoined}, OutcomeOtherGroup},
		"a misdated run crashed in the burst":   {receipts{left, uncounted}, OutcomeUnknown},
		"that run followed one with a count":    {receipts{joined, newBound(1, 20), uncounted}, OutcomeUnknown},
		"it left around a step of the clocks": {receipts{newState(wire.ReceiptType_RECEIPT_TYPE_NOT_JOINED, -75_000, nil)},
			OutcomeUnknown},
		"its reply came after the grant":       {receipts{newInformedStart(-1000, 7), newBound(2, 20)}, OutcomeFramesLost},
		"the page's reason outranks another's": {receipts{lost, soundOff}, OutcomeSoundOff},
	} {
		e := evidence{
			info: &wire.BurstInfo{
				Token: 7, Talker: "ada", StartedAtMs: burstStartMillis, ExpiresAtMs: 1, FrameCount: 50,
			},
			receipts:       map[wire.ID]receipts{wire.HandsetID("bo"): test.own},
			ambiguousDates: []*wire.DateInterval{{FirstMs: burstStartMillis - 80_000, LastMs: burstStartMillis - 70_000}},
		}
		assert.Equal(t, test.expected, e.judge("bo").Outcome, name)
	}
}

func TestHandsetWasUnenrolledOnlyBeforeItsFirstCertificate(t *testing.T) {
	for name, test := range map[string]struct {
		record   *wire.HandsetRecord
		expected bool
	}{
		"it has no record":        {nil, false},
		"its code is unused":      {&wire.HandsetRecord{IsDefined: true}, true},
		"it enrolled later":       {&wire.HandsetRecord{IsEnrolled: true, EnrolledAtS: 101}, true},
		"it enrolled before":      {&wire.HandsetRecord{IsEnrolled: true, EnrolledAtS: 99}, false},
		"it replaced a device":    {&wire.HandsetRecord{IsEnrolled: true, EnrolledAtS: 101, MinIssuedAtS: 101}, false},
		"it was deleted with one": {&wire.HandsetRecord{LastIssuedAtS: 50, MinIssuedAtS: 101}, false},
	} {
		assert.Equal(t, test.expected, wasUnenrolled(test.record, burstStartMillis), name)
	}
}

func TestHandsetWasRevokedOnlyUntilItsNextEnrollment(t *testing.T) {
	former := []*wire.Revocation{{RevokedAtMs: 50_000, ReplacedAtMs: 200_000}}
	for name, test := range map[string]struct {
		record   *wire.HandsetRecord
		expected bool
	}{
		"it is revoked":           {&wire.HandsetRecord{IsRevoked: true, RevokedAtMs: 50_000}, true},
		"it was revoked later":    {&wire.HandsetRecord{IsRevoked: true, RevokedAtMs: 150_000}, false},
		"it enrolled again later": {&wire.HandsetRecord{RevokedAtMs: 50_000, EnrolledAtS: 200, FormerAccess: former}, true},
		"it replaced its device":  {&wire.HandsetRecord{RevokedAtMs: 50_000, EnrolledAtS: 50, FormerAccess: former}, false},
		"it lost only its role":   {&wire.HandsetRecord{RevokedAtMs: 50_000, EnrolledAtS: 10}, false},
	} {
		assert.Equal(t, test.expected, wasRevoked(test.record, burstStartMillis, burstStartMillis+1000), name)
	}
}

func TestRevocationThatALaterStateContradictsIsNoEvidence(t *testing.T) {
	for joinOffset, expected := range map[int64]Outcome{-90_000: OutcomeOffline, -5000: OutcomeUnknown} {
		e := evidence{
			info:           &wire.BurstInfo{Token: 7, StartedAtMs: burstStartMillis, ExpiresAtMs: 1},
			receipts:       map[wire.ID][]*wire.Receipt{wire.HandsetID("bo"): {newStart(joinOffset, 1, 0)}},
			records:        map[string]*wire.HandsetRecord{"bo": {IsRevoked: true, RevokedAtMs: burstStartMillis - 60_000}},
			mayLackChanges: func(string) bool { return false },
		}
		assert.Equal(t, expected, e.judge("bo").Outcome)
	}
}

func TestFailedReadOfARecordIsMarked(t *testing.T) {
	e := evidence{info: &wire.BurstInfo{Token: 7, ExpiresAtMs: 1}, unreadRecords: map[string]bool{"bo": true}}
	assert.True(t, e.judge("bo").MayLackReports)
	assert.False(t, e.judge("cy").MayLackReports)
}
