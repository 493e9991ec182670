package generator

import (
	"fmt"

	"ringtalk/client"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/history"
	"ringtalk/internal/testing/workload"
)

// maxCaptureBacklog is how far a late talker catches up. After a longer pause it continues from now.
const maxCaptureBacklog = 5 * client.FrameDuration

// burst is an open press.
type burst struct {
	// timer cancels the press until it is granted, and then captures its frames.
	timer         *client.Timer
	frameCount    int
	capturedCount int
	token         uint64
	nextCapture   client.Time
	isReleased    bool
}

// press skips a press whose handset is offline or still has an open press in the group.
func (m *membership) press(planned workload.Press) {
	talker := m.handset
	if talker.state != stateOnline || m.burst != nil {
		talker.shard.skippedPresses++
		return
	}
	priority := client.PriorityNormal
	if planned.IsEmergency {
		priority = client.PriorityEmergency
	}
	talker.invoke(func() {
		m.burst = &burst{timer: talker.instance.NewTimer(m.release), frameCount: planned.FrameCount}
		if cancelAfter := talker.shard.generator.config.Plan.Workload.Talk.CancelAfter; cancelAfter > 0 {
			m.burst.timer.ResetAfter(cancelAfter.Duration())
		}
		talker.shard.openPresses[m] = struct{}{}
		talker.recorder.RecordPress(talker.readTime(), m.groupName, handset.Priority(priority))
		if planned.IsEmergency {
			talker.recordAlarm()
		}
		if _, err := talker.instance.Press(m.groupName, priority); err != nil {
			talker.shard.recordFailure(fmt.Errorf("%s cannot press in %s: %w", talker.plan.Name, m.groupName, err))
			m.closePress()
		}
	})
}

func (m *membership) startTalking(token uint64) {
	instance, burst := m.handset.instance, m.burst
	m.handset.shard.counters.Grants++
	burst.timer.Stop()
	burst.timer, burst.token, burst.nextCapture = instance.NewTimer(m.captureFrame), token, instance.Now()
	m.captureFrame()
}

func (m *membership) captureFrame() {
	talker, burst := m.handset, m.burst
	if burst.capturedCount == burst.frameCount {
		m.release()
		return
	}
	captureTime := talker.readTime()
	history.FillPayload(talker.shard.payload, m.getFrameKey(burst.token, uint32(burst.capturedCount)), captureTime)
	// If the hold has ended, EventFloorEnded follows and stops the timer.
	if talker.instance.SendFrame(m.groupName, talker.shard.payload) == nil {
		talker.recorder.CountCapturedFrame(m.groupName)
		burst.capturedCount++
		m.observeTalker(talker, burst.token, captureTime)
	}
	if m.burst != burst {
		return // A page reports the end of its hold during SendFrame.
	}
	if now := talker.instance.Now(); now.Sub(burst.nextCapture) > maxCaptureBacklog {
		burst.nextCapture = now
	}
	burst.nextCapture = burst.nextCapture.Add(client.FrameDuration)
	burst.timer.ResetAt(burst.nextCapture)
}

// release ends the hold, or cancels the press if it has not been granted.
func (m *membership) release() {
	if m.burst != nil && !m.burst.isReleased {
		m.burst.isReleased = true
		m.burst.timer.Stop()
		m.handset.recorder.RecordCancel(m.handset.readTime(), m.groupName)
		m.handset.instance.Release(m.groupName)
	}
}

func (m *membership) closePress() {
	if m.burst != nil {
		m.burst.timer.Stop()
		m.burst = nil
		delete(m.handset.shard.openPresses, m)
	}
}
