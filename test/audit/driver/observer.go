package driver

import (
	"bytes"
	"crypto/sha512"
	"fmt"
	"time"

	"ringtalk/client"
	"ringtalk/test/audit/record"
)

// buildPayload returns 33 to 64 bytes that no other frame has.
func buildPayload(group string, token uint64, sequence uint32) []byte {
	digest := sha512.Sum512(fmt.Appendf(nil, "%s/%d/%d", group, token, sequence))
	return digest[:33+digest[0]%32]
}

// observer records the callbacks of one handset. Its methods must be called one at a time.
type observer struct {
	driver  *driver
	handset string
	// bursts has the unwritten frames of each group's latest token.
	bursts map[string]*record.Entry
}

func newObserver(d *driver, handset string) *observer {
	return &observer{driver: d, handset: handset, bursts: map[string]*record.Entry{}}
}

func (o *observer) recordEvent(callbackTime client.Time, event client.Event) {
	if event.Type == client.EventAlarmChanged {
		entry := buildAlarmEntry(record.AlarmChanged, event.Alarm)
		entry.Time = callbackTime.Sub(o.driver.Origin)
		o.driver.recordEntry(entry)
		return
	}
	o.driver.recordEntry(record.Entry{
		Kind: record.Kind(event.Type), Time: callbackTime.Sub(o.driver.Origin), Handset: o.handset, Group: event.Group,
		Request: uint64(event.Request), Token: event.Token, Reason: string(event.Reason), Duration: event.Lease,
		FrameCount: event.FrameCount, PlayedCount: event.PlayedFrameCount,
	})
}

func (o *observer) recordFrame(callbackTime client.Time, frame client.Frame) {
	entry := record.Entry{
		Kind: record.Played, Time: callbackTime.Sub(o.driver.Origin),
		Handset: o.handset, Group: frame.Group, Token: frame.Token,
	}
	burst := o.bursts[frame.Group]
	if burst == nil || burst.Token != frame.Token {
		if burst != nil {
			o.driver.recordEntry(*burst)
		}
		burst = new(entry)
		o.bursts[frame.Group] = burst
	}
	burst.Sequences, burst.Times = append(burst.Sequences, frame.Sequence), append(burst.Times, entry.Time)
	if frame.Relayed {
		burst.RelayedCount++
	}
	if !bytes.Equal(frame.Payload, buildPayload(frame.Group, frame.Token, frame.Sequence)) {
		entry.Kind = record.Altered
		o.driver.recordEntry(entry)
	}
}

func (o *observer) recordDeparture(departureTime time.Duration, isAbrupt bool) {
	o.driver.recordEntry(record.Entry{
		Kind: record.Depart, Time: departureTime, Handset: o.handset, Group: incidentGroup, IsAbrupt: isAbrupt,
	})
}

func (o *observer) flushBursts() {
	for _, burst := range o.bursts {
		o.driver.recordEntry(*burst)
	}
	clear(o.bursts)
}
