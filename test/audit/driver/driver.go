// Package driver loads a running overlay through package client and the ringtalk command, and
// records what its handsets send and receive. All handsets share the clock of one host.
package driver

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"reflect"
	"time"

	"golang.org/x/sync/errgroup"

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
	OnLoadStart func() `json:"-"`
	// PeerDriver, unless empty, is the path of this program as built against the previous release. It runs
	// every second handset, so that handsets of two releases share each group.
	PeerDriver string
}

// driver is one process of a run. Its exported fields are passed to the peer.
type driver struct {
	Config
	members       []member
	credentials   []*client.Credentials // By member index.
	WorkDirectory string
	isPeer        bool
	Origin        client.Time
	writer        *record.Writer
	// sentBursts have at least one frame. storedBursts were confirmed to their talkers.
	sentBursts, storedBursts burstList
}

// Run enrolls the handsets, drives them for config.Duration and writes the record to output.
func Run(ctx context.Context, config Config, workDirectory string, output io.Writer) error {
	d := &driver{
		Config: config, members: buildPopulation(config), WorkDirectory: workDirectory,
		Origin: client.Now(), writer: record.NewWriter(output),
	}
	d.recordEntry(record.Entry{
		Kind: record.Start, FormatVersion: record.FormatVersion, UnixTime: float64(time.Now().UnixMicro()) / 1e6,
	})
	if err := d.enrollRoster(ctx); err != nil {
		return err
	}
	reader, err := newRecordingReader(ctx, d)
	if err != nil {
		return err
	}
	err = d.runTasks(ctx, d.startHandsets, d.startOperator, reader.startFetches)
	err = errors.Join(err, d.recordFinalMembers(ctx), reader.readAllBursts(ctx))
	// The record of a failed run is the one that needs checking most.
	d.recordEntry(record.Entry{Kind: record.Finish, Time: d.getTime()})
	return errors.Join(err, d.writer.Flush())
}

// taskGroup is the concurrent tasks of a run. The failure of any task ends all three contexts.
type taskGroup struct {
	*errgroup.Group
	// load ends after Config.Duration, and listening settleTime later.
	running, load, listening context.Context
}

// runTasks waits for the tasks that each of starters adds, and returns their first error.
func (d *driver) runTasks(ctx context.Context, starters ...func(taskGroup)) error {
	if err := d.loadCredentials(); err != nil {
		return err
	}
	group, running := errgroup.WithContext(ctx)
	load, stopLoad := context.WithTimeout(running, d.Duration)
	defer stopLoad()
	listening, stopListening := context.WithTimeout(running, d.Duration+settleTime)
	defer stopListening()
	for _, start := range starters {
		start(taskGroup{group, running, load, listening})
	}
	d.recordStalls(listening)
	return group.Wait()
}

func (d *driver) startHandsets(tasks taskGroup) {
	for index, m := range d.members {
		switch {
		case !d.isLocal(index) || m.isRelay:
		case m.isDispatcher:
			tasks.Go(func() error { return d.runDispatcher(tasks.listening, index) })
		default:
			tasks.Go(func() error { return d.runCrewHandset(tasks.load, tasks.listening, index) })
		}
	}
	tasks.Go(func() error { return d.runRelays(tasks.load, tasks.listening) })
	if d.PeerDriver != "" && !d.isPeer {
		tasks.Go(func() error { return d.runPeerProcess(tasks.running) })
	}
}

// recordEntry writes entry, and notes the bursts that can be fetched.
func (d *driver) recordEntry(entry record.Entry) {
	d.writer.WriteEntry(entry)
	if burst := (burstKey{entry.Group, entry.Token}); entry.Kind == record.Stored {
		d.storedBursts.addBurst(burst)
	} else if entry.Kind == record.Sent && len(entry.Times) > 0 {
		d.sentBursts.addBurst(burst)
	}
}

func (d *driver) recordStalls(ctx context.Context) {
	for previous := d.getTime(); sleepFor(ctx, 10*time.Millisecond); previous = d.getTime() {
		if now := d.getTime(); now-previous >= minRecordedStall {
			slog.Warn("the driver was not scheduled", "duration", now-previous)
			d.recordEntry(record.Entry{Kind: record.Stall, Time: previous, Until: now})
		}
	}
}

func (d *driver) getTime() time.Duration { return client.Now().Sub(d.Origin) }

func (d *driver) buildClientConfig(memberIndex int) client.Config {
	config := client.Config{
		Credentials: d.credentials[memberIndex], Servers: d.Servers, Site: d.Sites[memberIndex%len(d.Sites)],
		AlarmStore: &client.MemoryAlarmStore{},
	}
	// The upgrade test also builds the audit with the previous release's client, which lacks this field.
	if field := reflect.ValueOf(&config).Elem().FieldByName("PlaysAtOnce"); field.IsValid() {
		field.SetBool(true)
	}
	return config
}

// sleepFor reports whether duration passed before ctx ended.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}
