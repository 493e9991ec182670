package main

import "ringtalk/client"

// raiseAlarm has a file of its own, which write_fixture.sh replaces for a release without alarms.
func raiseAlarm(handset *client.Handset) {
	_, err := handset.RaiseAlarm(group)
	exitOnError(err)
}
