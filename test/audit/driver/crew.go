package driver

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"ringtalk/client"
)

// incidentPressInterval is the mean time between two presses in the whole incident.
const incidentPressInterval = 2 * time.Second

// runCrewHandset presses until load ends and listens until listening ends. The handset joins the
// incident only through its default Selection.
func (d *driver) runCrewHandset(load, listening context.Context, memberIndex int) error {
	m := d.members[memberIndex]
	recorder, talkers := newObserver(d, m.name), map[string]*talker{}
	var handset *client.Handset
	var tasks sync.WaitGroup
	config := d.buildClientConfig(memberIndex)
	config.Selection = client.Selection{MixesAudio: true}
	config.OnFrame = func(frame client.Frame) { recorder.recordFrame(handset.CallbackTime(), frame) }
	config.OnEvent = func(event client.Event) {
		recorder.recordEvent(handset.CallbackTime(), event)
		if t := talkers[event.Group]; t != nil {
			t.notifyEvent(event)
		}
		if event.Type == client.EventBurstMissed {
			tasks.Go(func() { d.downloadBurst(listening, handset, m.name, burstKey{event.Group, event.Token}) })
		}
	}
	handset, err := client.Connect(config)
	if err != nil {
		return err
	}
	defer handset.Close()
	meanIdleTimes := map[string]time.Duration{m.group: m.meanIdleTime}
	if m.isResponder {
		meanIdleTimes[incidentGroup] = time.Duration(d.IncidentSize) * incidentPressInterval
	} else if m.name == outsiderName {
		meanIdleTimes[incidentGroup] = m.meanIdleTime
	}
	defer tasks.Wait()
	if m.name == outsiderName || m.name == removedName || m.name == revokedName {
		tasks.Go(func() { d.downloadRandomBursts(load, handset, m) })
	}
	for group, meanIdleTime := range meanIdleTimes {
		if group == m.group || m.name == outsiderName {
			if err := handset.Join(group); err != nil {
				return err
			}
		}
		t := &talker{
			driver: d, handset: handset, name: m.name,
			group: group, outcomes: make(chan client.Event, maxPendingOutcomes),
			random: rand.New(rand.NewPCG(d.Seed+uint64(meanIdleTime), uint64(memberIndex))),
		}
		talkers[group] = t
		tasks.Go(func() { t.repeatPresses(load, meanIdleTime) })
	}
	defer recorder.flushBursts()
	return handset.Run(listening)
}
