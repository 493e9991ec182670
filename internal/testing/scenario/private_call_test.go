package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/handset/recordingclient"
	"ringtalk/internal/recording/receipt"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func startCallFixture(t *testing.T, config sim.Config) *recordingFixture {
	f := startRecordedGroup(t, config)
	require.NoError(t, f.SetCallPolicy(directory.CallsWithAnyone))
	return f
}

func (f *fixture) startCall(caller *sim.Handset, peer string) (isPeerReached bool, err error) {
	f.t.Helper()
	return awaitCall(f, caller.Call, func(done func(bool, error)) {
		caller.Core.StartCall(peer, func(_ handset.PrivateCall, isPeerReached bool, err error) { done(isPeerReached, err) })
	})
}

// pressInCall makes the call the fixture's group, and presses in it.
func (f *recordingFixture) pressInCall(caller, callee *sim.Handset) *sim.Press {
	f.t.Helper()
	f.group = &sim.Group{Name: wire.FormatCallGroup(caller.Name(), callee.Name())}
	press := caller.PressButton(f.group, sim.PressConfig{Duration: time.Second})
	f.requireWithin(5*time.Second, press.IsEnded)
	return press
}

// storeCallBurst starts a call, and returns when one burst of it is stored.
func (f *recordingFixture) storeCallBurst(caller, callee *sim.Handset) *sim.Press {
	f.t.Helper()
	_, err := f.startCall(caller, callee.Name())
	require.NoError(f.t, err)
	f.RunFor(time.Millisecond)
	press := f.pressInCall(caller, callee)
	f.requireEvent(caller, handset.EventBurstStored, press.Token, 5*time.Second)
	return press
}

func (f *fixture) changeHandsets(changes ...directory.HandsetChange) {
	f.t.Helper()
	server := f.Servers[0]
	_, err := awaitCall(f, server.Call, func(done func(bool, error)) {
		server.Node.Directory.ChangeHandsets("test", changes, func(outcomes []directory.Outcome) {
			done(true, directory.FindError(outcomes))
		})
	})
	require.NoError(f.t, err)
	f.RunFor(time.Second)
}

func TestCallPolicyDecidesWhoMayCallWhom(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	crew, colleague, dispatcher := f.members[0], f.members[1].Name(), f.members[2]
	f.changeHandsets(directory.HandsetChange{Name: "stranger"}, directory.HandsetChange{Name: dispatcher.Name()},
		directory.HandsetChange{Name: dispatcher.Name(), Role: "dispatcher"},
		directory.HandsetChange{Name: "former"}, directory.HandsetChange{Name: "former", Mode: directory.ModeRevoke},
		directory.HandsetChange{Name: crew.Name(), Profile: &directory.Profile{Dispatcher: dispatcher.Name()}})
	requireResult := func(caller *sim.Handset, peer string, expected error) {
		t.Helper()
		_, err := f.startCall(caller, peer)
		require.ErrorIs(t, err, expected, "%s calls %q", caller.Name(), peer)
	}
	denied := handset.ErrCallNotPermitted
	for _, test := range []struct {
		policy                                 directory.CallPolicy
		withDispatcher, withColleague, withAny error
	}{
		{"", nil, denied, denied},
		{directory.CallsOff, denied, denied, denied},
		{directory.CallsInSharedGroup, nil, nil, denied},
		{directory.CallsWithAnyone, nil, nil, nil},
	} {
		if test.policy != "" {
			require.NoError(t, f.SetCallPolicy(test.policy))
		}
		requireResult(crew, "", test.withDispatcher)
		requireResult(dispatcher, "stranger", test.withDispatcher)
		requireResult(crew, colleague, test.withColleague)
		requireResult(crew, "stranger", test.withAny)
	}
	requireResult(crew, crew.Name(), denied)
	requireResult(crew, "former", handset.ErrNoSuchHandset)
	requireResult(crew, "misspelled", handset.ErrNoSuchHandset)
	requireResult(dispatcher, "", handset.ErrNoDispatcher)
}

