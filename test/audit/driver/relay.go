package driver

import (
	"context"
	"time"

	"ringtalk/client"
	"ringtalk/test/audit/record"
)

const (
	relayUplinkBitsPerSecond = 500_000
	relayDepartureInterval   = 5 * time.Second
)

// relay is a listener of the incident that forwards frames. It is an InlineHandset, because only
// those can vanish without notice. Its methods belong to the loop's goroutine.
type relay struct {
	*observer
	loop        *client.Loop
	memberIndex int
	inline      *client.InlineHandset
}

// runRelays makes one relay after another depart and return, alternately with and without notice.
func (d *driver) runRelays(load, listening context.Context) error {
	loop, err := client.StartLoop(client.LoopConfig{})
	if err != nil {
		return err
	}
	var relays []*relay
	defer func() {
		_ = loop.Close() // A socket error has already failed loop.Call.
		for _, r := range relays {
			r.flushBursts()
		}
	}()
	for index, m := range d.members {
		if m.isRelay && d.isLocal(index) && err == nil {
			r := &relay{observer: newObserver(d, m.name), loop: loop, memberIndex: index}
			relays, err = append(relays, r), loop.Call(r.connect)
		}
	}
	for index := 0; err == nil && len(relays) > 0 && sleepFor(load, relayDepartureInterval/2); index++ {
		r := relays[index%len(relays)]
		err = loop.Call(func() error {
			r.depart(index%2 == 0)
			return nil
		})
		if err == nil && sleepFor(listening, relayDepartureInterval/2) {
			err = loop.Call(r.connect)
		}
	}
	if err == nil {
		<-listening.Done()
	}
	return err
}

func (r *relay) connect() (err error) {
	config := r.driver.buildClientConfig(r.memberIndex)
	config.Relay = client.RelayConfig{UplinkBitsPerSecond: relayUplinkBitsPerSecond}
	config.OnEvent = func(event client.Event) {
		r.recordEvent(r.inline.Now(), event)
		if event.Type == client.EventBurstMissed {
			entry := record.Entry{Kind: record.Downloaded, Time: r.driver.getTime(), Handset: r.handset}
			r.inline.FetchRecording(event.Group, event.Token, func(recording client.Recording, err error) {
				r.driver.recordFrames(entry, burstKey{event.Group, event.Token}, recording.Frames, err)
			})
		}
	}
	config.OnFrame = func(frame client.Frame) { r.recordFrame(r.inline.Now(), frame) }
	if r.inline, err = r.loop.AddHandset(config, client.Link{}); err == nil {
		r.inline.Invoke(func() { err = r.inline.Join(incidentGroup) })
	}
	return err
}

func (r *relay) depart(isAbrupt bool) {
	r.recordDeparture(r.driver.getTime(), isAbrupt)
	if isAbrupt {
		r.inline.Abort()
	} else {
		r.inline.Invoke(func() { r.inline.Close(r.inline.Abort) })
	}
}
