package history

import (
	"slices"
	"strconv"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset"
)

// Recorder turns the actions, events and frames of one handset into records. One Recorder serves
// all restarts of its handset. It is not safe for concurrent use.
type Recorder struct {
	// CatchUp declares, in later join records, that the handset fetches each burst that it missed.
	CatchUp bool

	sink       Sink
	handset    string
	pressCount int
	presses    []openPress
	runs       []openRun
	// play is the buffer of writeRun.
	play   Record
	groups []string
	// awaitedGroups are the groups that no server has answered for since the handset lost its state.
	awaitedGroups []string
	isInFallback  bool
}

// openPress is a press that has been neither refused nor ended. A group has at most one.
type openPress struct {
	group, request      string
	isQueued, isGranted bool
	grantTime           Time
	leaseDeadline       Time
	frameCount          int
	captureLags         []CaptureLag
}

// NewRecorder returns a recorder for the named handset.
func NewRecorder(handsetName string, sink Sink) *Recorder {
	return &Recorder{sink: sink, handset: handsetName}
}

// RecordJoin records that the user asks to join group.
func (r *Recorder) RecordJoin(now Time, group string, isIncident bool) {
	r.groups = append(r.groups, group)
	r.sink.Add(&Record{
		Type: TypeJoin, Time: now, Handset: r.handset, Group: group, Incident: isIncident, CatchUp: r.CatchUp,
	})
}

// RecordRecovered records that the handset has the whole burst, with every payload verified.
func (r *Recorder) RecordRecovered(now Time, group string, token uint64, frameCount int) {
	r.sink.Add(&Record{
		Type: TypeRecovered, Time: now, Handset: r.handset, Group: group, Token: token, FrameCount: frameCount,
	})
}

// RecordFallback records whether the handset uses its site's fallback group from now on. It omits a repetition,
// because the checker takes two opposite records of one instant for a change and its reversal.
func (r *Recorder) RecordFallback(now Time, isActive bool) {
	if isActive != r.isInFallback {
		r.isInFallback = isActive
		r.sink.Add(&Record{Type: TypeFallback, Time: now, Handset: r.handset, InFallback: isActive})
	}
}

// RecordAlarmRaised records the alarm of an emergency press.
func (r *Recorder) RecordAlarmRaised(now Time, sequence uint64) {
	r.sink.Add(&Record{Type: TypeAlarmRaised, Time: now, Handset: r.handset, Sequence: sequence})
}

// RecordAlarmStored records that a server has confirmed the alarm.
func (r *Recorder) RecordAlarmStored(now Time, sequence uint64) {
	r.sink.Add(&Record{Type: TypeAlarmStored, Time: now, Handset: r.handset, Sequence: sequence})
}

// RecordDispatcher records that the handset is a console, which must see every alarm of the run.
func (r *Recorder) RecordDispatcher(now Time) {
	r.sink.Add(&Record{Type: TypeOnline, Time: now, Handset: r.handset, Dispatcher: r.handset})
}

// RecordAlarmSeen records that this console has the alarms of sender up to sequence.
func (r *Recorder) RecordAlarmSeen(now Time, sender string, sequence uint64) {
	r.sink.Add(&Record{Type: TypeAlarmSeen, Time: now, Handset: sender, Sequence: sequence, Dispatcher: r.handset})
}

// RecordPress records a press in a group that has no open press. Call it before Handset.Press,
// which may report an event at once.
func (r *Recorder) RecordPress(now Time, group string, priority handset.Priority) {
	r.pressCount++
	request := r.handset + "/" + strconv.Itoa(r.pressCount)
	r.presses = append(r.presses, openPress{group: group, request: request})
	r.sink.Add(&Record{
		Type: TypeRequest, Time: now, Handset: r.handset, Group: group, Request: request, Priority: int(priority),
	})
}

// RecordCancel records that the user gives up the open press in group, unless it has been granted.
// Call it before Handset.Release.
func (r *Recorder) RecordCancel(now Time, group string) {
	if press := r.findPress(group); press != nil && !press.isGranted {
		r.sink.Add(&Record{Type: TypeCancel, Time: now, Request: press.request})
	}
}