func TestOnlyTheTwoMembersHearACall(t *testing.T) {
	f := startCallFixture(t, sim.Config{ServerCount: 3})
	caller, callee, outsider := f.members[0], f.members[1], f.members[2]
	outsider.JoinGroup(&sim.Group{Name: wire.FormatCallGroup(caller.Name(), callee.Name())})
	press := f.storeCallBurst(caller, callee)
	require.Equal(t, press.FrameCount, callee.PlayedFrames)
	require.Zero(t, outsider.PlayedFrames)
	intrusion := outsider.PressButton(f.group, sim.PressConfig{})
	f.requireWithin(2*time.Second, intrusion.IsEnded)
	require.Equal(t, handset.ReasonNotMember, intrusion.Reason)
	f.requireDownload(callee, press)
	_, err := f.download(outsider, press.Token)
	require.ErrorIs(t, err, recordingclient.ErrNotEntitled)
	f.RunFor(20 * time.Second)
	require.Equal(t, receipt.OutcomeLive, f.fetchDelivery(press.Token, callee.Name()).Outcome)

	// A program that stays joined cannot talk on once the policy forbids the call.
	require.NoError(t, f.SetCallPolicy(directory.CallsOff))
	f.RunFor(wire.CallPressWindow)
	require.Empty(t, callee.Core.ListActiveCalls())
	caller.JoinGroup(f.group)
	require.Equal(t, handset.ReasonNoSuchGroup, f.pressInCall(caller, callee).Reason)
	f.requireDownload(callee, press)
}

func TestLongCallStaysOpen(t *testing.T) {
	f := startCallFixture(t, sim.Config{ServerCount: 3})
	caller, callee := f.members[0], f.members[1]
	callee.AnswerCalls(sim.PressConfig{Duration: 50 * time.Second})
	caller.CallPeer(callee.Name(), sim.PressConfig{Duration: 50 * time.Second})
	f.RunFor(105 * time.Second)
	require.True(t, f.pressInCall(caller, callee).IsGranted())
	require.Equal(t, int64(3), f.requireEveryFrame().ExpectedPairs)
}

func TestCallStartsAndContinuesThroughTheLossOfAnyServer(t *testing.T) {
	for serverIndex := range 4 {
		for _, action := range []workload.Action{workload.ActionKill, workload.ActionDrain} {
			t.Run(fmt.Sprint(action, serverIndex), func(t *testing.T) {
				f := startCallFixture(t, sim.Config{ServerCount: 4})
				config := sim.PressConfig{Duration: 3 * time.Second}
				f.members[1].AnswerCalls(config)
				f.members[0].CallPeer(f.members[1].Name(), config)
				f.RunFor(2 * time.Second)
				if action == workload.ActionDrain {
					f.DrainServer(f.Servers[serverIndex])
				} else {
					f.InjectServerFault(action, f.Servers[serverIndex])
				}
				f.members[2].CallPeer(f.members[3].Name(), config)
				f.RunFor(15 * time.Second)
				report := f.requirePromises()
				require.Equal(t, []int64{3, 0}, []int64{report.ExpectedPairs, report.MissedPairs}, report.FormatSummary())
			})
		}
	}
}

func TestCallToAHandsetWithoutCoverageIsReportedAsMissed(t *testing.T) {
	f := startCallFixture(t, sim.Config{ServerCount: 3})
	caller, callee := f.members[0], f.members[1]
	heard := f.storeCallBurst(caller, callee)
	f.RunFor(time.Minute)
	outage := f.InjectHandsetFault(sim.ActionDisconnect, callee)
	isPeerReached, err := f.startCall(caller, callee.Name())
	require.NoError(t, err)
	require.False(t, isPeerReached)
	missed := f.pressInCall(caller, callee)
	f.RunFor(2 * time.Minute)
	outage.End()
	require.Equal(t, caller.Name(), f.requireEvent(callee, handset.EventBurstMissed, missed.Token, 30*time.Second).Talker)
	require.Empty(t, f.listEvents(callee, handset.EventBurstMissed, heard.Token))
	f.requireDownload(callee, missed)
}

