package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/handset/recordingclient"
	"ringtalk/internal/recording/receipt"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func (f *recordingFixture) sendOrder() *sim.Press {
	f.t.Helper()
	press := f.members[0].PressButton(f.group, sim.PressConfig{Priority: handset.PriorityHigh, IsOrder: true, Duration: time.Second})
	f.requireWithin(6*time.Second, press.IsEnded)
	return press
}

func (f *recordingFixture) fetchOrderStatus(order *sim.Press) *wire.OrderStatusReply {
	f.t.Helper()
	talker := f.members[0]
	status, err := awaitCall(f.fixture, talker.Call, func(done func(*wire.OrderStatusReply, error)) {
		talker.Core.Recordings().FetchOrderStatus(f.group.Name, order.Token, done)
	})
	require.NoError(f.t, err)
	return status
}

func (f *recordingFixture) answerOrder(listener *sim.Handset, order *sim.Press, readBackToken uint64) error {
	f.t.Helper()
	_, err := awaitCall(f.fixture, listener.Call, func(done func(bool, error)) {
		answer := recordingclient.Answer{Group: f.group.Name, Token: order.Token, ReadBackToken: readBackToken}
		listener.Core.Recordings().AnswerOrder(answer, func(err error) { done(true, err) })
	})
	return err
}

// The listener's report of its join is only in the memory of servers when they crash, and the listener crashes too.
func TestHeardIsNotOfflineForAListenerWhoseJoinNoStoreHas(t *testing.T) {
	for _, hasSavedReceipts := range []bool{true, false} {
		t.Run(fmt.Sprint("saved receipts ", hasSavedReceipts), func(t *testing.T) {
			f := startRecordedGroup(t, sim.Config{ServerCount: 3})
			talker, listener, closed := f.members[0], f.members[1], f.members[2]
			closure, laterClosure := f.InjectHandsetFault(workload.ActionDrain, listener), f.InjectHandsetFault(workload.ActionDrain, closed)
			f.RunFor(20 * time.Second)
			press := f.startTalking(talker)
			const reportInterval = 3 * time.Second
			f.RunFor(reportInterval - time.Duration(f.WallClock().UnixNano())%reportInterval)
			closure.End()
			f.requireWithin(2*time.Second, func() bool { return listener.PlayedFrames > 10 })
			crash := f.InjectHandsetFault(workload.ActionKill, listener)
			f.InjectServerFault(workload.ActionKill, f.Servers...).End()
			press.ReleaseButton()
			f.RunFor(time.Minute)
			assert.Equal(t, receipt.OutcomeUnknown, f.fetchDelivery(press.Token, listener.Name()).Outcome)

			if !hasSavedReceipts {
				listener.SavedReceipts = nil
			}
			crash.End()
			laterClosure.End()
			f.requireOutcome(listener, press, receipt.OutcomeUnknown)
			f.requireOutcome(closed, press, receipt.OutcomeOffline)
		})
	}
}

func TestHeardIsNotOfflineForAListenerWhoseJoinTheStoresRefused(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	listener := f.members[1]
	closure := f.InjectHandsetFault(workload.ActionDrain, listener)
	f.RunFor(20 * time.Second)
	press := f.startTalking(f.members[0])
	setFull := func(isFull bool) {
		for _, server := range f.Servers {
			server.Recordings.SetFull(isFull)
		}
	}
	setFull(true)
	closure.End()
	f.RunFor(2 * time.Second)
	require.Positive(t, listener.PlayedFrames)
	f.InjectHandsetFault(workload.ActionKill, listener)
	f.RunFor(12 * time.Second)
	setFull(false)
	f.RunFor(10 * time.Second)
	press.ReleaseButton()
	f.requireOutcome(listener, press, receipt.OutcomeUnknown)
}

func TestHeardIsNotOfflineForAListenerWhoseOwnStoreTookNoWrite(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	listener := f.members[1]
	f.requireOutcome(listener, f.storeBurst(f.members[0]), receipt.OutcomeLive)
	staleReceipts := listener.SavedReceipts
	listener.Core.Recordings().SetReceiptSaveQueue(func() bool { return true })
	press := f.startTalking(f.members[0])
	f.RunFor(time.Second)
	crash := f.InjectHandsetFault(workload.ActionKill, listener)
	press.ReleaseButton()
	f.RunFor(10 * time.Second)
	listener.SavedReceipts = staleReceipts
	crash.End()
	f.requireOutcome(listener, press, receipt.OutcomeUnknown)
}

