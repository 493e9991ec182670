package recordingclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset/exchange"
	"ringtalk/internal/media/path"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/testing/simnet"
)

// fixture is a Client that has joined a group and has no session. Tests deliver the replies themselves.
type fixture struct {
	*Client
	group  *groupState
	missed []*wire.BurstInfo
}

func (*fixture) GetSession(wire.ID) *transport.Session { return nil }

func (*fixture) PickEntry(int) *transport.Session { return nil }

func newFixture(t *testing.T, config Config) *fixture {
	f, env := &fixture{}, simnet.New(1).AddHost(simnet.HostConfig{Name: "bo"}).Boot()
	authority, err := identity.NewAuthority(env.Entropy)
	require.NoError(t, err)
	credentials, err := authority.Issue(
		env.Entropy,
		env.WallClock(),
		identity.Request{Name: "bo", Kind: identity.KindHandset},
	)
	require.NoError(t, err)
	config.Sessions = f
	config.OnMissed = func(info *wire.BurstInfo, _ int, _ Reason) { f.missed = append(f.missed, info) }
	endpoint := transport.NewEndpoint(env, transport.Config{Credentials: credentials})
	config.Exchanges = exchange.NewTable(env, endpoint, path.NewLink(env.Scheduler, endpoint, f.GetSession))
	f.Client = New(env, endpoint, config)
	f.Join("north")
	f.group = f.findGroup("north")
	f.deliverRefresh(0, 0, 0)
	f.advanceTime(time.Minute)
	return f
}

func (f *fixture) advanceTime(duration time.Duration) {
	f.env.Scheduler.Advance(f.getTime().Add(duration))
}

func (f *fixture) deliverRefresh(endedToken, amendmentCount, amendedToken uint64) {
	f.ObserveSubscribeReply(wire.ServerID("east"), &wire.SubscribeReply{
		Group: f.group.id.Bytes(), EndedToken: &endedToken, AmendmentCount: amendmentCount, AmendedToken: amendedToken,
	})
}

func (f *fixture) deliverInfo(info *wire.BurstInfo) *tokenRange {
	open := f.group.findTokenRange(info.Token)
	open.handleReply(&wire.ListReply{Bursts: []*wire.BurstInfo{info}})
	return open
}

func (f *fixture) listBurstReceipts() (receipts []wire.ReceiptType) {
	for _, queued := range f.group.receipts {
		if queued.Token != 0 {
			receipts = append(receipts, queued.Type)
		}
	}
	return receipts
}

func TestListenerQueriesABurstOnlyWhenItHasChanged(t *testing.T) {
	f := newFixture(t, Config{})
	f.ObserveBatch(wire.ServerID("east"), &wire.FrameBatch{Group: f.group.id, Token: 1})
	f.advanceTime(time.Second)
	open := f.deliverInfo(&wire.BurstInfo{Token: 1, ExpiresAtMs: 1})
	require.False(t, open.request.IsRunning(), "the hold is in progress")
	f.deliverRefresh(1, 0, 0)
	require.True(t, open.request.IsRunning(), "the hold has ended")

	incomplete := &wire.BurstInfo{Token: 1, ExpiresAtMs: 1, HasEnded: true, FrameCount: 5, PresentFrameCount: 5}
	f.deliverInfo(incomplete)
	require.Empty(t, f.missed)
	f.advanceTime(wire.SettleDelay)
	f.deliverInfo(incomplete)
	require.Len(t, f.missed, 1)
	f.deliverRefresh(1, 1, 7)
	require.False(t, open.request.IsRunning(), "another burst was amended")
	f.deliverRefresh(1, 2, 1)
	require.True(t, open.request.IsRunning(), "this burst was amended")
	f.deliverInfo(incomplete)
	f.deliverRefresh(1, 4, 7)
	require.True(t, open.request.IsRunning(), "an amendment is unknown")

	f.deliverInfo(&wire.BurstInfo{Token: 1, ExpiresAtMs: 1, IsFinal: true, FrameCount: 9, PresentFrameCount: 9})
	require.Len(t, f.missed, 2)
	assert.True(t, f.missed[1].IsComplete())
}