func (f *fixture) exportFirstRange() []byte {
	f.t.Helper()
	server := f.Servers[0]
	snapshot, err := awaitCall(f, server.Call, func(done func([]byte, error)) { server.Node.Controller.ExportRange(0, done) })
	require.NoError(f.t, err)
	return snapshot
}

func TestCallSinceTheBackupSurvivesARestore(t *testing.T) {
	f := startCallFixture(t, sim.Config{ServerCount: 3, RangeCount: 1})
	caller, callee, server := f.members[0], f.members[1], f.Servers[0]
	backup := f.exportFirstRange()
	first := f.storeCallBurst(caller, callee)
	_, err := awaitCall(f.fixture, server.Call, func(done func(bool, error)) {
		server.Node.Host.ImportRange(0, backup, func(err error) { done(true, err) })
	})
	require.NoError(t, err)
	f.RunFor(40 * time.Second)
	require.Len(t, callee.Core.Profile().Calls, 1)
	f.requireDownload(callee, first)
	require.Greater(t, f.storeCallBurst(callee, caller).Token, first.Token)
}

func TestCallsLeaveNoStateBeyondTheirRetention(t *testing.T) {
	const callsPerSecond, handsetCount = 200, 100
	f := startCallFixture(t, sim.Config{ServerCount: 3, RangeCount: 1, Acceleration: sim.Acceleration{StubsCryptography: true}})
	server := f.Servers[0]
	_, err := awaitCall(f.fixture, server.Call, func(done func(bool, error)) {
		server.Node.Directory.SetDefaultRetention("test", directory.NewRetention(time.Minute), func(err error) { done(true, err) })
	})
	require.NoError(t, err)
	// Bursts from before that change may have the longer retention.
	for _, server := range f.Servers {
		server.StepWallClock(25 * time.Hour)
		f.InjectServerFault(workload.ActionKill, server).End()
	}
	f.RunFor(30 * time.Second)
	crews := f.AddHandsets(handsetCount, handset.RelayConfig{})
	f.createGroup(false, crews)
	f.observe(crews[:2]...)
	first := f.storeCallBurst(crews[0], crews[1])
	// The index lists the joins of the standing group only after some minutes.
	idleSize := len(f.exportFirstRange()) + 20*handsetCount

	for index := range 2 * callsPerSecond {
		crews[index%handsetCount].CallPeer(crews[(index+2+index/handsetCount)%handsetCount].Name(),
			sim.PressConfig{Duration: 100 * time.Millisecond})
		f.RunFor(time.Second / callsPerSecond)
	}
	f.RunFor(time.Minute)
	require.False(t, slices.ContainsFunc(crews, func(crew *sim.Handset) bool { return crew.PlayedFrames == 0 }))
	require.Greater(t, len(f.exportFirstRange()), idleSize+100*2*callsPerSecond)
	f.RunFor(13 * time.Minute)
	require.Less(t, len(f.exportFirstRange()), idleSize)
	require.Nil(t, server.Node.Controller.GetFloor(wire.GroupID(f.group.Name)))
	require.Greater(t, f.storeCallBurst(crews[0], crews[1]).Token, first.Token)
}

// The callee can join the earlier call, which takes no press until the new request is stored.
func TestRepeatedCallIsConfirmedOnlyWhenItTakesPresses(t *testing.T) {
	f := startCallFixture(t, sim.Config{ServerCount: 3})
	caller, callee := f.members[0], f.members[1]
	f.storeCallBurst(caller, callee)
	f.RunFor(2 * wire.CallPressWindow)
	f.InjectServerFault(sim.ActionStallDisk, f.Servers...).EndAfter(700 * time.Millisecond)
	isPeerReached, err := f.startCall(caller, callee.Name())
	require.NoError(t, err)
	require.True(t, isPeerReached)
	f.RunFor(time.Millisecond)
	press := f.pressInCall(caller, callee)
	require.True(t, press.IsGranted(), press.Reason)
}
