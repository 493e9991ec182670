package generator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/client"
)

func TestLoopStallCountsOnlyWhileAnIdleThreadWasLateToo(t *testing.T) {
	const millisecond = client.Time(time.Millisecond)
	var loop, idle stallList
	for _, wakeUp := range []stall{{10, 15}, {100, 300}, {110, 301}, {500, 900}} {
		loop.recordWakeUp(wakeUp.start*millisecond, wakeUp.end*millisecond)
	}
	idle.recordWakeUp(0, 40*millisecond)
	idle.recordWakeUp(120*millisecond, 320*millisecond)
	idle.recordWakeUp(600*millisecond, 610*millisecond)
	assert.Equal(t, []stall{{120 * millisecond, 301 * millisecond}}, loop.intersect(idle))
}
