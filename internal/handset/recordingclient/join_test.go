package recordingclient

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

func (f *fixture) deliverPlayableBatch(token uint64) {
	frames := []wire.Frame{{Expiry: f.getTime().Add(playoutTimeout)}}
	f.ObserveBatch(wire.ServerID("east"), &wire.FrameBatch{Group: f.group.id, Token: token, Frames: frames})
}

// listEndedJoins returns the lastToken of each queued end of a join.
func (f *fixture) listEndedJoins() (lastTokens []uint64) {
	for _, queued := range f.group.receipts {
		if queued.Type == wire.ReceiptType_RECEIPT_TYPE_JOIN_ENDED {
			lastTokens = append(lastTokens, queued.Join.LastToken)
		}
	}
	return lastTokens
}

func TestNextRunEndsTheJoinAtTheTokenThatWasSavedBeforeItsPlayout(t *testing.T) {
	var saved []byte
	crashed := newFixture(t, Config{SaveReceipts: func(state []byte) { saved = state }})
	crashed.deliverPlayableBatch(4)

	next := newFixture(t, Config{})
	require.NoError(t, next.RestoreReceipts(saved))
	assert.Equal(t, []uint64{4}, next.listEndedJoins())
	assert.True(t, next.IsReportingCrash())

	crashed.Close()
	afterClose := newFixture(t, Config{})
	require.NoError(t, afterClose.RestoreReceipts(saved))
	assert.False(t, afterClose.IsReportingCrash())
}

func TestDamagedSavedReceiptsStateNothing(t *testing.T) {
	var saved []byte
	newFixture(t, Config{SaveReceipts: func(state []byte) { saved = state }}).deliverPlayableBatch(4)
	next := newFixture(t, Config{})
	for index := range saved {
		damaged := slices.Clone(saved)
		damaged[index] ^= 1
		assert.Error(t, next.RestoreReceipts(damaged), "byte %d is damaged", index)
		assert.Error(t, next.RestoreReceipts(saved[:max(index, 1)]), "it ends at byte %d", index)
	}
	assert.Empty(t, next.listEndedJoins())
}

func TestAudioAfterARefusalBeginsAnotherJoin(t *testing.T) {
	f := newFixture(t, Config{})
	refusal := &wire.SubscribeReply{Group: f.group.id.Bytes(), Refusal: wire.Reason_REASON_NOT_MEMBER}
	for _, token := range []uint64{1, 1, 2} {
		f.deliverPlayableBatch(token)
		f.ObserveSubscribeReply(wire.ServerID("west"), refusal)
	}
	assert.Equal(t, []uint64{1, 1, 2}, f.listEndedJoins())
}

func TestRequestWithJoinsFitsInOneDatagram(t *testing.T) {
	join := &wire.JoinInterval{RunId: 1, Number: 1 << 14, AfterToken: math.MaxUint64, LastToken: 1 << 55}
	receipt := &wire.Receipt{Type: wire.ReceiptType_RECEIPT_TYPE_JOIN_ENDED, AgeMs: 1 << 30, Join: join}
	queue := slices.Repeat([]queuedReceipt{{Receipt: receipt}}, wire.MaxReceiptsPerRequest)
	request := &wire.ReceiptsRequest{Id: math.MaxUint64, Group: wire.GroupID("north").Bytes(), SentAt: math.MaxInt64}
	request.Receipts = slices.Repeat([]*wire.Receipt{receipt}, countReceiptsOfRequest(queue))
	assert.LessOrEqual(t, proto.Size(request), transport.MaxUnfragmentedSize)
}

func TestJoinOfASuspendedUserEndsAndBeginsAgainWhenItRuns(t *testing.T) {
	f := newFixture(t, Config{ReportsPlayout: true})
	getLatestState := func() wire.ReceiptType { return f.group.receipts[len(f.group.receipts)-1].Type }
	f.deliverPlayableBatch(1)
	f.SetSuspended(true)
	f.deliverPlayableBatch(2)
	assert.Equal(t, []uint64{1}, f.listEndedJoins())
	assert.Equal(t, wire.ReceiptType_RECEIPT_TYPE_SUSPENDED, getLatestState())
	f.SetSuspended(false)
	assert.Equal(t, wire.ReceiptType_RECEIPT_TYPE_JOINED, getLatestState())
}

