package mumble

import (
	"time"

	"ringtalk/client"
	"ringtalk/internal/gateway/proxyset"
)

const (
	// maxBacklogTime is how long audio may stay undelivered before further audio is dropped.
	maxBacklogTime = time.Second
	// audioCheckInterval and messageCheckInterval pace the checks for the delivery of audio and of other messages.
	audioCheckInterval, messageCheckInterval = 200 * time.Millisecond, 40 * time.Millisecond
	// contactTimeout is how long a client that sends nothing counts as listening. Clients ping every 5 or 10 s.
	contactTimeout = 11 * time.Second
)

// sentAudio is one write of the speech stream.
type sentAudio struct {
	source     speechSource
	frameCount int
	endOffset  int64
	sentAt     time.Time
}

// deliveryWaiter runs onDelivery when the client has the messages before endOffset.
type deliveryWaiter struct {
	endOffset  int64
	onDelivery func()
}

// pendingOutput is a burst or a replay with frames that the client has not received.
type pendingOutput struct {
	frameCount int
	isOrder    bool
}

// delivery knows what the client has received. Only that counts as heard or shown.
type delivery struct {
	audio   []sentAudio
	waiters []deliveryWaiter
	outputs map[speechSource]*pendingOutput
	// timer runs checkDelivery at checkAt, unless that is zero.
	timer   *time.Timer
	checkAt time.Time
	// isCongested means that audio has been undelivered for maxBacklogTime.
	isCongested bool
	// receivedAt is the time of the client's latest message. isSilent is set contactTimeout later.
	receivedAt time.Time
	isSilent   bool
}

// awaitDelivery runs onDelivery when the client has all messages sent so far, unless the session ends first.
func (s *session) awaitDelivery(onDelivery func()) {
	s.delivery.waiters = append(s.delivery.waiters, deliveryWaiter{s.connection.getSentOffset(), onDelivery})
	s.scheduleDeliveryCheck()
}

// addOutputFrame keeps a frame that is about to be queued from counting as heard until its delivery.
func (s *session) addOutputFrame(source speechSource, isOrder bool) {
	d := &s.delivery
	if d.outputs[source] == nil {
		if d.outputs[source] = (&pendingOutput{isOrder: isOrder}); !source.isReplay {
			s.handset.SetPendingOutput(source.Group, source.Token, true)
		}
	}
	d.outputs[source].frameCount++
	s.scheduleDeliveryCheck()
}

// loseOutputFrames takes frames of addOutputFrame that the client will not get.
func (s *session) loseOutputFrames(source speechSource, frameCount int) {
	s.delivery.outputs[source].frameCount -= frameCount
	if source.isReplay {
		s.abortReplay(source.BurstID)
		return
	}
	for range frameCount {
		s.handset.ReportUnheard(source.Group, source.Token, client.ReasonFramesLost)
	}
	s.history.addMissedBurst(source.BurstID)
}

func (s *session) scheduleDeliveryCheck() {
	d, interval := &s.delivery, audioCheckInterval
	if len(d.waiters) > 0 {
		interval = messageCheckInterval
	} else if len(d.outputs) == 0 || !d.checkAt.IsZero() {
		return
	}
	if checkAt := time.Now().Add(interval); d.checkAt.IsZero() || checkAt.Before(d.checkAt) {
		if d.checkAt = checkAt; d.timer == nil {
			d.timer = time.AfterFunc(interval, func() { s.update(s.checkDelivery) })
		} else {
			d.timer.Reset(interval)
		}
	}
}

func (s *session) checkDelivery() {
	d, now, deliveredOffset := &s.delivery, time.Now(), s.connection.getDeliveredOffset()
	d.checkAt = time.Time{}
	s.confirmAudio(deliveredOffset)
	d.isCongested = len(d.audio) > 0 && now.Sub(d.audio[0].sentAt) >= maxBacklogTime
	if now.Sub(s.downlink.playedUntil) >= audioCheckInterval {
		s.flushSpeech() // The burst has stalled, or its end is lost.
	}
	s.finishOutputs()
	for len(d.waiters) > 0 && d.waiters[0].endOffset <= deliveredOffset {
		delivered := d.waiters[0]
		d.waiters = d.waiters[1:]
		delivered.onDelivery()
	}
	s.scheduleDeliveryCheck()
}

func (s *session) confirmAudio(deliveredOffset int64) {
	var noted speechSource
	for d := &s.delivery; len(d.audio) > 0 && d.audio[0].endOffset <= deliveredOffset; d.audio = d.audio[1:] {
		source := d.audio[0].source
		output := d.outputs[source]
		if output.frameCount -= d.audio[0].frameCount; output.isOrder {
			s.history.latestOrder = source.BurstID
		}
		if source != noted {
			noted = source
			s.handset.NoteOutput(source.Group, source.Token, source.isReplay)
		}
	}
}

// finishOutputs lets the handset report each burst whose frames are all delivered or reported as lost.
func (s *session) finishOutputs() {
	for source, output := range s.delivery.outputs {
		if output.frameCount > 0 {
			continue
		}
		if delete(s.delivery.outputs, source); !source.isReplay {
			s.handset.SetPendingOutput(source.Group, source.Token, false)
		}
	}
	s.reportReplay()
}

// endDelivery counts all audio that is not delivered yet as lost, and the bursts in progress as missed.
func (s *session) endDelivery() {
	s.confirmAudio(s.connection.getDeliveredOffset())
	s.reportReplay()
	for source, output := range s.delivery.outputs {
		if output.frameCount > 0 {
			s.loseOutputFrames(source, output.frameCount)
		}
	}
	s.abortReplay(s.replay.burst)
	s.finishOutputs()
	for group, started := range s.downlink.bursts {
		s.history.addMissedBurst(proxyset.BurstID{Group: group, Token: started.Token})
	}
}

// noteContact precedes the handling of each message of the client.
func (s *session) noteContact(now time.Time) {
	s.uplink.settleMoves(now, s.delivery.receivedAt)
	if s.delivery.receivedAt = now; s.delivery.isSilent {
		s.delivery.isSilent = false
		s.reportUserState()
	}
}

// detectSilence runs once per maintenanceInterval.
func (s *session) detectSilence() {
	if d := &s.delivery; !d.isSilent && time.Since(d.receivedAt) >= contactTimeout {
		d.isSilent = true
		s.reportUserState()
	}
}

// reportUserState allows for a silent client that has logged in at another gateway.
func (s *session) reportUserState() {
	state := client.UserListening
	if s.delivery.isSilent {
		state = client.UserOffline
	} else if s.isDeafened {
		state = client.UserSoundOff
	}
	s.handset.SetHasOtherInstances(s.delivery.isSilent)
	s.handset.SetUserState(state)
}
