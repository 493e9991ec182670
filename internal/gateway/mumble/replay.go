package mumble

import (
	"context"
	"fmt"
	"slices"
	"time"

	"ringtalk/client"
	"ringtalk/internal/gateway/proxyset"
)

const (
	// maxReportedGap is the longest disconnection whose bursts count as missed. During a longer one, the user has
	// probably been off duty or at another gateway.
	maxReportedGap = 5 * time.Minute
	requestTimeout = 15 * time.Second
)

// listeningHistory is what an account's clients have heard and missed.
type listeningHistory struct {
	proxyset.ReplayList
	// lastTokens has the latest burst of each group that was sent live or listed as missed.
	lastTokens     map[string]uint64
	hasUnannounced bool
	// latestOrder is the last one of which a client has received a frame.
	latestOrder proxyset.BurstID
	// endedAt is when the previous session ended.
	endedAt time.Time
}

func (h *listeningHistory) addLiveBurst(burst proxyset.BurstID) {
	if h.Latest != burst {
		h.Latest = burst
		h.advanceToken(burst)
	}
}

func (h *listeningHistory) addMissedBurst(burst proxyset.BurstID) {
	h.hasUnannounced = h.AddMissed(burst) || h.hasUnannounced
	h.advanceToken(burst)
}

func (h *listeningHistory) advanceToken(burst proxyset.BurstID) {
	if h.lastTokens == nil {
		h.lastTokens = map[string]uint64{}
	}
	h.lastTokens[burst.Group] = max(h.lastTokens[burst.Group], burst.Token)
}

// reportGap makes handset report the bursts since the previous session as missed.
func (h *listeningHistory) reportGap(handset *client.Handset) {
	if time.Since(h.endedAt) > maxReportedGap {
		*h = listeningHistory{}
	}
	for group, token := range h.lastTokens {
		handset.ReportMissedAfter(group, token)
	}
	h.hasUnannounced = h.CountMissed() > 0
}

// announceMissedBursts runs once per maintenanceInterval, so that many bursts cause one text.
func (s *session) announceMissedBursts() {
	if s.history.hasUnannounced && s.history.CountMissed() > 0 {
		s.sendText(fmt.Sprintf("Missed bursts: %d. Send replay to hear the oldest.", s.history.CountMissed()))
	}
	s.history.hasUnannounced = false
}

// startRequest runs request without the account's mutex, and then the function that it returns with the mutex. A
// session has one request at a time.
func (s *session) startRequest(request func(context.Context, *client.Handset) (finish func())) {
	s.hasRequest = true
	go func(handset *client.Handset) {
		ctx, cancel := context.WithTimeout(s.ctx, requestTimeout)
		defer cancel()
		finish := request(ctx, handset)
		s.update(func() {
			s.hasRequest = false
			finish()
		})
	}(s.handset)
}

// replay is the recording that the client is getting. The zero value means none.
type replay struct {
	burst      proxyset.BurstID
	talker     string
	frameCount int
	// wasMissed means that burst returns to the missed ones unless the client gets all of it.
	isOrder, wasMissed, hasEnded bool
}

// reportReplay counts the replay as heard once all of its frames are delivered.
func (s *session) reportReplay() {
	output := s.delivery.outputs[speechSource{s.replay.burst, true}]
	if s.replay.hasEnded && (output == nil || output.frameCount == 0) {
		s.handset.ReportReplayedFrames(s.replay.burst.Group, s.replay.burst.Token, s.replay.frameCount)
		s.replay = replay{}
	}
}

// abortReplay does nothing unless burst is being replayed.
func (s *session) abortReplay(burst proxyset.BurstID) {
	if burst != s.replay.burst || burst == (proxyset.BurstID{}) {
		return
	}
	if s.handset.StopReplay(); s.replay.wasMissed {
		s.history.addMissedBurst(burst)
	}
	s.replay = replay{}
	s.queueSpeech(time.Now(), speechFrame{source: speechSource{burst, true}})
}

func (s *session) replayBurst() {
	s.checkDelivery()
	s.abortReplay(s.replay.burst)
	wasMissed := s.history.CountMissed() > 0
	burst, isFound := s.history.TakeNext()
	if !isFound {
		s.refuseAction("There is nothing to replay.")
		return
	}
	s.replay = replay{burst: burst, wasMissed: wasMissed}
	s.startRequest(func(ctx context.Context, handset *client.Handset) func() {
		recording, err := handset.FetchRecording(ctx, burst.Group, burst.Token)
		isTemporary := ctx.Err() != nil
		return func() {
			if s.replay = (replay{}); err == nil {
				err = s.handset.Replay(recording)
			}
			if err == nil {
				frameCount := len(slices.DeleteFunc(slices.Clone(recording.Frames), func(frame []byte) bool { return frame == nil }))
				s.replay = replay{burst: burst, talker: recording.Talker, frameCount: frameCount, isOrder: recording.IsOrder, wasMissed: wasMissed}
				s.sendText(fmt.Sprintf("Recording of %s in %s, from %s ago. Further missed bursts: %d.", recording.Talker,
					burst.Group, time.Since(recording.StartedAt).Round(time.Second), s.history.CountMissed()))
				return
			} else if isTemporary {
				s.history.AddMissed(burst)
			}
			s.refuseAction(fmt.Sprintf("The burst in %s cannot be replayed: %s.", burst.Group, err))
		}
	})
}