func TestCrashAfterABurstWithAnUnseenEndKeepsItsCount(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	listener, press := f.members[1], f.startTalking(f.members[0])
	f.RunFor(time.Second)
	deadZone := f.InjectHandsetFault(sim.ActionDisconnect, listener)
	f.RunFor(time.Second)
	press.ReleaseButton()
	f.RunFor(5 * time.Second)
	f.InjectHandsetFault(workload.ActionKill, listener).EndAfter(5 * time.Second)
	deadZone.End()
	f.requireOutcome(listener, press, receipt.OutcomeFramesLost)
	assert.EqualValues(t, listener.PlayedFrames, f.fetchDelivery(press.Token, listener.Name()).PlayedFrameCount)
}

func TestReportOfLiveAudioOutlastsARestartWithFullStores(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	f.RunFor(20 * time.Second)
	press := f.storeBurst(f.members[0])
	for _, isFull := range []bool{true, false} {
		for _, server := range f.Servers {
			server.Recordings.SetFull(isFull)
		}
		if f.RunFor(45 * time.Second); isFull {
			f.InjectServerFault(workload.ActionKill, f.Servers...).End()
			f.RunFor(5 * time.Second)
		}
	}
	for _, listener := range f.members[1:] {
		assert.Equal(t, receipt.OutcomeLive, f.fetchDelivery(press.Token, listener.Name()).Outcome)
	}
}

func TestListenerWasNotOfflineForABurstThatWasOnlyUploaded(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	talker, listener, absent := f.members[0], f.members[1], f.members[2]
	deadZone := f.InjectHandsetFault(sim.ActionDisconnect, absent)
	f.RunFor(20 * time.Second)
	press := talker.PressButton(f.group, sim.PressConfig{Duration: time.Second})
	f.RunFor(time.Millisecond) // The request has left.
	talker.Uplink.Blocked = true
	f.RunFor(2500 * time.Millisecond)
	talker.Uplink.Blocked = false
	notice := f.requireEvent(listener, handset.EventBurstMissed, press.Token, 30*time.Second)
	require.Zero(t, notice.PlayedFrameCount)
	assert.Equal(t, handset.Reason(recordingclient.ReasonFramesLost), notice.Reason)
	deadZone.End()
	f.requireOutcome(listener, press, receipt.OutcomeFramesLost)
	f.requireOutcome(absent, press, receipt.OutcomeOffline)
}

func TestCalleeWithoutCoverageWasOfflineForASecondCall(t *testing.T) {
	f := startCallFixture(t, sim.Config{ServerCount: 3})
	caller, callee := f.members[0], f.members[1]
	f.storeCallBurst(caller, callee)
	f.RunFor(40 * time.Second)
	deadZone := f.InjectHandsetFault(sim.ActionDisconnect, callee)
	f.RunFor(20 * time.Second)
	press := f.storeCallBurst(caller, callee)
	f.requireOutcome(callee, press, receipt.OutcomeOffline)
	deadZone.End()
	notice := f.requireEvent(callee, handset.EventBurstMissed, press.Token, time.Minute)
	assert.Equal(t, handset.Reason(recordingclient.ReasonOffline), notice.Reason)
	f.requireOutcome(callee, press, receipt.OutcomeOffline)
}

func TestAnswerFromALastReportMayChangeUntilTheNextOne(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	listener := f.members[1]
	closure := f.InjectHandsetFault(workload.ActionDrain, listener)
	f.RunFor(10 * time.Second)
	press := f.storeBurst(f.members[0])
	for _, mayChange := range []bool{true, false} {
		f.requireOutcome(listener, press, receipt.OutcomeOffline)
		assert.Equal(t, mayChange, f.fetchDelivery(press.Token, listener.Name()).MayChange)
		assert.False(t, f.fetchDelivery(press.Token, f.members[2].Name()).MayChange)
		if mayChange {
			closure.End()
		}
	}
}

