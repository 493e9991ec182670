package driver

import (
	"context"
	"log/slog"
	"time"

	"ringtalk/test/audit/record"
)

const (
	incidentOpenTime   = 47 * time.Second
	incidentClosedTime = 2 * time.Second
	memberChangePeriod = 13 * time.Second
)

func (d *driver) startOperator(tasks taskGroup) {
	d.OnLoadStart()
	tasks.Go(func() error { return d.changeMembers(tasks.running, tasks.load) })
	tasks.Go(func() error { return d.revokeHandset(tasks.running, tasks.load) })
	tasks.Go(func() error { return d.repeatHandoffs(tasks.running, tasks.load) })
	if d.IncidentSize > 0 {
		tasks.Go(func() error { return d.repeatIncidents(tasks.running, tasks.load) })
	}
}

// recordChange records change as confirmed now, for each of the handsets.
func (d *driver) recordChange(change record.Entry, handsets ...string) {
	change.Until, change.Duration = d.getTime(), defaultMaxBurst
	if change.Group == busiestGroup {
		change.Duration = busiestMaxBurst
	}
	for _, change.Handset = range handsets {
		d.recordEntry(change)
	}
}

func (d *driver) applyChange(ctx context.Context, change record.Entry, handsets []string, arguments ...string) error {
	change.Time = d.getTime()
	_, err := d.runCommand(ctx, arguments...)
	d.recordChange(change, handsets...)
	return err
}

// repeatIncidents opens and closes one incident, so its tokens must survive deletion.
func (d *driver) repeatIncidents(ctx, load context.Context) error {
	var responders []string
	for _, m := range d.members {
		if m.isResponder {
			responders = append(responders, m.name)
		}
	}
	for sleepFor(load, incidentClosedTime) {
		err := d.applyChange(ctx, record.Entry{Kind: record.Admit, Group: incidentGroup},
			responders, "incident", "open", incidentGroup, "--tag", incidentTag, "--wait", "0s")
		if err != nil || !sleepFor(load, incidentOpenTime) {
			return err
		}
		expulsion := record.Entry{Kind: record.Expel, Group: incidentGroup}
		if err := d.applyChange(ctx, expulsion, responders, "incident", "close", incidentGroup); err != nil {
			return err
		}
	}
	return nil
}

func (d *driver) changeMembers(ctx, load context.Context) error {
	for index := 0; sleepFor(load, min(memberChangePeriod, d.Duration/3)); index++ {
		kind, verb := record.Expel, "remove"
		if index%2 == 1 {
			kind, verb = record.Admit, "add"
		}
		err := d.applyChange(ctx, record.Entry{Kind: kind, Group: busiestGroup},
			[]string{removedName}, "member", verb, busiestGroup, removedName)
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *driver) revokeHandset(ctx, load context.Context) error {
	if !sleepFor(load, d.Duration/2) {
		return nil
	}
	return d.applyChange(ctx, record.Entry{Kind: record.Expel, Group: busiestGroup, IsRevocation: true},
		[]string{revokedName}, "handset", "revoke", revokedName)
}

// repeatHandoffs returns one server to service while the next one drains, so some range always moves.
func (d *driver) repeatHandoffs(ctx, load context.Context) error {
	for index := 0; len(d.HandoffServers) > 0 && load.Err() == nil; index++ {
		server, start := d.HandoffServers[index%len(d.HandoffServers)], d.getTime()
		for _, arguments := range [][]string{{"drain", server}, {"drain", "--cancel", server}} {
			if _, err := d.runCommand(ctx, arguments...); err != nil {
				return err
			}
		}
		slog.Info("drained a server and returned it to service", "server", server, "duration", d.getTime()-start)
	}
	return nil
}
