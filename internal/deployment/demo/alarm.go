package demo

import (
	"ringtalk/client"
)

// alarmCrew raises one alarm at the start, for the dispatcher's console to show.
const alarmCrew = "truck-22"

func (c *crew) raiseSampleAlarm(handset *client.Handset) error {
	if c.name != alarmCrew {
		return nil
	}
	location := &client.Location{Latitude: 47.6205, Longitude: -122.3493, AccuracyMeters: 15}
	if err := handset.SetLocation(location); err != nil {
		return err
	}
	_, err := handset.RaiseAlarm(c.group)
	return err
}

func describeAlarm(alarm *client.Alarm) string {
	if alarm.State == client.AlarmAcknowledged {
		return "has an alarm: acknowledged by " + alarm.AcknowledgedBy
	}
	return "has an alarm: " + string(alarm.State)
}