func TestAnswerThatASilentStoreMakesUnknownLacksReports(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	listener := f.members[1]
	f.InjectHandsetFault(workload.ActionDrain, listener)
	f.RunFor(10 * time.Second)
	press := f.storeBurst(f.members[0])
	f.requireOutcome(listener, press, receipt.OutcomeOffline)
	f.InjectServerFault(workload.ActionKill, f.Servers[2])
	f.RunFor(3 * time.Second)
	delivery := f.fetchDelivery(press.Token, listener.Name())
	require.Equal(t, receipt.OutcomeUnknown, delivery.Outcome)
	assert.True(t, delivery.MayLackReports)
	assert.False(t, delivery.Since.IsZero(), "the last report is named")
}

func TestEventOfAnUnjoinedBurstSaysOtherGroupAfterHundredsOfJoins(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	press, reason := f.reportUnjoinedBurst(5*time.Second, 260)
	f.requireOutcome(f.members[1], press, receipt.OutcomeOtherGroup)
	assert.Equal(t, handset.Reason(recordingclient.ReasonOtherGroup), reason)
}

func TestReportsAreNotDelayedByThoseOfALongDeadZone(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3, Acceleration: sim.Acceleration{StubsCryptography: true}})
	listener := f.members[1]
	deadZone := f.InjectHandsetFault(sim.ActionDisconnect, listener)
	var presses []*sim.Press
	for range 400 {
		presses = append(presses, f.members[0].PressButton(f.group, sim.PressConfig{Duration: 100 * time.Millisecond}))
		f.requireWithin(6*time.Second, presses[len(presses)-1].IsEnded)
	}
	deadZone.End()
	f.RunFor(8 * time.Second)
	played := f.talk(f.members[0])
	f.RunFor(answerDeadline)
	assert.Equal(t, receipt.OutcomeLive, f.fetchDelivery(played.Token, listener.Name()).Outcome)
	for _, missed := range []*sim.Press{presses[0], presses[200], presses[399]} {
		assert.Equal(t, receipt.OutcomeOffline, f.fetchDelivery(missed.Token, listener.Name()).Outcome)
	}
}

func TestRevokedHandsetWasOffline(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	earlier, revoked := f.storeBurst(f.members[0]), f.members[1]
	f.RunFor(20 * time.Second)
	f.RevokeHandset(f.Servers[0], revoked, func(directory.Outcome) {})
	f.RunFor(25 * time.Second)
	press := f.storeBurst(f.members[0])
	f.requireOutcome(revoked, press, receipt.OutcomeOffline)
	assert.Contains(t, f.fetchDelivery(press.Token, revoked.Name()).Explanation, "revoked")
	f.requireOutcome(revoked, earlier, receipt.OutcomeLive)
}

func TestPausedHandsetWasOffline(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	pause := f.InjectHandsetFault(workload.ActionPause, f.members[1])
	press := f.storeBurst(f.members[0])
	f.RunFor(2 * time.Second)
	pause.End()
	f.requireOutcome(f.members[1], press, receipt.OutcomeOffline)
}

func TestFramesThatAreDiscardedAfterTheReceiptAreNotHeard(t *testing.T) {
	for _, laterBurstCount := range []int{0, 5} {
		t.Run(fmt.Sprint(laterBurstCount, " later bursts"), func(t *testing.T) {
			f := startRecordedGroup(t, sim.Config{ServerCount: 3})
			listener, order := f.members[1], f.sendOrder()
			f.requireOutcome(listener, order, receipt.OutcomeLive)
			for range laterBurstCount {
				f.talk(f.members[0])
			}
			// The later reason has the lower precedence.
			for index, reason := range []recordingclient.Reason{recordingclient.ReasonFramesLost, recordingclient.ReasonSoundOff} {
				listener.Call(func() {
					listener.Core.Recordings().ReportUnheard(f.group.Name, order.Token, reason)
					listener.Core.Recordings().ReportUnheard(f.group.Name, order.Token, recordingclient.ReasonFramesLost)
				})
				f.requireOutcome(listener, order, receipt.Outcome(reason))
				assert.Equal(t, order.FrameCount-2*(index+1), f.fetchDelivery(order.Token, listener.Name()).PlayedFrameCount)
				notice := f.requireEvent(listener, handset.EventBurstMissed, order.Token, time.Second)
				assert.Equal(t, order.FrameCount-2*(index+1), notice.PlayedFrameCount)
				assert.Equal(t, handset.Reason(reason), notice.Reason)
			}
			assert.EqualValues(t, len(f.members)-2, f.fetchOrderStatus(order).HeardCount)
		})
	}
}

