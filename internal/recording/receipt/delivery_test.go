package receipt

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/wire"
)

func TestDeliveryIsTrueOrUnknown(t *testing.T) {
	const startMillis = 100_000
	type receipts = []*wire.Receipt
	played := func(frameCount uint32) *wire.Receipt {
		return &wire.Receipt{Type: wire.ReceiptType_RECEIPT_TYPE_FRAMES_LOST, Token: 1, PlayedFrameCount: frameCount}
	}
	joined := func(offsetMillis int64) *wire.Receipt {
		return &wire.Receipt{Type: wire.ReceiptType_RECEIPT_TYPE_JOINED, ChangedAtMs: startMillis + offsetMillis}
	}
	left := &wire.Receipt{Type: wire.ReceiptType_RECEIPT_TYPE_NOT_JOINED, ChangedAtMs: startMillis - 5000}
	replayed := &wire.Receipt{Type: wire.ReceiptType_RECEIPT_TYPE_REPLAYED, Token: 1}
	restarted := &wire.Receipt{Type: wire.ReceiptType_RECEIPT_TYPE_OFFLINE, Token: 1, IsLowerBound: true}
	closed := &wire.Receipt{Type: wire.ReceiptType_RECEIPT_TYPE_CLOSED, ChangedAtMs: startMillis - 5000}
	bound := &wire.Receipt{Type: wire.ReceiptType_RECEIPT_TYPE_FRAMES_LOST, Token: 1, PlayedFrameCount: 20, IsLowerBound: true}
	revokedAfter := func(offsetMillis int64) evidence {
		entry := &wire.Revocation{RevokedAtMs: startMillis + offsetMillis}
		return evidence{findRevocation: func(wire.ID) *wire.Revocation { return entry }}
	}
	for name, test := range map[string]struct {
		evidence
		own      receipts
		expected Outcome
	}{
		"all of an incomplete burst":       {own: receipts{played(50)}, expected: OutcomeLive},
		"a part":                           {own: receipts{played(49)}, expected: OutcomeFramesLost},
		"a part, corrected":                {own: receipts{played(49), played(50)}, expected: OutcomeLive},
		"a part and a replay":              {own: receipts{played(49), replayed}, expected: OutcomeReplayed},
		"a restart during the burst":       {own: receipts{restarted}, expected: OutcomeUnknown},
		"a lower bound, then its count":    {own: receipts{bound, played(20)}, expected: OutcomeFramesLost},
		"a lower bound above a count":      {own: receipts{bound, played(19)}, expected: OutcomeUnknown},
		"a lower bound after a close":      {own: receipts{closed, bound}, expected: OutcomeUnknown},
		"a part and a later run":           {own: receipts{played(49), restarted}, expected: OutcomeFramesLost},
		"closed before a later run":        {own: receipts{closed, restarted}, expected: OutcomeOffline},
		"closed, a join may be hidden":     {evidence{mayLackReports: true}, receipts{closed, restarted}, OutcomeUnknown},
		"closed, and started during":       {own: receipts{closed, joined(500), restarted}, expected: OutcomeUnknown},
		"left before a later run":          {own: receipts{left, restarted}, expected: OutcomeOtherGroup},
		"left before":                      {own: receipts{joined(-9000), left}, expected: OutcomeOtherGroup},
		"joined again before":              {own: receipts{left, joined(-1000)}, expected: OutcomeUnknown},
		"joined again during":              {own: receipts{left, joined(500)}, expected: OutcomeUnknown},
		"left before, by another clock":    {own: receipts{left, joined(-5100)}, expected: OutcomeUnknown},
		"left before, a join is in flight": {evidence{reportsDueInMillis: 1}, receipts{left}, OutcomeUnknown},
		"left before, a store is silent":   {evidence{unreachable: []string{"east"}}, receipts{left}, OutcomeUnknown},
		"left before, revoked soon after":  {revokedAfter(3000), receipts{left}, OutcomeUnknown},
		"left before, revoked much later":  {revokedAfter(60_000), receipts{left}, OutcomeOtherGroup},
		"no member":                        {evidence{members: []string{"ada"}}, nil, OutcomeNotMember},
		"the members are unknown":          {expected: OutcomeUnknown},
	} {
		test.info = &wire.BurstInfo{Token: 1, Talker: "ada", StartedAtMs: startMillis, ExpiresAtMs: 1, FrameCount: 50}
		test.receipts = map[wire.ID]receipts{wire.HandsetID("bo"): test.own}
		assert.Equal(t, test.expected, test.judge("bo").Outcome, name)
	}
}
