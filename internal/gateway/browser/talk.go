package browser

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"ringtalk/client"
	"ringtalk/internal/base/wire"
)

const (
	// maxEarlyFrames exceeds what a page resends and captures before its press is granted or refused.
	maxEarlyFrames = 256
	// maxLinkDelay is the most that a page's link is assumed to take in each direction. Half of a longer round
	// trip could be far from the true delay, so the excess counts against the frames.
	maxLinkDelay = 50 * time.Millisecond
)

// talkInput holds the frames that a page sends right after it has moved its hold to this gateway. Waiting for
// the grant at the page would delay them by a further round trip.
type talkInput struct {
	mutex sync.Mutex
	// group is that of the latest press until it is granted, and otherwise empty.
	group       string
	earlyFrames []Frame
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
	s.talk.mutex.Lock()
	s.talk.group, s.talk.earlyFrames = press.Group, nil
	s.talk.mutex.Unlock()
	s.handset.Post(func(inline *client.InlineHandset) { inline.Abandon(press.Group) })
	if err := s.handset.Resume(press.Group, press.Request, press.Priority, press.NextSequence); err != nil {
		s.page.sendEvent(EventFields{
			Type: client.EventRefused, Group: press.Group, Request: press.Request, Reason: client.ReasonOffline,
		})
	}
}

func (s *session) receiveFrame(message []byte) error {
	frame, err := ParseFrame(message)
	if err != nil {
		return err
	}
	s.talk.mutex.Lock()
	defer s.talk.mutex.Unlock()
	if frame.Group != s.talk.group || len(frame.Payload) > wire.MaxFramePayloadSize {
		s.transmitFrame(frame)
	} else if s.talk.earlyFrames = append(s.talk.earlyFrames, frame); len(s.talk.earlyFrames) > maxEarlyFrames {
		return fmt.Errorf("the page has sent more than %d frames before a grant", maxEarlyFrames)
	}
	return nil
}

func (s *session) transmitEarlyFrames(grant client.Event) {
	s.talk.mutex.Lock()
	defer s.talk.mutex.Unlock()
	if grant.Group != s.talk.group {
		return
	}
	for _, frame := range s.talk.earlyFrames {
		if frame.Token == grant.Token {
			s.transmitFrame(frame)
		}
	}
	s.talk.group, s.talk.earlyFrames = "", nil
}

func (s *session) transmitFrame(frame Frame) {
	if frame.Sequence == 0 {
		s.page.gateway.floors.signalChange(frame.Group, true)
	}
	// The page's conversion to this clock errs early by the delay of its downlink.
	capturedAt := client.Time(0).Add(time.Duration(frame.TimeMillis)*time.Millisecond + s.page.getLinkDelay())
	s.handset.Post(func(inline *client.InlineHandset) {
		err := inline.SendFrameCapturedAt(frame.Group, frame.Payload, inline.Now().Sub(capturedAt))
		// With ErrNotHolder, the frame was in transit when the hold ended. After any other error the
		// handset's sequence numbers would differ from the page's.
		if err != nil && !errors.Is(err, client.ErrNotHolder) {
			s.page.disconnect(err)
		}
	})
}