func TestBurstWithPendingOutputIsNotHeardYet(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	played, discarded, closed, crashed := f.members[1], f.members[2], f.members[3], f.members[4]
	for _, listener := range f.members[1:5] {
		listener.OnFrame = func(frame handset.Frame) { listener.Core.Recordings().SetPendingOutput(frame.Group, frame.Token, true) }
	}
	order := f.sendOrder()
	f.requireOutcome(played, order, receipt.OutcomeUnknown)
	discarded.Call(func() {
		discarded.Core.Leave(f.group.Name)
		discarded.Core.Recordings().ReportUnheard(f.group.Name, order.Token, recordingclient.ReasonFramesLost)
	})
	for _, listener := range []*sim.Handset{played, discarded} {
		listener.Call(func() { listener.Core.Recordings().SetPendingOutput(f.group.Name, order.Token, false) })
	}
	f.InjectHandsetFault(workload.ActionDrain, closed).EndAfter(5 * time.Second)
	f.InjectHandsetFault(workload.ActionKill, crashed).EndAfter(5 * time.Second)
	f.requireOutcome(played, order, receipt.OutcomeLive)
	f.requireOutcome(discarded, order, receipt.OutcomeFramesLost)
	f.requireEvent(discarded, handset.EventBurstMissed, order.Token, time.Second)
	f.requireOutcome(closed, order, receipt.OutcomeUnknown)
	f.requireOutcome(crashed, order, receipt.OutcomeUnknown)
}

func TestReadBackMustBeALaterBurstOfItsHandset(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	earlier, order := f.storeBurst(f.members[3]), f.sendOrder()
	reply := f.talk(f.members[1])
	for index, token := range []uint64{reply.Token, reply.Token, earlier.Token, reply.Token + 1} {
		require.NoError(t, f.answerOrder(f.members[index+1], order, token))
	}
	assert.EqualValues(t, 1, f.fetchOrderStatus(order).ReadBackCount)
	assert.Equal(t, reply.Token, f.fetchDelivery(order.Token, f.members[1].Name()).ReadBackToken)
	assert.Zero(t, f.fetchDelivery(order.Token, f.members[2].Name()).ReadBackToken)
}

func TestAnswerThatIsNotStoredIsNotConfirmed(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	outsider, order := f.AddHandsets(1, handset.RelayConfig{})[0], f.sendOrder()
	assert.ErrorIs(t, f.answerOrder(outsider, order, 0), recordingclient.ErrNoRecording)
}

func TestAnswerOnAReplicaIsConfirmedOnlyOnceTheIndexNamesAStore(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 6})
	require.NoError(t, f.answerOrder(f.members[1], f.sendOrder(), 0))
	location := f.FindController(f.group).Node.Recordings.Store.Locations.GetLocation(wire.GroupID(f.group.Name))
	assert.NotEmpty(t, location.GetStores())
}

func TestOrderStatusListsEveryAnswer(t *testing.T) {
	f := &recordingFixture{fixture: startConfiguredCluster(t, sim.Config{ServerCount: 3, Acceleration: sim.Acceleration{StubsCryptography: true}})}
	var members []*sim.Handset
	for index := range 320 { // Their names fill two pages.
		members = append(members, f.AddHandset(sim.HandsetConfig{Name: fmt.Sprintf("crew-%0120d", index), Site: index % 3}))
	}
	f.createGroup(false, members)
	order, expected := f.sendOrder(), map[string]bool{}
	for _, listener := range members[1:] { // A simulated user acknowledges each order.
		expected[listener.Name()] = true
	}
	f.RunFor(5 * time.Second)
	status, acknowledged := f.fetchOrderStatus(order), map[string]bool{}
	for _, member := range status.Members {
		if member.AcknowledgedAtMs != 0 {
			acknowledged[member.Handset] = true
		}
	}
	assert.Equal(t, expected, acknowledged)
	assert.Len(t, status.Members, len(members)-1)
}