func TestOnlyThePlayerReportsItsPlayout(t *testing.T) {
	f := newFixture(t, Config{ReportsPlayout: true})
	f.ObserveBatch(wire.ServerID("east"), &wire.FrameBatch{Group: f.group.id, Token: 1, Frames: make([]wire.Frame, 1)})
	f.ObservePlayout(f.group.id, 1)
	f.advanceTime(correctionTimeout)
	complete := &wire.BurstInfo{Token: 1, ExpiresAtMs: 1, IsFinal: true, FrameCount: 1, PresentFrameCount: 1}
	f.deliverInfo(complete)
	assert.Len(t, f.missed, 1)
	assert.Empty(t, f.listBurstReceipts())
	f.ReportPlayed("north", 1, 1)
	f.deliverInfo(complete)
	assert.Equal(t, []wire.ReceiptType{wire.ReceiptType_RECEIPT_TYPE_LIVE}, f.listBurstReceipts())
}

func TestStandbyTracksNoBurst(t *testing.T) {
	f := newFixture(t, Config{ReportsPlayout: true})
	f.SetTracking(false)
	f.deliverRefresh(3, 0, 0)
	require.Empty(t, f.group.tokenRanges)
	f.SetTracking(true)
	f.ReportMissedAfter("north", 2)
	f.deliverRefresh(3, 0, 0)
	require.Len(t, f.group.tokenRanges, 1)
	assert.NotNil(t, f.group.findTokenRange(3))
}

func TestDamagedSavedBurstsAreAnError(t *testing.T) {
	assert.ErrorContains(t, newFixture(t, Config{}).RestoreUploads([]byte("damaged")), "saved bursts")
}

func TestLeaveExplainsOnlyABurstThatIsPlaying(t *testing.T) {
	for silence, expected := range map[time.Duration]Reason{0: ReasonOtherGroup, time.Second: ReasonFramesLost} {
		f := newFixture(t, Config{})
		f.ObserveBatch(wire.ServerID("east"), &wire.FrameBatch{Group: f.group.id, Token: 1})
		f.advanceTime(silence)
		f.Leave(f.group.id)
		assert.Equal(t, expected, f.group.findTokenRange(1).getReason())
	}
}

func TestBurstInProgressAtAJoinWasInAnotherGroupOnlyIfTheRunPrecededIt(t *testing.T) {
	for runAge, expected := range map[time.Duration]Reason{0: ReasonOffline, 10 * time.Second: ReasonOtherGroup} {
		f := newFixture(t, Config{})
		f.startedAt = f.getTime()
		f.advanceTime(runAge)
		f.Join("south")
		south := wire.GroupID("south")
		f.ObserveBatch(wire.ServerID("east"),
			&wire.FrameBatch{Group: south, Token: 1, FirstSequence: 100, Frames: make([]wire.Frame, 1)})
		assert.Equal(t, expected, f.groups[south].findTokenRange(1).getReason(), "runAge is %s", runAge)
	}
}

func TestBurstThatAnEarlierRunMayHavePlayedGetsALowerBound(t *testing.T) {
	for name, test := range map[string]struct {
		age                  time.Duration
		followsLiveAudio     bool
		expectedIsLowerBound bool
	}{
		"dated in this run":    {10 * time.Second, false, false},
		"dated an hour before": {time.Hour, false, true},
		"dated in the future":  {-time.Hour, false, true},
		"after a live burst":   {time.Hour, true, false},
	} {
		f := newFixture(t, Config{})
		if test.followsLiveAudio {
			f.ObserveBatch(wire.ServerID("east"), &wire.FrameBatch{Group: f.group.id, Token: 1, Frames: make([]wire.Frame, 4)})
		}
		f.deliverRefresh(2, 0, 0)
		f.advanceTime(time.Second)
		missed := f.deliverInfo(&wire.BurstInfo{
			Token: 2, ExpiresAtMs: 1, IsFinal: true, FrameCount: 100, PresentFrameCount: 100,
			StartedAtMs: f.env.WallClock().Add(-test.age).UnixMilli(),
		})
		missed.advance()
		require.NotNil(t, missed.receipt, name)
		assert.Equal(t, test.expectedIsLowerBound, missed.receipt.IsLowerBound, name)
	}
}

