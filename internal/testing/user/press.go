package user

import (
	"cmp"
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/history"
	"ringtalk/internal/testing/workload"
)

// maxCaptureBacklog is how far a late talker catches up. After a longer stall it continues from now.
const maxCaptureBacklog = 5 * wire.FrameDuration

// PressConfig describes how a user talks. The zero value talks until ReleaseButton.
type PressConfig struct {
	// Priority of zero means handset.PriorityNormal.
	Priority handset.Priority
	// Duration is how long after the grant the user releases. Zero means never.
	Duration time.Duration
	// CancelAfter is how long the user waits for the grant. Zero means without limit.
	CancelAfter time.Duration
	// IsSilent holds the floor without sending frames.
	IsSilent bool
	// IsOrder makes a press of handset.PriorityHigh an order.
	IsOrder bool
}

// NewPressConfig returns how the user carries out a press of a workload.
func NewPressConfig(planned workload.Press, talk workload.Talk) PressConfig {
	config := PressConfig{
		Duration: time.Duration(planned.FrameCount) * wire.FrameDuration, CancelAfter: talk.CancelAfter.Duration(),
	}
	if planned.IsEmergency {
		config.Priority = handset.PriorityEmergency
	} else if planned.IsOrder {
		config.Priority, config.IsOrder = handset.PriorityHigh, true
	}
	return config
}

// Press is one press of the talk button. Its exported fields follow the handset's events; a time is
// zero until its event occurs.
type Press struct {
	PressTime, QueueTime, GrantTime, EndTime time.Duration
	Token                                    uint64
	// Reason is that of the refusal or of the end of the hold.
	Reason     handset.Reason
	FrameCount int

	config     PressConfig
	user       *User
	group      string
	isReleased bool
	// nextCaptureTime is when the next frame is due.
	nextCaptureTime time.Duration
}

// PressButton requests the floor of group and talks once it is granted. It returns nil if the user has an
// open press in group. The handset must run.
func (u *User) PressButton(group string, config PressConfig) *Press {
	if u.FindPress(group) != nil {
		return nil
	}
	press := &Press{PressTime: u.device.ReadTime(), config: config, user: u, group: group}
	u.presses = append(u.presses, press)
	priority := cmp.Or(config.Priority, handset.PriorityNormal)
	u.RecordPress(u.readTime(), group, priority)
	if priority == handset.PriorityEmergency {
		u.RecordAlarm()
	}
	if config.IsOrder && priority == handset.PriorityHigh && u.Orders != nil {
		u.Orders.PressOrder(group)
	} else {
		u.device.Press(group, priority)
	}
	if config.CancelAfter > 0 {
		u.device.CallAfter(config.CancelAfter, func() {
			if !press.IsGranted() {
				press.release()
			}
		})
	}
	return press
}

// IsQueued reports whether the request has been acknowledged as queued.
func (p *Press) IsQueued() bool { return p.QueueTime != 0 }

// IsGranted reports whether the request has been granted, even if the hold has ended since.
func (p *Press) IsGranted() bool { return p.GrantTime != 0 }

// IsEnded reports whether the request was refused or its hold has ended.
func (p *Press) IsEnded() bool { return p.EndTime != 0 }

// ReleaseButton releases the floor, or cancels the request. Later calls have no effect.
func (p *Press) ReleaseButton() { p.user.device.Call(p.release) }

func (p *Press) release() {
	if !p.isReleased && !p.IsEnded() {
		p.isReleased = true
		p.user.RecordCancel(p.user.readTime(), p.group)
		p.user.device.Release(p.group)
	}
}

func (p *Press) handleEvent(event handset.Event) {
	device := p.user.device
	switch now := device.ReadTime(); event.Type {
	case handset.EventQueued:
		p.QueueTime = cmp.Or(p.QueueTime, now)
	case handset.EventGranted:
		p.GrantTime, p.nextCaptureTime, p.Token = now, now, event.Token
		if p.config.Duration > 0 {
			device.CallAfter(p.config.Duration, p.release)
		}
		if !p.config.IsSilent {
			device.CallAfter(0, p.captureFrame)
		}
	case handset.EventRefused, handset.EventFloorEnded:
		p.finish(event.Reason)
	}
}

func (p *Press) finish(reason handset.Reason) {
	p.EndTime, p.Reason = p.user.device.ReadTime(), reason
	p.user.presses = slices.DeleteFunc(p.user.presses, func(open *Press) bool { return open == p })
}

func (p *Press) captureFrame() {
	if p.IsEnded() || p.isReleased {
		return
	}
	user, now := p.user, p.user.device.ReadTime()
	key := history.FrameKey{Group: p.group, Token: p.Token, Sequence: uint32(p.FrameCount)}
	history.FillPayload(user.payload, key, history.ConvertDuration(now))
	if user.device.SendFrame(p.group, user.payload) == nil {
		p.FrameCount++
		user.CountCapturedFrame(history.ConvertDuration(now), p.group)
	}
	if now-p.nextCaptureTime > maxCaptureBacklog {
		p.nextCaptureTime = now
	}
	p.nextCaptureTime += wire.FrameDuration
	user.device.CallAfter(max(p.nextCaptureTime-now, 0), p.captureFrame)
}