func TestLargeGroupHasAPromptOrderStatusAndCompleteAnswers(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	var names []string
	for index := range 30_000 {
		names = append(names, fmt.Sprint("spare-", index))
	}
	f.changeGroup(directory.GroupChange{Members: directory.NewMembers(names...)})
	f.RunFor(10 * time.Second)
	order := f.sendOrder()
	require.Zero(t, f.fetchOrderStatus(order).HeardCount)
	f.RunFor(3 * time.Second)
	assert.EqualValues(t, len(f.members)-1, f.fetchOrderStatus(order).HeardCount)

	server, answeredCount := f.Servers[0], 0
	for range 6 {
		server.Call(func() {
			server.Node.Recordings.Receipts.FetchDeliveries(f.group.Name, order.Token, func(deliveries []receipt.Delivery, err error) {
				answeredCount++
				assert.NoError(t, err)
				assert.Equal(t, len(names)+len(f.members)-1, receipt.CountDeliveries(deliveries).MemberCount)
			})
		})
	}
	f.requireWithin(10*time.Second, func() bool { return answeredCount == 6 })
}

func TestFallbackGroupHasNoMemberListAndNoOutage(t *testing.T) {
	f := startFallbackFixture(t, sim.Config{ServerCount: 3, HasFallbackGroups: true})
	cut := f.cutOffSite()
	press := f.crews[0].PressButton(f.fallback, sim.PressConfig{Duration: time.Second})
	f.RunFor(5 * time.Second)
	cut.End()
	f.RunFor(time.Minute)
	deliveries, err := awaitCall(f.fixture, f.Servers[0].Call, func(done func([]receipt.Delivery, error)) {
		f.Servers[0].Node.Recordings.Receipts.FetchDeliveries(f.fallback.Name, press.Token, done)
	})
	require.NoError(t, err)
	require.Positive(t, receipt.CountDeliveries(deliveries).HeardCount)
	for _, delivery := range deliveries {
		assert.True(t, delivery.HasNoMemberList)
		assert.False(t, delivery.IsMembershipUnknown || delivery.MayChange)
	}
}

func TestClosedHandsetWasOfflineForABurstDuringARollingRestart(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	closed := f.members[1]
	f.InjectHandsetFault(workload.ActionDrain, closed)
	f.RunFor(20 * time.Second)
	press := f.startTalking(f.members[0])
	for _, server := range f.Servers {
		restart := f.InjectServerFault(sim.ActionRestart, server)
		f.RunFor(3 * time.Second)
		restart.End()
		f.RunFor(2 * time.Second)
	}
	press.ReleaseButton()
	f.RunFor(20 * time.Second)
	f.requireOutcome(closed, press, receipt.OutcomeOffline)
}

func TestOrderStatusAgreesWithHeardForAMemberThatStartedDuringTheOrder(t *testing.T) {
	startRecordedGroup(t, sim.Config{ServerCount: 3}).requireOrderStatusOfLateMember()
}

func TestOrderStatusOfALargeGroupAgreesWithHeardForAMemberThatStartedDuringTheOrder(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	var absent []directory.MemberSpec
	for index := range 1100 {
		absent = append(absent, directory.MemberSpec{Name: fmt.Sprint("zone-", index)})
	}
	f.changeGroup(directory.GroupChange{Members: absent})
	f.requireOrderStatusOfLateMember()
}

func (f *recordingFixture) requireOrderStatusOfLateMember() {
	t := f.t
	listener := f.members[1]
	closure := f.InjectHandsetFault(workload.ActionDrain, listener)
	f.RunFor(20 * time.Second)
	order := f.members[0].PressButton(f.group, sim.PressConfig{Priority: handset.PriorityHigh, IsOrder: true, Duration: 4 * time.Second})
	f.RunFor(1500 * time.Millisecond)
	closure.End()
	f.RunFor(25 * time.Second)
	delivery := f.fetchDelivery(order.Token, listener.Name())
	require.Positive(t, delivery.PlayedFrameCount)
	require.NotEqual(t, receipt.OutcomeUnknown, delivery.Outcome)
	member := f.fetchOrderStatus(order).Members[0]
	assert.Equal(t, listener.Name(), member.Handset)
	assert.EqualValues(t, delivery.Outcome, member.Outcome)
}

func TestAnswerAboutARecentBurstSaysWhenItsReportsAreDue(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	press, listener := f.storeBurst(f.members[0]), f.members[1].Name()
	delay := time.Duration(f.fetchDelivery(press.Token, listener).ReportsDueInMs) * time.Millisecond
	require.Positive(t, delay)
	f.RunFor(delay)
	delivery := f.fetchDelivery(press.Token, listener)
	assert.Equal(t, receipt.OutcomeLive, delivery.Outcome)
	assert.False(t, delivery.MayChange)
	assert.Zero(t, delivery.ReportsDueInMs)
}
