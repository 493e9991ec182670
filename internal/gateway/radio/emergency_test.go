package radio

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/gatewaytest"
)

// emergencyState puts a user into a state. The returned function, which may be nil, ends its fault.
type emergencyState struct {
	enter func(f *fixture, u user, console *dispatcher) (endFault func())
	// hasNoFloor means that a client without a buffer may be refused.
	hasNoFloor bool
	isCutOff   bool
}

var emergencyStates = map[string]emergencyState{
	"starting": {hasNoFloor: true, enter: func(f *fixture, u user, _ *dispatcher) func() {
		u.stop()
		f.setServersPaused(0, true)
		u.start()
		return func() { f.setServersPaused(0, false) }
	}},
	"offline": {hasNoFloor: true, enter: func(f *fixture, _ user, _ *dispatcher) func() {
		f.setServersPaused(0, true)
		return func() { f.setServersPaused(0, false) }
	}},
	"in fallback": {isCutOff: true, hasNoFloor: true, enter: func(f *fixture, u user, _ *dispatcher) func() {
		f.setServersPaused(1, true)
		f.waitForTalkGroup(u, isFallbackGroup)
		return func() { f.setServersPaused(1, false) }
	}},
	"in a private call": {enter: func(_ *fixture, u user, console *dispatcher) func() {
		console.callUser(u)
		return nil
	}},
	"receive-only": {enter: func(f *fixture, _ user, _ *dispatcher) func() {
		require.NoError(f, f.cluster.Servers()[0].Admin.ChangeGroup(f.Context(), directory.GroupChange{
			Name: "south", Members: []directory.MemberSpec{{Name: "truck", ReceiveOnly: true}},
		}))
		return nil
	}},
	"with late answers": {hasNoFloor: true, enter: func(f *fixture, _ user, _ *dispatcher) func() {
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			for range 5 {
				f.setServersPaused(0, true)
				time.Sleep(900 * time.Millisecond)
				f.setServersPaused(0, false)
				time.Sleep(100 * time.Millisecond)
			}
		}()
		return func() { <-ended }
	}},
}

func TestEmergencyIsRaisedFollowedAndWithdrawnInEachState(t *testing.T) {
	t.Parallel()
	for kind, createUser := range userKinds {
		for name, state := range emergencyStates {
			t.Run(kind+" "+name, func(t *testing.T) {
				f := startFixture(t)
				u, console := createUser(f), f.startDispatcher()
				require.NoError(t, console.WatchAlarms())
				f.changeHandset(directory.HandsetChange{
					Name: "truck", Profile: &directory.Profile{HomeGroup: "south", EmergencyGroup: "control"},
				})
				u.start()
				f.waitForTalkGroup(u, isGroup("south"))

				endFault := state.enter(f, u, console)
				group := u.speak(0, true, nil)
				if endFault != nil {
					endFault()
				}
				require.True(t, group == "control" && !state.isCutOff || isFallbackGroup(group) && state.isCutOff, group)
				alarms := map[string]client.Alarm{}
				var raised client.Alarm
				waitForAlarm := func(condition string, isMet func() bool) {
					gatewaytest.WaitUntil(t, condition, func() bool {
						for _, raised = range console.TakeAlarmChanges().Alarms {
							alarms[raised.ID] = raised
						}
						return isMet()
					})
				}
				waitForAlarm("the console has the alarm", func() bool { return raised.ID != "" })
				require.Equal(t, group, raised.Group)
				require.NoError(t, console.MarkAlarmShown(raised))
				gatewaytest.WaitUntil(t, "the user knows that the alarm is shown", func() bool {
					return u.hasSeenAlarmState(client.AlarmShown)
				})
				gatewaytest.WaitUntil(t, "the speech is stored", func() bool {
					isRefused := kind != "radio" && state.hasNoFloor && u.countLosses() > 0
					return isRefused || countMessageFrames(console.fetchSpeech(group), 0) >= minMessageFrameCount
				})
				u.withdraw()
				waitForAlarm("the console has the withdrawal", func() bool { return raised.IsWithdrawn })
				require.NoError(t, console.AcknowledgeAlarm(raised))
				gatewaytest.WaitUntil(t, "the user knows of the acknowledgement", func() bool {
					return u.hasSeenAlarmState(client.AlarmAcknowledged)
				})
				require.Len(t, alarms, 1)
			})
		}
	}
}

func TestEmergencyKeyThatStaysDownRaisesNoFurtherAlarm(t *testing.T) {
	f := startFixture(t)
	console := f.startDispatcher()
	f.startRadio(pipeConfig)
	f.sendCommands(actionEmergency)
	f.waitForText(f.log, `"state":"stored"`)
	f.sendCommands(actionWithdraw, "select south")
	f.waitForText(f.log, `"granted","group":"south"`)
	f.sendAudio(synthesizeMessage(0, messageFrameCount))
	f.sendCommands("release")
	f.waitForMessage(console, "south", 0)
	_, laterLog, _ := strings.Cut(f.log.String(), `"is_withdrawn":true`)
	require.NotEmpty(t, laterLog)
	require.NotContains(t, laterLog, `"is_withdrawn":false`)
}
