// Package user is the user of a simulated handset, in the simulator and in the load generator alike. It
// presses, talks, verifies what it hears, and records all of that in the history.
package user

import (
	"slices"
	"time"

	"ringtalk/internal/alarm"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/history"
)

// Device is the handset of a User, over all of its restarts.
type Device interface {
	// ReadTime returns the history time on which the handset based its latest decision.
	ReadTime() time.Duration
	// Call runs operation inside the handset's machine.
	// CallAfter does so after delay, unless the handset restarts first.
	Call(operation func())
	CallAfter(delay time.Duration, operation func())

	// Press is called by User.PressButton, and the other two inside the handset's machine.
	Press(group string, priority handset.Priority)
	SendFrame(group string, payload []byte) error
	Release(group string)
}

// User is not safe for concurrent use.
type User struct {
	*history.Recorder
	// RecordsAlarms is set if the run has dispatchers, who must then see every alarm.
	RecordsAlarms bool
	// AlarmCount is the number of recorded alarms.
	AlarmCount uint64
	// Orders is nil if the device has none.
	Orders OrderDevice

	// Calls is nil if the device takes no private calls.
	Calls CallDevice
	// PlanAnswer, unless it is nil, says how the user answers the first burst of a peer's call. It may return nil.
	PlanAnswer func(peer string) *PressConfig

	calls   callState
	device  Device
	payload []byte
	// presses holds the open ones. A group has at most one.
	presses []*Press
	// orderTokens has the latest order of each group.
	orderTokens map[string]uint64
}

// New returns a user whose frames have frameBytes.
func New(device Device, recorder *history.Recorder, frameBytes int) *User {
	return &User{
		Recorder: recorder, device: device, payload: make([]byte, frameBytes), orderTokens: map[string]uint64{},
	}
}

func (u *User) readTime() history.Time { return history.ConvertDuration(u.device.ReadTime()) }

// FindPress returns the open press in group, or nil.
func (u *User) FindPress(group string) *Press {
	if index := slices.IndexFunc(u.presses, func(press *Press) bool { return press.group == group }); index >= 0 {
		return u.presses[index]
	}
	return nil
}

// HasOpenPress reports whether any press has been neither refused nor ended.
func (u *User) HasOpenPress() bool { return len(u.presses) > 0 }

// ReleaseAll releases or cancels every open press.
func (u *User) ReleaseAll() {
	for _, press := range slices.Clone(u.presses) {
		press.ReleaseButton()
	}
}

// DiscardState records that the handset is killed or removed, and ends its presses.
func (u *User) DiscardState() {
	u.RecordOffline(u.readTime())
	u.calls = callState{}
	for len(u.presses) > 0 {
		u.presses[0].finish(handset.ReasonOffline)
	}
}

// RecordAlarm records an alarm that the handset is about to raise.
func (u *User) RecordAlarm() {
	if u.RecordsAlarms {
		u.AlarmCount++
		u.RecordAlarmRaised(u.readTime(), u.AlarmCount)
	}
}

// HandleEvent records event, and lets the open press in its group react.
func (u *User) HandleEvent(now history.Time, event handset.Event) {
	u.RecordEvent(now, event)
	u.followOrders(event)
	u.followCalls(event)
	if u.RecordsAlarms && event.Type == handset.EventAlarmChanged && event.Alarm.State == alarm.StateStored {
		u.RecordAlarmStored(now, event.Alarm.Sequence)
	}
	if press := u.FindPress(event.Group); press != nil {
		press.handleEvent(event)
	}
}

// PlayFrame verifies and records frame. It allocates only when a play record ends.
func (u *User) PlayFrame(now history.Time, frame handset.Frame) (captureTime history.Time) {
	key := history.FrameKey{Group: frame.Group, Token: frame.Token, Sequence: frame.Sequence}
	captureTime, isIntact := history.VerifyPayload(frame.Payload, key, now)
	u.RecordFrame(now, frame, max(now-captureTime, 0).Duration(), isIntact && len(frame.Payload) == len(u.payload))
	return captureTime
}

// HandleDownload records the frames of a complete recording as recovered, if every payload is intact.
func (u *User) HandleDownload(now history.Time, group string, token uint64, frames [][]byte) {
	if history.VerifyBurst(frames, group, token, now) {
		u.RecordRecovered(now, group, token, len(frames))
	}
}
