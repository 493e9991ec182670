package alarmclient

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/alarm"
)

func TestPressJoinsTheOpenAlarmOfItsGroup(t *testing.T) {
	f := newSenderFixture(t)
	north := f.sender.RaiseAlarm("north")
	for index := 1; index < alarm.MaxOpenPerHandset/2; index++ {
		assert.NotEqual(t, north.ID, f.sender.RaiseAlarm(fmt.Sprint("south-", index)).ID)
		assert.Equal(t, north.ID, f.sender.RaiseAlarm("north").ID)
	}
	assert.Equal(t, north.ID, f.sender.RaiseAlarm("west").ID, "at the limit, a press joins the latest")
}
