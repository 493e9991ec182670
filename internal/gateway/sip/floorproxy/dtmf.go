package floorproxy

import (
	"time"

	"ringtalk/client"
	"ringtalk/internal/gateway/sip/media"
)

// EmergencyKey is the DTMF key that raises an alarm.
const EmergencyKey = '9'

// HandleKey processes a DTMF key: * requests the floor, 9 requests it for an emergency, # releases it
// or cancels the request, and 0 withdraws the alarm of an emergency.
func (p *Proxy) HandleKey(key byte) {
	switch key {
	case '*':
		p.requestFloor(client.PriorityNormal)
	case EmergencyKey:
		p.raiseAlarmUnlessPressed()
		p.requestFloor(client.PriorityEmergency)
	case '0':
		p.withdrawAlarms()
	case '#':
		p.releaseFloor()
	}
}

// toneNotifier reports floor events to a phone without MCPTT.
type toneNotifier func(media.Tone)

func (playTone toneNotifier) notifyQueued(int, client.Priority) { playTone(media.ToneQueued) }

func (playTone toneNotifier) notifyGranted(client.Priority, time.Duration) {
	playTone(media.ToneGranted)
}

func (playTone toneNotifier) notifyRefused(client.Reason) { playTone(media.ToneRefused) }

func (playTone toneNotifier) notifyRevoked(client.Reason) { playTone(media.ToneRevoked) }

// notifyFloor plays no tone, because the caller hears the talker.
func (toneNotifier) notifyFloor(client.Event) {}
