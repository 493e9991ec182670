package floorproxy

import (
	"slices"
	"time"

	"ringtalk/client"
)

const (
	// alarmToneDelay lets the floor's tone finish, and spares the endpoint the states that pass at once.
	alarmToneDelay = time.Second
	// alarmToneInterval is how often the state of an alarm is repeated until a console shows it.
	alarmToneInterval = 5 * time.Second
)

// alarmAnnouncer plays the state of the latest alarm of Proxy.AlarmGroups.
type alarmAnnouncer struct {
	latest client.Alarm
	// tone is due at dueAt, or nil.
	tone       Tone
	dueAt      time.Duration
	isRepeated bool
}

// NeedsRepetition reports whether the handset is still sending own or its withdrawal.
func NeedsRepetition(own client.Alarm) bool {
	return own.State != client.AlarmAcknowledged || own.IsWithdrawn && !own.IsWithdrawalStored
}

// IsAlarmActive reports whether own is neither acknowledged nor withdrawn.
func IsAlarmActive(own client.Alarm) bool {
	return own.State != client.AlarmAcknowledged && !own.IsWithdrawn
}

// IsEmergencyUnanswered reports whether the open request is an emergency that has had no answer, and whose alarm is
// still in effect. A protocol that retransmits requests then ignores a further emergency request.
func (p *Proxy) IsEmergencyUnanswered() bool {
	open, latest := p.request, p.alarm.latest
	if open == nil || open.Priority != client.PriorityEmergency || open.isAnswered {
		return false
	}
	return latest.ID != open.AlarmID || IsAlarmActive(latest)
}

// WithdrawAlarms withdraws the endpoint's alarms. Their released speech then has normal priority.
func (p *Proxy) WithdrawAlarms() {
	if p.Handset.WithdrawAlarms() != nil {
		p.playTone(ToneRefused)
	}
	p.updatePriorities()
	p.updatePress()
}

func (p *Proxy) raiseAlarm() (alarmID string) {
	p.updatePriorities() // The press reopens a withdrawn alarm.
	raised, err := p.Handset.RaiseAlarm(p.Group)
	if err != nil {
		p.playTone(AlarmTones[client.AlarmNotSent])
	}
	return raised.ID
}

func (p *Proxy) handleAlarm(changed client.Alarm) {
	a, previous := &p.alarm, p.alarm.latest
	// At the limit of open alarms, a press in another group joins this endpoint's alarm.
	isOwn := changed.ID == previous.ID || slices.Contains(p.AlarmGroups, changed.Group) ||
		p.AlarmGroups == nil && changed.Group == p.Group
	if !isOwn || changed.Sequence < previous.Sequence {
		return
	}
	a.latest = changed
	switch {
	case changed.IsWithdrawn && !changed.IsWithdrawalStored:
		a.tone, a.isRepeated = AlarmTones[client.AlarmNotSent], true
	case changed.IsWithdrawalStored && !previous.IsWithdrawalStored:
		a.tone, a.isRepeated = ToneAlarmWithdrawn, false
	case changed.State != previous.State || changed.Sequence != previous.Sequence:
		a.tone = AlarmTones[changed.State]
		a.isRepeated = changed.State == client.AlarmNotSent || changed.State == client.AlarmStored
	default:
		return
	}
	a.dueAt = p.now + alarmToneDelay
}

func (p *Proxy) announceAlarm() {
	a := &p.alarm
	if a.tone == nil || p.now < a.dueAt || !p.endpoint.CanHear {
		return
	}
	p.playTone(a.tone)
	if a.dueAt = p.now + alarmToneInterval; !a.isRepeated {
		a.tone = nil
	}
}

// maxUnexplainedRefusals is how many presses of an emergency's speech are repeated for the profile to arrive.
const maxUnexplainedRefusals = 5

// MovesEmergencyAfter reports whether a refusal with reason says that an emergency's speech needs another group.
func (p *Proxy) MovesEmergencyAfter(reason client.Reason) bool {
	hasEnded := reason == client.ReasonNoSuchGroup || reason == client.ReasonNotMember
	return reason == client.ReasonReceiveOnly || hasEnded && p.FollowsProfile
}

func (p *Proxy) mayMoveSpeech(refused *queuedBurst) bool {
	isEmergency := refused.getPriority() == client.PriorityEmergency || p.alarm.latest.ID != "" && IsAlarmActive(p.alarm.latest)
	return p.MoveEmergencySpeech != nil && isEmergency && refused.isBuffered
}

// awaitsProfile counts a refusal of MovesEmergencyAfter, and reports whether a newer profile may yet name a group for the speech.
func (p *Proxy) awaitsProfile(refused *queuedBurst) bool {
	if !p.mayMoveSpeech(refused) {
		return false
	}
	profile := p.Handset.Profile()
	refused.refusalCount++
	return refused.refusalCount <= maxUnexplainedRefusals && (profile.Version == 0 || slices.Contains(profile.ListTalkGroups(), p.Group))
}

func (p *Proxy) moveEmergencySpeech(refused *queuedBurst) {
	if len(refused.Frames) == 0 || !p.mayMoveSpeech(refused) {
		return
	}
	if talkGroups := p.Handset.Profile().ListTalkGroups(); len(talkGroups) > 0 && !slices.Contains(talkGroups, p.Group) {
		moved := refused.Burst
		refused.Frames = nil
		p.MoveEmergencySpeech(moved, talkGroups)
	}
}
