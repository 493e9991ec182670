// Package driver loads a running overlay through package client and the ringtalk command, and
// records what its handsets send and receive. All handsets share the clock of one host.
package driver

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"sync"
	"time"

	"ringtalk/client"
	"ringtalk/test/audit/record"
)

const (
	// settleTime lets the last outcomes, notices of missed bursts and delivery reports arrive.
	settleTime = 25 * time.Second
	// minRecordedStall is the shortest pause of the driver's own process that is recorded.
	minRecordedStall = 80 * time.Millisecond
)

// Config describes one run.
type Config struct {
	// Binary is the path of the ringtalk command.
	Binary string
	// OverlayDirectory is the output of ringtalk init. The overlay must have no groups yet.
	OverlayDirectory string
	// URLs are base URLs of servers, and Servers their UDP addresses.
	URLs, Servers []string
	Sites         []string
	GroupCount    int
	// IncidentSize is the number of handsets in the incident, besides its relays. Zero opens none.
	IncidentSize int
	// HandoffServers are drained and returned to service in turn, throughout the run.
	HandoffServers []string
	Duration       time.Duration
	Seed           uint64
	// OnLoadStart is called when the roster is enrolled and the first press is due.
	OnLoadStart func()
}

type driver struct {
	Config
	members       []member
	credentials   []*client.Credentials // By member index.
	workDirectory string
	origin        client.Time
	writer        *record.Writer
	// sentBursts have at least one frame. storedBursts were confirmed to their talkers.
	sentBursts, storedBursts burstList
}

// Run enrolls the handsets, drives them for config.Duration and writes the record to output.
func Run(ctx context.Context, config Config, workDirectory string, output io.Writer) error {
	d := &driver{Config: config, members: buildPopulation(config), workDirectory: workDirectory, origin: client.Now(), writer: record.NewWriter(output)}
	d.writer.WriteEntry(record.Entry{Kind: record.Start, FormatVersion: record.FormatVersion, UnixTime: float64(time.Now().UnixMicro()) / 1e6})
	if err := d.enrollRoster(ctx); err != nil {
		return err
	}
	reader, err := newRecordingReader(ctx, d)
	if err != nil {
		return err
	}
	err = errors.Join(d.runLoad(ctx, reader), d.recordFinalMembers(ctx), reader.readAllBursts(ctx))
	// The record of a failed run is the one that needs checking most.
	d.writer.WriteEntry(record.Entry{Kind: record.Finish, Time: d.getTime()})
	return errors.Join(err, d.writer.Flush())
}

// runLoad ends early, with that error, when any of its tasks fails.
func (d *driver) runLoad(ctx context.Context, reader *recordingReader) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	load, stopLoad := context.WithTimeout(ctx, d.Duration)
	defer stopLoad()
	listening, stopListening := context.WithTimeout(ctx, d.Duration+settleTime)
	defer stopListening()
	var tasks sync.WaitGroup
	startTask := func(task func() error) {
		tasks.Go(func() {
			if err := task(); err != nil {
				fail(err)
			}
		})
	}
	d.OnLoadStart()
	for index, m := range d.members {
		if m.isDispatcher {
			startTask(func() error { return d.runDispatcher(listening, index) })
		} else if !m.isRelay {
			startTask(func() error { return d.runCrewHandset(load, listening, index) })
		}
	}
	startTask(func() error { return d.changeMembers(ctx, load) })
	startTask(func() error { return d.revokeHandset(ctx, load) })
	startTask(func() error { return d.repeatHandoffs(ctx, load) })
	for _, server := range d.URLs {
		tasks.Go(func() { reader.fetchRandomBursts(load, server) })
	}
	if d.IncidentSize > 0 {
		startTask(func() error { return d.repeatIncidents(ctx, load) })
		startTask(func() error { return d.runRelays(load, listening) })
	}
	d.recordStalls(listening)
	tasks.Wait()
	return context.Cause(ctx)
}

func (d *driver) recordStalls(ctx context.Context) {
	for previous := d.getTime(); sleepFor(ctx, 10*time.Millisecond); previous = d.getTime() {
		if now := d.getTime(); now-previous >= minRecordedStall {
			slog.Warn("the driver was not scheduled", "duration", now-previous)
			d.writer.WriteEntry(record.Entry{Kind: record.Stall, Time: previous, Until: now})
		}
	}
}

func (d *driver) getTime() time.Duration { return client.Now().Sub(d.origin) }

func (d *driver) buildClientConfig(memberIndex int) client.Config {
	return client.Config{
		Credentials: d.credentials[memberIndex], Servers: d.Servers, Site: d.Sites[memberIndex%len(d.Sites)],
		AlarmStore: &client.MemoryAlarmStore{},
	}
}

// sleepFor reports whether duration passed before ctx ended.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}