func TestBacklogAfterASlowJoinHasOneRange(t *testing.T) {
	f := newFixture(t, Config{})
	f.Join("south")
	f.group = f.findGroup("south")
	f.advanceTime(2 * slowJoinDuration)
	f.deliverRefresh(3, 0, 0)
	frames := []wire.Frame{{Expiry: f.getTime().Add(playoutTimeout)}}
	f.ObserveBatch(wire.ServerID("east"), &wire.FrameBatch{Group: f.group.id, Token: 3, Frames: frames})

	var bounds [][2]uint64
	for _, open := range f.group.tokenRanges {
		bounds = append(bounds, [2]uint64{open.afterToken, open.lastToken})
	}
	assert.Equal(t, [][2]uint64{{0, 2}, {2, 3}}, bounds)
}

func TestLastFrameOfABurstThatEndedBeforeARejoinIsCounted(t *testing.T) {
	f := newFixture(t, Config{})
	f.Leave(f.group.id)
	f.advanceTime(time.Second)
	f.Join("north")
	f.deliverRefresh(3, 0, 0)
	frames := []wire.Frame{{Expiry: f.getTime().Add(playoutTimeout)}}
	f.ObserveBatch(wire.ServerID("east"), &wire.FrameBatch{Group: f.group.id, Token: 3, FirstSequence: 29, Frames: frames})
	f.ObservePlayout(f.group.id, 3)
	f.advanceTime(time.Second)
	require.NotNil(t, f.group.findTokenRange(3))
	played := f.deliverInfo(&wire.BurstInfo{Token: 3, ExpiresAtMs: 1, IsFinal: true, FrameCount: 30, PresentFrameCount: 30})
	assert.Len(t, f.missed, 1)
	assert.EqualValues(t, 1, played.getPlayedCount())
}

func (f *fixture) rejoinGroup() {
	f.Leave(f.group.id)
	f.Join("north")
}

func TestQueryOfASlowRejoinDoesNotHideABurstOfTheEarlierJoin(t *testing.T) {
	f := newFixture(t, Config{})
	f.rejoinGroup()
	f.advanceTime(time.Second)
	f.deliverRefresh(2, 0, 0)
	filtered := f.group.isolateToken(2)
	require.NotZero(t, filtered.buildQuery().MaxAgeMs)
	filtered.handleReply(&wire.ListReply{})

	f.group.departures[0].handleReply(&wire.ListReply{OlderToken: new(uint64(2))})
	f.group.tokenRanges[len(f.group.tokenRanges)-1].handleReply(&wire.ListReply{Bursts: []*wire.BurstInfo{{Token: 2}}})
	assert.True(t, filtered.request.IsRunning())
	assert.Zero(t, filtered.buildQuery().MaxAgeMs)
}

func TestExpiredFrameAfterARejoinDoesNotHideABurstOfTheEarlierJoin(t *testing.T) {
	f := newFixture(t, Config{})
	f.rejoinGroup()
	f.deliverRefresh(1, 0, 0)
	f.rejoinGroup()
	f.ObserveBatch(wire.ServerID("east"), &wire.FrameBatch{Group: f.group.id, Token: 1, Frames: make([]wire.Frame, 1)})
	f.group.departures[0].handleReply(&wire.ListReply{OlderToken: new(uint64(1))})
	assert.NotNil(t, f.group.findTokenRange(1))
}

func TestLastFrameOfABurstWhoseEndAnEarlierJoinSawIsCounted(t *testing.T) {
	f := newFixture(t, Config{})
	f.rejoinGroup()
	f.deliverRefresh(1, 0, 0)
	f.rejoinGroup()
	frames := []wire.Frame{{Expiry: f.getTime().Add(playoutTimeout)}}
	f.ObserveBatch(wire.ServerID("east"), &wire.FrameBatch{Group: f.group.id, Token: 1, FirstSequence: 29, Frames: frames})
	assert.NotNil(t, f.group.findTokenRange(1))
}

