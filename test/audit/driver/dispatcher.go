package driver

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"ringtalk/client"
	"ringtalk/test/audit/record"
)

// runDispatcher displays every alarm until listening ends. The dispatcher of the first site also acknowledges it.
func (d *driver) runDispatcher(listening context.Context, memberIndex int) error {
	config, hasChanges := d.buildClientConfig(memberIndex), make(chan struct{}, 1)
	config.OnEvent = func(event client.Event) {
		if event.Type == client.EventAlarmsChanged {
			select {
			case hasChanges <- struct{}{}:
			default:
			}
		}
	}
	console, err := client.Connect(config)
	if err != nil {
		return err
	}
	defer console.Close()
	if err := console.WatchAlarms(); err != nil {
		return err
	}
	d.recordEntry(record.Entry{Kind: record.Watch, Time: d.getTime(), Dispatcher: d.members[memberIndex].name})
	tasks, running := errgroup.WithContext(listening)
	tasks.Go(func() error { return console.Run(running) })
	tasks.Go(func() error {
		for {
			select {
			case <-running.Done():
				return nil
			case <-hasChanges:
			}
			err := d.displayAlarms(console, d.members[memberIndex].name, config.Site == d.Sites[0])
			if err != nil && running.Err() == nil {
				return err
			}
		}
	})
	return tasks.Wait()
}

func (d *driver) displayAlarms(console *client.Handset, dispatcher string, acknowledges bool) (err error) {
	for _, alarm := range console.TakeAlarmChanges().Alarms {
		entry := buildAlarmEntry(record.AlarmSeen, &alarm)
		entry.Time, entry.Dispatcher = d.getTime(), dispatcher
		d.recordEntry(entry)
		if alarm.State == client.AlarmAcknowledged {
			continue
		}
		if err = errors.Join(err, console.MarkAlarmShown(alarm)); acknowledges {
			err = errors.Join(err, console.AcknowledgeAlarm(alarm))
		}
	}
	return err
}

func buildAlarmEntry(kind record.Kind, alarm *client.Alarm) record.Entry {
	return record.Entry{
		Kind: kind, Handset: alarm.Handset, Group: alarm.Group,
		Alarm: alarm.ID, PressCount: alarm.PressCount, Reason: string(alarm.State),
	}
}