func TestGatewayReportsItsUserAsClosedOnlyIfTheUserSaidSo(t *testing.T) {
	for _, hasUserLeft := range []bool{false, true} {
		f := newFixture(t, Config{ReportsPlayout: true})
		if f.deliverPlayableBatch(3); hasUserLeft {
			f.ReportClosed()
			f.deliverPlayableBatch(4)
		}
		f.BeginClose()
		f.Leave(f.group.id)
		f.Close()
		assert.Equal(t, []uint64{3}, f.listEndedJoins())
		latest := f.group.receipts[len(f.group.receipts)-1]
		assert.Equal(t, hasUserLeft, latest.Type == wire.ReceiptType_RECEIPT_TYPE_CLOSED)
		if !hasUserLeft {
			end := f.group.receipts[1]
			assert.Equal(t, maxGatewayOverlap, f.getTime().Sub(end.createdAt), "the next gateway's join must follow it")
			assert.InDelta(t, maxGatewayOverlap.Milliseconds(), end.Join.ContactDelayMs, 1, "the last contact is stated")
		}
	}
}

func TestGatewayThatBecomesAStandbyEndsItsJoin(t *testing.T) {
	f := newFixture(t, Config{ReportsPlayout: true})
	f.deliverPlayableBatch(3)
	f.SetTracking(false)
	f.SetTracking(true)
	assert.Equal(t, []uint64{3}, f.listEndedJoins())
}

func TestNextRunNamesTheBurstsThatACrashLeftUncounted(t *testing.T) {
	var saved []byte
	crashed := newFixture(t, Config{SaveReceipts: func(state []byte) { saved = state }})
	crashed.deliverPlayableBatch(4)
	crashed.deliverPlayableBatch(5)
	next := newFixture(t, Config{})
	require.NoError(t, next.RestoreReceipts(saved))
	var tokens []uint64
	for _, queued := range next.group.receipts {
		if queued.Token != 0 {
			tokens = append(tokens, queued.Token)
		}
	}
	assert.Equal(t, []uint64{4, 5}, tokens)
}

func TestBurstPlaysUntilItsLastFrameExpires(t *testing.T) {
	f := newFixture(t, Config{})
	lastExpiry := f.getTime().Add(playoutTimeout)
	f.ObserveBatch(wire.ServerID("east"), &wire.FrameBatch{
		Group: f.group.id, Token: 1, Flags: wire.BatchEndsBurst,
		Frames: []wire.Frame{{Expiry: f.getTime().Add(wire.FrameDuration)}, {Expiry: lastExpiry}},
	})
	assert.GreaterOrEqual(t, f.group.findTokenRange(1).getPlayoutEnd(), lastExpiry)
}

func TestQueriesAreLimitedOnlyByOtherQueries(t *testing.T) {
	f := newFixture(t, Config{})
	for token := range uint64(maxRequestCount) {
		f.group.addTokenRange(token, token+1)
	}
	var errs []error
	for range maxRequestCount + 1 {
		f.FetchOrderStatus("north", 1, func(_ *wire.OrderStatusReply, err error) { errs = append(errs, err) })
	}
	assert.Equal(t, []error{ErrTooManyRequests}, errs)
}

func TestAnswerThatOvertakesTheLastBatchIsNoMissedBurst(t *testing.T) {
	for _, pause := range []time.Duration{playoutTimeout + wire.FrameDuration, 700 * time.Millisecond, 2 * correctionTimeout} {
		t.Run(pause.String(), func(t *testing.T) { requireOvertakenBatchPlays(t, pause) })
	}
}

// requireOvertakenBatchPlays lets the talker pause before its last batch.
func requireOvertakenBatchPlays(t *testing.T, pause time.Duration) {
	f := newFixture(t, Config{})
	deliverFrames := func(firstSequence uint32, flags wire.BatchFlags) {
		frames := slices.Repeat([]wire.Frame{{Expiry: f.getTime().Add(playoutTimeout - wire.FrameDuration)}}, 10)
		f.ObserveBatch(wire.ServerID("east"), &wire.FrameBatch{
			Group: f.group.id, Token: 1, FirstSequence: firstSequence, Flags: flags, Frames: frames,
		})
		for range frames {
			f.ObservePlayout(f.group.id, 1)
		}
	}
	deliverFrames(0, 0)
	f.advanceTime(pause)
	complete := &wire.BurstInfo{Token: 1, FrameCount: 20, PresentFrameCount: 20, IsFinal: true, HasEnded: true, ExpiresAtMs: 1}
	f.group.findTokenRange(1).handleReply(&wire.ListReply{Bursts: []*wire.BurstInfo{complete}})
	f.advanceTime(wire.FrameDuration)
	deliverFrames(10, wire.BatchEndsBurst)
	f.advanceTime(2 * correctionTimeout)
	assert.Empty(t, f.missed)
	assert.Equal(t, []wire.ReceiptType{wire.ReceiptType_RECEIPT_TYPE_LIVE}, f.listBurstReceipts())
}