func TestLeaveIsReportedOnlyWithoutOtherInstances(t *testing.T) {
	f := newFixture(t, Config{ReportsPlayout: true})
	getLatestState := func() wire.ReceiptType { return f.group.receipts[len(f.group.receipts)-1].Type }
	f.SetProfileGroups([]string{"north"})
	f.SetHasOtherInstances(true)
	f.Leave(f.group.id)
	f.advanceTime(2 * stateRepeatInterval)
	require.Equal(t, wire.ReceiptType_RECEIPT_TYPE_JOINED, getLatestState())
	f.SetHasOtherInstances(false)
	require.Equal(t, wire.ReceiptType_RECEIPT_TYPE_NOT_JOINED, getLatestState())
}

func TestBurstBeforeAJoinThatItsFirstParentLacksWasInAnotherGroup(t *testing.T) {
	for _, ageMillis := range []uint32{0, 3000} {
		f := newFixture(t, Config{})
		f.Leave(f.group.id)
		f.advanceTime(10 * time.Second)
		f.Join("north")
		f.deliverRefresh(0, 0, 0)
		f.deliverRefresh(1, 0, 0)
		f.advanceTime(time.Second)
		open := f.deliverInfo(&wire.BurstInfo{
			Token: 1, ExpiresAtMs: 1, IsFinal: true, FrameCount: 50, PresentFrameCount: 50,
			AgeMs: ageMillis, StartedAtMs: f.env.WallClock().UnixMilli() - 3000,
		})
		assert.Equal(t, ReasonOtherGroup, open.getReason(), "ageMillis is %d", ageMillis)
	}
}

func TestBurstThatPlaysAfterARefusalHasOneRange(t *testing.T) {
	for _, lastToken := range []uint64{1, 2} {
		f := newFixture(t, Config{})
		f.ObserveSubscribeReply(wire.ServerID("west"), &wire.SubscribeReply{Group: f.group.id.Bytes(), Refusal: wire.Reason_REASON_NOT_MEMBER})
		f.ObserveBatch(wire.ServerID("east"), &wire.FrameBatch{Group: f.group.id, Token: 1, Frames: make([]wire.Frame, 1)})
		played := f.group.findTokenRange(1)
		f.group.departures[0].handleReply(&wire.ListReply{OlderToken: &lastToken})
		assert.Same(t, played, f.group.findTokenRange(1))
		assert.NotNil(t, f.group.findTokenRange(lastToken))
		assert.Len(t, f.group.tokenRanges, int(lastToken))
	}
}

func TestDepartureOpensNoSecondRangeForABurstThatPlays(t *testing.T) {
	f, token := newFixture(t, Config{}), uint64(1)
	f.group.startDeparture(&departure{})
	f.ObserveBatch(wire.ServerID("east"), &wire.FrameBatch{Group: f.group.id, Token: token, Frames: make([]wire.Frame, 1)})
	played := f.group.findTokenRange(token)
	f.group.departures[0].handleReply(&wire.ListReply{OlderToken: &token})
	assert.Len(t, f.group.tokenRanges, 1)
	assert.Same(t, played, f.group.findTokenRange(token))
}

func TestBatchOfASecondParentSplitsNoRangeThatOverlapsItsBurst(t *testing.T) {
	f, token := newFixture(t, Config{}), uint64(2)
	batch := &wire.FrameBatch{Group: f.group.id, Token: token, Frames: make([]wire.Frame, 1)}
	f.group.startDeparture(&departure{})
	f.ObserveBatch(wire.ServerID("east"), batch)
	played := f.group.findTokenRange(token)
	f.group.departures[0].handleReply(&wire.ListReply{OlderToken: &token})
	f.ObserveBatch(wire.ServerID("west"), batch)
	assert.Same(t, played, f.group.findTokenRange(token))
}
