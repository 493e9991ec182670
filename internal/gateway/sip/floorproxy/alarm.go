package floorproxy

import (
	"time"

	"ringtalk/client"
	"ringtalk/internal/gateway/sip/media"
)

const (
	// alarmToneDelay lets the floor's tone finish, and spares the caller the states that pass at once.
	alarmToneDelay = time.Second
	// alarmToneInterval is how often the state of an alarm is repeated until a console shows it.
	alarmToneInterval = 5 * time.Second
)

var (
	alarmTones = map[client.AlarmState]media.Tone{
		client.AlarmNotSent:      {400, 0, 400, 0, 400, 0, 400},
		client.AlarmStored:       {700, 700, 700},
		client.AlarmShown:        {700, 700, 0, 1000, 1000},
		client.AlarmAcknowledged: {700, 700, 0, 1000, 1000, 0, 1400, 1400, 1400, 1400},
	}
	withdrawalTone = media.Tone{1400, 1400, 0, 700, 700}
)

// alarmAnnouncer plays the state of the latest alarm of the call's group to the caller.
type alarmAnnouncer struct {
	latest client.Alarm
	// tone is due at dueAt, or nil.
	tone       media.Tone
	dueAt      time.Duration
	isRepeated bool
}

// isEmergencyUnanswered reports whether an emergency Floor Request is a retransmission: the previous one has had
// no answer, and its alarm is still in effect.
func (p *Proxy) isEmergencyUnanswered() bool {
	if p.isPressOnlyForQueuedSpeech() || p.nextUplink != nil && !p.isQueueingSpeech() {
		return false // The press may belong to an earlier request.
	}
	isWaiting := p.nextPriority == client.PriorityEmergency ||
		p.state == stateRequested && p.queuePosition == 0 && p.priority == client.PriorityEmergency
	return isWaiting && p.alarm.latest.State != client.AlarmAcknowledged && !p.alarm.latest.IsWithdrawn
}

// raiseAlarmUnlessPressed raises the alarm of an emergency request, unless that starts a press, which raises it.
func (p *Proxy) raiseAlarmUnlessPressed() {
	if startsPress := p.state == stateIdle && p.session.CallerSends; !startsPress {
		if _, err := p.Handset.RaiseAlarm(p.Group); err != nil {
			p.playTone(alarmTones[client.AlarmNotSent])
		}
	}
}

// isAlarmWithdrawnOrExpired reports whether the latest alarm in p.Group is withdrawn, which an earlier call may have
// done, or the handset has dropped all alarms, as it does an hour after their acknowledgement.
func (p *Proxy) isAlarmWithdrawnOrExpired() bool {
	var latest client.Alarm
	alarms := p.Handset.OwnAlarms()
	for _, own := range alarms {
		if own.Group == p.Group && own.Sequence >= latest.Sequence {
			latest = own
		}
	}
	return latest.IsWithdrawn || len(alarms) == 0
}

func (p *Proxy) withdrawAlarms() {
	if p.Handset.WithdrawAlarms() != nil {
		p.playTone(media.ToneRefused)
	}
}

func (p *Proxy) handleAlarm(changed client.Alarm) {
	a, previous := &p.alarm, p.alarm.latest
	// At the limit of open alarms, a press in another group joins this call's alarm.
	isOwn := changed.Group == p.AlarmGroup || changed.ID == previous.ID
	if !isOwn || changed.Sequence < previous.Sequence {
		return
	}
	a.latest = changed
	switch {
	case changed.IsWithdrawn && !changed.IsWithdrawalStored:
		a.tone, a.isRepeated = alarmTones[client.AlarmNotSent], true
	case changed.IsWithdrawalStored && !previous.IsWithdrawalStored:
		a.tone, a.isRepeated = withdrawalTone, false
	case changed.State != previous.State || changed.Sequence != previous.Sequence:
		a.tone = alarmTones[changed.State]
		a.isRepeated = changed.State == client.AlarmNotSent || changed.State == client.AlarmStored
	default:
		return
	}
	a.dueAt = p.now + alarmToneDelay
}

func (p *Proxy) announceAlarm() {
	a := &p.alarm
	if a.tone == nil || p.now < a.dueAt || !p.session.CallerReceives {
		return
	}
	p.playTone(a.tone)
	if a.dueAt = p.now + alarmToneInterval; !a.isRepeated {
		a.tone = nil
	}
}
