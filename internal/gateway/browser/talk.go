package browser

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"ringtalk/client"
	"ringtalk/internal/base/wire"
)

const (
	// maxWaitingFrames exceeds what a page resends and captures before its press is granted or refused.
	maxWaitingFrames = 256
	// maxAssumedLinkDelay is the most that a page's link is assumed to take in each direction. Half of a longer round
	// trip could be far from the true delay, so the excess counts against the frames. Up to maxLinkDelay, it does not
	// if the wall clocks confirm that both directions take that long.
	maxAssumedLinkDelay = 50 * time.Millisecond
	maxLinkDelay        = 100 * time.Millisecond
)

// pressInput numbers the frames of one press as the page does, by dropping none that precedes an accepted one. After
// a move of the hold, the frames that precede the grant are forwarded at once, and wait here for the recording.
// It belongs to the loop's goroutine.
type pressInput struct {
	request client.RequestID
	// token is zero until the grant.
	token         uint64
	waitingFrames []Frame
}

// estimateLinkDelay returns the delay that both directions of the page's link have. wallClockOffset is client.Now minus
// the Unix time, in milliseconds.
func (f pingFields) estimateLinkDelay(wallClockOffset float64) time.Duration {
	const millisecond = float64(time.Millisecond)
	assumed := min(f.LinkDelay*millisecond, float64(maxAssumedLinkDelay))
	confirmed := min((f.LinkDelay-math.Abs(f.WallClockOffset-wallClockOffset))*millisecond, float64(maxLinkDelay))
	return time.Duration(max(assumed, confirmed, 0))
}

func (p *page) getLinkDelay() time.Duration { return time.Duration(p.linkDelay.Load()) }

// GetLinkDelay lengthens the lifetime of the page's frames.
func (a *audioOutput) GetLinkDelay() time.Duration { return a.page.getLinkDelay() }

// HasSlowLink shortens the batches of the page's frames.
func (a *audioOutput) HasSlowLink() bool { return a.page.socket.IsSlow() }

// GetSilence keeps the handset from renewing the press of a page that has stopped sending its ping every 500 ms.
func (a *audioOutput) GetSilence() time.Duration {
	return client.Now().Sub(client.Time(a.page.receivedAt.Load()))
}

// openPress uses Resume for new presses too. The page numbers them, so it can move a press even if
// this gateway fails before it answers. Like setMode, it must not wait for the loop: at a failover that is busy, and
// the frames that follow are late already.
func (s *session) openPress(press pressFields) {
	if press.DeadlineMillis != nil && float64(convertToMillis(client.Now())) > *press.DeadlineMillis {
		// A page repeats a press that it has moved and still holds.
		s.page.sendEvent(EventFields{
			Type: client.EventRefused, Group: press.Group, Request: press.Request, Reason: client.ReasonNoQuorum,
		})
		return
	}
	s.handset.Post(func(inline *client.InlineHandset) {
		inline.Abandon(press.Group)
		inline.DeclineGrant(press.Group, press.Request, press.DeclinedToken)
		s.pressInputs[press.Group] = &pressInput{request: press.Request}
	})
	s.handset.PostResume(press.Group, press.Request, press.Priority, press.NextSequence, press.IsOrder, func(error) {
		delete(s.pressInputs, press.Group)
		s.page.sendEvent(EventFields{
			Type: client.EventRefused, Group: press.Group, Request: press.Request, Reason: client.ReasonOffline,
		})
	})
}

// releasePress ends the page's press. If release names the request, the page made it through another gateway.
func (s *session) releasePress(release pressFields) {
	if release.Request != 0 {
		s.handset.Post(func(inline *client.InlineHandset) { inline.ReleaseRequest(release.Group, release.Request) })
		return
	}
	s.handset.Post(func(inline *client.InlineHandset) {
		// The handset lacks the waiting frames, so its frame count is not that of the burst.
		if input := s.pressInputs[release.Group]; input != nil && len(input.waitingFrames) > 0 {
			inline.ReleaseRequest(release.Group, input.request)
		}
	})
	if s.closePress(release.Group, s.handset.Release); release.SealedToken != 0 {
		s.handset.Post(func(inline *client.InlineHandset) { inline.SealBurst(release.Group, release.SealedToken) })
	}
}

// closePress calls end, which is the handset's Release or Abandon.
func (s *session) closePress(group string, end func(group string)) {
	s.handset.Post(func(*client.InlineHandset) { delete(s.pressInputs, group) })
	end(group)
}

func (s *session) receiveFrame(message []byte) error {
	operation, err := s.prepareFrame(message)
	if err == nil {
		s.handset.Post(operation)
	}
	return err
}

// prepareFrame returns the operation that transmits a copy of the frame in message.
func (s *session) prepareFrame(message []byte) (func(*client.InlineHandset), error) {
	frame, err := ParseFrame(message)
	if err != nil {
		return nil, err
	}
	if len(frame.Payload) > wire.MaxFramePayloadSize {
		return nil, client.ErrFrameTooLarge
	}
	frame.Payload = slices.Clone(frame.Payload)
	return func(inline *client.InlineHandset) {
		if frame.Sequence == 0 {
			s.page.gateway.floors.signalChange(frame.Group, true)
		}
		inline.ForwardFrame(client.Frame{
			Group: frame.Group, Token: frame.Token, Sequence: frame.Sequence, Payload: frame.Payload,
			Delay: s.page.estimateAge(inline.Now(), frame),
		})
		if input := s.pressInputs[frame.Group]; input != nil {
			input.waitingFrames = append(input.waitingFrames, frame)
			s.transmitFrames(inline, input)
		}
	}, nil
}

// estimateAge returns the age of one of the page's frames. The page's conversion to this clock errs early by the
// delay of its downlink.
func (p *page) estimateAge(now client.Time, frame Frame) time.Duration {
	return time.Duration(now) - time.Duration(frame.TimeMillis)*time.Millisecond - p.getLinkDelay()
}

func (s *session) handleGrant(grant client.Event) {
	s.handset.Post(func(inline *client.InlineHandset) {
		if input := s.pressInputs[grant.Group]; input != nil {
			input.token = grant.Token
			s.transmitFrames(inline, input)
		}
	})
}

// transmitFrames sends the waiting frames of input that its hold accepts.
func (s *session) transmitFrames(inline *client.InlineHandset, input *pressInput) {
	if len(input.waitingFrames) > maxWaitingFrames {
		s.page.disconnect(fmt.Errorf("the page has sent more than %d frames without a hold", maxWaitingFrames))
		return
	}
	for len(input.waitingFrames) > 0 && input.waitingFrames[0].Token == input.token {
		frame := input.waitingFrames[0]
		switch err := inline.SendFrameCapturedAt(frame.Group, frame.Payload, s.page.estimateAge(inline.Now(), frame)); {
		case errors.Is(err, client.ErrNotHolder):
			return // The frame was in transit when the hold ended, or the grant was that of an earlier move.
		case err != nil:
			s.page.disconnect(err)
			return
		}
		input.waitingFrames = input.waitingFrames[1:]
	}
}
