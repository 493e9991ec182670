package driver

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"ringtalk/client"
	"ringtalk/test/audit/record"
)

// maxPendingOutcomes exceeds the one grant or refusal of the current press and of the previous one.
const maxPendingOutcomes = 8

// talker is one user's talk button for one group.
type talker struct {
	driver      *driver
	handset     *client.Handset
	name, group string
	random      *rand.Rand
	outcomes    chan client.Event
}

func (t *talker) notifyEvent(event client.Event) {
	if event.Type == client.EventGranted || event.Type == client.EventRefused {
		t.outcomes <- event
	}
}

func (t *talker) drawDuration(mean time.Duration) time.Duration {
	return time.Duration(t.random.ExpFloat64() * float64(mean))
}

func (t *talker) drawPriority() client.Priority {
	switch percentile := t.random.IntN(100); {
	case percentile < 5:
		return client.PriorityEmergency
	case percentile < 20:
		return client.PriorityHigh
	}
	return client.PriorityNormal
}

// drawCancelTimeout makes a tenth of the presses race their own grant.
func (t *talker) drawCancelTimeout() time.Duration {
	switch t.random.IntN(10) {
	case 0:
		return t.drawDuration(30 * time.Millisecond)
	case 1:
		return t.drawDuration(2 * time.Second)
	}
	return t.driver.Duration
}

// repeatPresses presses again without a pause after every eighth press.
func (t *talker) repeatPresses(load context.Context, meanIdleTime time.Duration) {
	for sleepFor(load, t.drawDuration(meanIdleTime)) {
		t.pressButton(load)
		for t.random.IntN(8) == 0 && load.Err() == nil {
			t.pressButton(load)
		}
	}
}

func (t *talker) pressButton(load context.Context) {
	priority := t.drawPriority()
	entry := record.Entry{
		Kind: record.Press, Time: t.driver.getTime(), Handset: t.name, Group: t.group, Priority: int(priority),
	}
	if priority == client.PriorityEmergency {
		t.driver.recordEntry(record.Entry{Kind: record.Emergency, Time: entry.Time, Handset: t.name, Group: t.group})
	}
	request, err := t.handset.Press(t.group, priority)
	if err != nil {
		return // The incident is closed.
	}
	entry.Request = uint64(request)
	t.driver.recordEntry(entry)
	if token := t.waitForGrant(load, request); token != 0 {
		t.sendBurst(load, token)
	}
	entry.Kind, entry.Time = record.Release, t.driver.getTime()
	t.handset.Release(t.group)
	t.driver.recordEntry(entry)
}

// waitForGrant returns the token, or zero if request is refused or the user gives up.
func (t *talker) waitForGrant(load context.Context, request client.RequestID) uint64 {
	waiting, cancel := context.WithTimeout(load, t.drawCancelTimeout())
	defer cancel()
	for {
		select {
		case <-waiting.Done():
			return 0
		case outcome := <-t.outcomes:
			if outcome.Request == request {
				return outcome.Token
			}
		}
	}
}

// sendBurst ignores EventFloorEnded, so only the library stops a talker that has lost the floor.
func (t *talker) sendBurst(load context.Context, token uint64) {
	burst := record.Entry{Kind: record.Sent, Time: t.driver.getTime(), Handset: t.name, Group: t.group, Token: token}
	ticker := time.NewTicker(client.FrameDuration)
	defer ticker.Stop()
	for end := burst.Time + t.drawDuration(2*time.Second); load.Err() == nil; <-ticker.C {
		captureTime := t.driver.getTime()
		err := t.handset.SendFrame(t.group, buildPayload(t.group, token, uint32(len(burst.Times))))
		if err == nil {
			burst.Times = append(burst.Times, captureTime)
		}
		if captureTime >= end || err != nil && !errors.Is(err, client.ErrFrameRateTooHigh) {
			break
		}
	}
	t.driver.recordEntry(burst)
}
