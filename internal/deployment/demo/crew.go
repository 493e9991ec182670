package demo

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"ringtalk/client"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/deployment/localcluster"
)

// maxPause is the longest time between the end of one press of a crew and its next.
const maxPause = 12 * time.Second

// crew is a simulated handset that sends a melody at random intervals.
type crew struct {
	name, group string
	index       int
	logger      *log.Logger
	// outcomes receives whether the one open press was granted.
	outcomes chan bool
	// playedCount counts the frames of the burst in progress.
	playedCount int
	talker      string
	// lastToken is that of the latest burst that the crew heard or was told of.
	lastToken    atomic.Uint64
	missedTokens chan uint64
	replayEnds   chan struct{}
	// heardOrders receives the token of each order that the crew has heard to its end, live or as a recording.
	heardOrders chan uint64
	orderToken  uint64
	// callEvents receives the ends of the bursts, and the grants, of private calls.
	callEvents chan client.Event
}

func (c *crew) run(ctx context.Context, cluster *localcluster.Cluster) error {
	frames, err := encodeMelody(c.index)
	if err != nil {
		return err
	}
	credentials, err := cluster.IssueHandset(c.name, identity.RoleCrew)
	if err != nil {
		return err
	}
	c.outcomes, c.missedTokens = make(chan bool, 1), make(chan uint64, maxMissedCount)
	c.replayEnds, c.heardOrders = make(chan struct{}, 1), make(chan uint64, maxMissedCount)
	c.callEvents = make(chan client.Event, maxMissedCount)
	servers := cluster.Servers()
	handset, err := client.Connect(client.Config{
		Credentials: credentials, Servers: cluster.ListAddressStrings(), Site: servers[c.index%len(servers)].Site,
		OnEvent: c.handleEvent, OnFrame: func(client.Frame) { c.playedCount++ },
		AlarmStore: &client.MemoryAlarmStore{}, PlaysAtOnce: true,
	})
	if err != nil {
		return err
	}
	defer handset.Close()
	if err := errors.Join(handset.Join(c.group), c.raiseSampleAlarm(handset)); err != nil {
		return err
	}
	go c.replayMissedBursts(ctx, handset)
	go c.acknowledgeOrders(ctx, handset)
	go c.answerCalls(ctx, handset, frames)
	if c.index == absentCrewIndex {
		go c.leaveRepeatedly(ctx, handset, frames)
	} else {
		go c.talkRepeatedly(ctx, handset, frames)
	}
	return handset.Run(ctx)
}

func (c *crew) handleEvent(event client.Event) {
	if c.noteCall(event) {
		return
	}
	c.noteOrder(event)
	var text string
	switch event.Type {
	case client.EventAlarmChanged:
		text = describeAlarm(event.Alarm)
	case client.EventQueued:
		text = fmt.Sprint("is queued at position ", event.Position)
	case client.EventGranted:
		text = fmt.Sprint("holds the floor with token ", event.Token)
		c.outcomes <- true
	case client.EventRefused:
		text = fmt.Sprint("is refused: ", event.Reason)
		c.outcomes <- false
	case client.EventBurstEnded:
		text = fmt.Sprintf("heard %d frames from %s", c.playedCount, c.talker)
		c.playedCount = 0
		c.lastToken.Store(max(c.lastToken.Load(), event.Token))
	case client.EventBurstStarted:
		c.talker, c.playedCount = event.Talker, 0
	case client.EventBurstStored:
		text = fmt.Sprintf("has burst %d stored", event.Token)
	case client.EventBurstNotStored:
		text = fmt.Sprintf("could not store burst %d: %s", event.Token, event.Reason)
	case client.EventVoiceMessageStored:
		text = fmt.Sprintf("has voice message %d stored", event.Token)
	case client.EventBurstMissed:
		text = fmt.Sprintf("missed burst %d from %s: %s", event.Token, event.Talker, event.Reason)
		c.lastToken.Store(max(c.lastToken.Load(), event.Token))
		if event.Recording.IsComplete && len(c.missedTokens) < maxMissedCount {
			c.missedTokens <- event.Token
		}
	case client.EventReplayEnded:
		text = fmt.Sprintf("replayed the recording of burst %d", event.Token)
		c.replayEnds <- struct{}{}
	}
	if text != "" {
		c.logger.Printf("%-12s %s %s", c.group, c.name, text)
	}
}

func (c *crew) talkRepeatedly(ctx context.Context, handset *client.Handset, frames [][]byte) {
	firstPause := time.Duration(c.index+1) * time.Second
	for pause := firstPause; clock.Sleep(ctx, pause); pause = rand.N(maxPause) + time.Second {
		if _, err := handset.Press(c.group, client.PriorityNormal); err != nil {
			continue
		}
		select {
		case <-ctx.Done():
			return
		case isGranted := <-c.outcomes:
			if isGranted {
				c.sendBurst(handset, c.group, frames)
			}
		}
	}
}

func (c *crew) sendBurst(handset *client.Handset, group string, frames [][]byte) {
	defer handset.Release(group)
	ticker := time.NewTicker(client.FrameDuration)
	defer ticker.Stop()
	for _, frame := range frames {
		if handset.SendFrame(group, frame) != nil {
			return
		}
		<-ticker.C
	}
}
