package floorproxy

import (
	"slices"
	"time"

	"ringtalk/client"
	"ringtalk/internal/gateway/sip/media"
)

const (
	// confirmationTimeout is how long after a hold the caller is told that its burst is not confirmed as stored.
	confirmationTimeout = 10 * time.Second
	// maxNoticeDelay is how long a notice waits for the end of another talker's burst, whose audio it would replace.
	maxNoticeDelay = 30 * time.Second
)

var (
	notLiveTone   = media.Tone{1400, 0, 1400, 0, 1400}
	notStoredTone = media.Tone{500, 500, 300, 300, 0, 500, 500, 300, 300}
	storedTone    = media.Tone{300, 300, 500, 500}
)

// ownBurst is a burst of this call that is not confirmed as stored.
type ownBurst struct {
	// token is zero for queued speech whose hold has not ended.
	token      uint64
	deadline   time.Duration
	isReported bool
}

// burstAnnouncer tells the caller of speech that is not live or not stored. An ordinary burst causes no tone.
type burstAnnouncer struct {
	unconfirmed []ownBurst
	// notices has the tones that the caller has not heard to their end, each at most once.
	notices []media.Tone
	// queuedAt is when notices last ceased to be empty.
	queuedAt time.Duration
	// isPlaying says that the proxy's latest tone is notices[0].
	isPlaying bool
}

// playTone replaces the tone that is playing. An interrupted notice is repeated later.
func (p *Proxy) playTone(tone media.Tone) {
	p.toneEnd, p.bursts.isPlaying = p.now+tone.Duration(), false
	p.PlayTone(tone)
}

func (p *Proxy) queueNotice(tone media.Tone) {
	a := &p.bursts
	if len(a.notices) == 0 {
		a.queuedAt = p.now
	}
	if index := slices.IndexFunc(a.notices, func(queued media.Tone) bool { return slices.Equal(queued, tone) }); index >= 0 {
		if index == len(a.notices)-1 {
			return
		}
		a.notices, a.isPlaying = slices.Delete(a.notices, index, index+1), a.isPlaying && index > 0
	}
	a.notices = append(a.notices, tone)
}

// trackBurst takes the event that ends the open press.
func (p *Proxy) trackBurst(end client.Event) {
	capturedFrameCount := p.sentFrameCount + p.refusedFrameCount
	if p.state == stateDraining {
		capturedFrameCount += len(p.uplink.ConvertBacklog())
	}
	switch {
	case p.state != stateHolding && end.FrameCount < capturedFrameCount:
		// The caller has released, so no revocation tells it that speech is missing.
		p.reportFinalFailure()
	case end.FrameCount > 0:
		a := &p.bursts
		index := slices.IndexFunc(a.unconfirmed, func(burst ownBurst) bool { return burst.token == 0 })
		if index >= 0 && !p.hasQueuedSpeech() && len(p.postponedSpeech) == 0 {
			a.unconfirmed[index].token = end.Token
		} else {
			a.unconfirmed = append(a.unconfirmed, ownBurst{token: end.Token, deadline: p.now + confirmationTimeout})
		}
	}
}

// handleStorageOutcome takes an EventBurstStored or EventBurstNotStored.
func (p *Proxy) handleStorageOutcome(event client.Event) {
	a := &p.bursts
	index := slices.IndexFunc(a.unconfirmed, func(burst ownBurst) bool { return burst.token == event.Token })
	if index < 0 {
		return
	}
	if isRetried := event.Reason == client.ReasonDiskFull || event.Reason == client.ReasonStorageFailed; isRetried {
		a.unconfirmed[index].deadline = p.now
		return
	}
	wasReported := a.unconfirmed[index].isReported
	a.unconfirmed = slices.Delete(a.unconfirmed, index, index+1)
	switch {
	case event.Reason == client.ReasonRecordingOff:
	case event.Type == client.EventBurstNotStored:
		p.reportFinalFailure()
	case wasReported && !slices.ContainsFunc(a.unconfirmed, isBurstReported):
		p.queueNotice(storedTone)
	}
}

// reportFinalFailure also forgets the reported bursts, because their storedTone would seem to cover the failed one.
func (p *Proxy) reportFinalFailure() {
	p.bursts.unconfirmed = slices.DeleteFunc(p.bursts.unconfirmed, isBurstReported)
	p.queueNotice(notStoredTone)
}

func isBurstReported(burst ownBurst) bool { return burst.isReported }

func (p *Proxy) announceBursts() {
	a := &p.bursts
	for index := range a.unconfirmed {
		if burst := &a.unconfirmed[index]; !burst.isReported && p.now >= burst.deadline {
			burst.isReported = true
			p.queueNotice(notStoredTone)
		}
	}
	switch {
	case !p.session.CallerReceives:
		a.isPlaying = false
	case p.now <= p.toneEnd:
	case a.isPlaying:
		a.notices, a.isPlaying = a.notices[1:], false
	case len(a.notices) > 0 && (p.burst.Token == 0 || p.now >= a.queuedAt+maxNoticeDelay):
		p.playTone(a.notices[0])
		a.isPlaying = true
	}
}