// CountCapturedFrame counts a frame that Handset.SendFrame accepted. The count is used if the hold
// ends while the handset is offline, and therefore without an event.
func (r *Recorder) CountCapturedFrame(now Time, group string) {
	press := r.findPress(group)
	if press == nil {
		return
	}
	lag := now - press.grantTime - ConvertDuration(wire.FrameDuration)*Time(press.frameCount)
	if (lag - FindCaptureLag(press.captureLags, press.frameCount)).Duration().Abs() >= wire.FrameDuration {
		press.captureLags = append(press.captureLags, CaptureLag{press.frameCount, lag})
	}
	press.frameCount++
}

// RecordEvent records an event that concerns an open press or ends a reconnection, and ignores any other.
func (r *Recorder) RecordEvent(now Time, event handset.Event) {
	if len(r.awaitedGroups) > 0 && (event.Type == handset.EventJoined || event.Type == handset.EventJoinRefused) {
		r.awaitedGroups = slices.DeleteFunc(r.awaitedGroups, func(group string) bool { return group == event.Group })
		if len(r.awaitedGroups) == 0 {
			r.sink.Add(&Record{Type: TypeConnected, Time: now, Handset: r.handset})
		}
	}
	press := r.findPress(event.Group)
	if press == nil {
		return
	}
	switch event.Type {
	case handset.EventQueued:
		if !press.isQueued {
			press.isQueued = true
			r.sink.Add(&Record{Type: TypeQueued, Time: now, Request: press.request})
		}
	case handset.EventGranted:
		press.isGranted, press.grantTime, press.leaseDeadline = true, now, now+ConvertDuration(event.Lease)
		r.sink.Add(&Record{Type: TypeGranted, Time: now, Request: press.request, Token: event.Token})
	case handset.EventLeaseRenewed:
		press.leaseDeadline = now + ConvertDuration(event.Lease)
	case handset.EventRefused:
		r.closePress(*press, Record{Type: TypeRefused, Time: now, Reason: string(event.Reason)})
	case handset.EventFloorEnded:
		press.frameCount = event.FrameCount
		r.endHold(now, *press, event.Reason)
	}
}

// RecordOffline records that the handset is killed or removed. Its holds end now, and later events
// of its open presses are ignored.
func (r *Recorder) RecordOffline(now Time) {
	r.Flush()
	r.sink.Add(&Record{Type: TypeOffline, Time: now, Handset: r.handset})
	for _, press := range slices.Clone(r.presses) {
		if press.isGranted {
			r.endHold(now, press, handset.ReasonOffline)
		}
	}
	r.presses, r.awaitedGroups = nil, slices.Clone(r.groups)
}

// RecordSuspend records that the handset is paused or out of coverage. Its presses stay open.
func (r *Recorder) RecordSuspend(now Time) {
	r.sink.Add(&Record{Type: TypeOffline, Time: now, Handset: r.handset, Suspended: true})
}

// RecordOnline records the end of RecordOffline or RecordSuspend; call it before the handset runs.
// A paused handset cannot report that its lease expired, so such a hold ends at its deadline.
func (r *Recorder) RecordOnline(now Time) {
	r.sink.Add(&Record{Type: TypeOnline, Time: now, Handset: r.handset, Restarted: len(r.awaitedGroups) > 0})
	for _, press := range slices.Clone(r.presses) {
		if press.isGranted && press.leaseDeadline+maxLeaseDrift < now {
			r.endHold(press.leaseDeadline, press, handset.ReasonLeaseExpired)
		}
	}
}

// maxLeaseDrift bounds how much later than by the run's clock a lease expires by the handset's.
const maxLeaseDrift Time = 2000

func (r *Recorder) findPress(group string) *openPress {
	for index := range r.presses {
		if r.presses[index].group == group {
			return &r.presses[index]
		}
	}
	return nil
}

// endHold records no end before the grant. A generator stamps a grant with a fresh clock reading and an end with
// that of its loop iteration, so the two can be out of order within one iteration.
func (r *Recorder) endHold(endTime Time, press openPress, reason handset.Reason) {
	r.closePress(press, Record{
		Type: TypeFloorEnd, Time: max(endTime, press.grantTime), Reason: string(reason), FrameCount: press.frameCount,
		CaptureLags: press.captureLags,
	})
}

func (r *Recorder) closePress(press openPress, outcome Record) {
	outcome.Request = press.request
	r.sink.Add(&outcome)
	r.presses = slices.DeleteFunc(r.presses, func(other openPress) bool { return other.request == press.request })
}
