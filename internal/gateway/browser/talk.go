package browser

import (
	"errors"
	"fmt"
	"time"

	"ringtalk/client"
	"ringtalk/internal/base/wire"
)

const (
	// maxWaitingFrames exceeds what a page resends and captures before its press is granted or refused.
	maxWaitingFrames = 256
	// maxLinkDelay is the most that a page's link is assumed to take in each direction. Half of a longer round
	// trip could be far from the true delay, so the excess counts against the frames.
	maxLinkDelay = 50 * time.Millisecond
)

// pressInput numbers the frames of one press as the page does, by dropping none that precedes an accepted one. A page
// sends frames right after it has moved its hold here, since waiting for the grant would cost a further round trip.
// It belongs to the loop's goroutine.
type pressInput struct {
	// token is zero until the grant.
	token         uint64
	waitingFrames []Frame
}

// setLinkDelay takes half of the page's least round trip.
func (s *session) setLinkDelay(delayMillis float64) {
	delay := time.Duration(min(max(delayMillis*float64(time.Millisecond), 0), float64(maxLinkDelay)))
	s.page.linkDelay.Store(int64(delay))
}

func (p *page) getLinkDelay() time.Duration { return time.Duration(p.linkDelay.Load()) }

// openPress uses Resume for new presses too. The page numbers them, so it can move a press even if
// this gateway fails before it answers.
func (s *session) openPress(press pressFields) {
	s.handset.Post(func(inline *client.InlineHandset) {
		inline.Abandon(press.Group)
		s.pressInputs[press.Group] = &pressInput{}
	})
	if err := s.handset.Resume(press.Group, press.Request, press.Priority, press.NextSequence); err != nil {
		s.handset.Post(func(*client.InlineHandset) { delete(s.pressInputs, press.Group) })
		s.page.sendEvent(EventFields{
			Type: client.EventRefused, Group: press.Group, Request: press.Request, Reason: client.ReasonOffline,
		})
	}
}

// closePress calls end, which is the handset's Release or Abandon.
func (s *session) closePress(group string, end func(group string)) {
	s.handset.Post(func(*client.InlineHandset) { delete(s.pressInputs, group) })
	end(group)
}

func (s *session) receiveFrame(message []byte) error {
	frame, err := ParseFrame(message)
	if err != nil {
		return err
	}
	if len(frame.Payload) > wire.MaxFramePayloadSize {
		return client.ErrFrameTooLarge
	}
	if frame.Sequence == 0 {
		s.page.gateway.floors.signalChange(frame.Group, true)
	}
	s.updatePressInput(frame.Group, func(input *pressInput) {
		input.waitingFrames = append(input.waitingFrames, frame)
	})
	return nil
}

func (s *session) handleGrant(grant client.Event) {
	s.updatePressInput(grant.Group, func(input *pressInput) { input.token = grant.Token })
}

// updatePressInput applies change to the open press in group, if any, and transmits what the hold accepts.
func (s *session) updatePressInput(group string, change func(*pressInput)) {
	s.handset.Post(func(inline *client.InlineHandset) {
		if input := s.pressInputs[group]; input != nil {
			change(input)
			if err := input.transmitFrames(inline, s.page.getLinkDelay()); err != nil {
				s.page.disconnect(err)
			}
		}
	})
}

func (p *pressInput) transmitFrames(inline *client.InlineHandset, linkDelay time.Duration) error {
	if len(p.waitingFrames) > maxWaitingFrames {
		return fmt.Errorf("the page has sent more than %d frames without a hold", maxWaitingFrames)
	}
	for ; len(p.waitingFrames) > 0 && p.waitingFrames[0].Token == p.token; p.waitingFrames = p.waitingFrames[1:] {
		frame := p.waitingFrames[0]
		// The page's conversion to this clock errs early by the delay of its downlink.
		capturedAt := client.Time(0).Add(time.Duration(frame.TimeMillis)*time.Millisecond + linkDelay)
		switch err := inline.SendFrameCapturedAt(frame.Group, frame.Payload, inline.Now().Sub(capturedAt)); {
		case errors.Is(err, client.ErrNotHolder):
			return nil // The frame was in transit when the hold ended, or the grant was that of an earlier move.
		case err != nil:
			return err
		}
	}
	return nil
}
