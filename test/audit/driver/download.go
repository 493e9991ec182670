package driver

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"ringtalk/client"
	"ringtalk/test/audit/record"
)

const (
	// sampleInterval is the time between two requests for random bursts by one handset, or through one server.
	sampleInterval = 100 * time.Millisecond
	// sampleTimeout bounds such a request.
	sampleTimeout = 2 * time.Second
)

type burstKey struct {
	group string
	token uint64
}

// burstList is safe for concurrent use. The zero value is empty.
type burstList struct {
	mutex  sync.Mutex
	bursts []burstKey
}

func (l *burstList) addBurst(burst burstKey) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.bursts = append(l.bursts, burst)
}

// listBursts returns the bursts of group, or all if it is empty.
func (l *burstList) listBursts(group string) []burstKey {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(l.bursts), func(b burstKey) bool { return group != "" && b.group != group })
}

// sampleBursts passes random elements of listBursts(group) to request until load ends.
func (l *burstList) sampleBursts(load context.Context, group string, request func(context.Context, burstKey)) {
	for sleepFor(load, sampleInterval) {
		if bursts := l.listBursts(group); len(bursts) > 0 {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(load), sampleTimeout)
			request(ctx, bursts[rand.IntN(len(bursts))])
			cancel()
		}
	}
}

// downloadRandomBursts requests bursts of the group of m, whether or not m may have them.
func (d *driver) downloadRandomBursts(load context.Context, handset *client.Handset, m member) {
	d.storedBursts.sampleBursts(load, m.group, func(ctx context.Context, burst burstKey) {
		d.downloadBurst(ctx, handset, m.name, burst)
	})
}

func (d *driver) downloadBurst(ctx context.Context, handset *client.Handset, name string, burst burstKey) {
	entry := record.Entry{Kind: record.Downloaded, Time: d.getTime(), Handset: name}
	recording, err := handset.FetchRecording(ctx, burst.group, burst.token)
	d.recordFrames(entry, burst, recording.Frames, err)
}

// recordFrames completes entry with the result of a request for the recording of burst, and writes it.
func (d *driver) recordFrames(entry record.Entry, burst burstKey, frames [][]byte, err error) {
	entry.Until, entry.Group, entry.Token = d.getTime(), burst.group, burst.token
	for sequence, payload := range frames {
		isIntact := bytes.Equal(payload, buildPayload(burst.group, burst.token, uint32(sequence)))
		if isIntact && entry.FrameCount == sequence {
			entry.FrameCount++
		} else if !isIntact && payload != nil {
			d.recordEntry(record.Entry{Kind: record.Altered, Time: entry.Until, Group: burst.group, Token: burst.token})
		}
	}
	if err != nil {
		entry.Reason = err.Error()
	}
	d.recordEntry(entry)
}
