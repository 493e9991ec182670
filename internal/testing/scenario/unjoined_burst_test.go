package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/handset"
	"ringtalk/internal/recording/receipt"
	"ringtalk/internal/testing/sim"
)

func TestBurstShortlyBeforeAJoinIsReportedAsNotHeard(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	listener := f.members[1]
	listener.Call(func() { listener.Core.Leave(f.group.Name) })
	f.RunFor(10 * time.Second)
	press := f.members[0].PressButton(f.group, sim.PressConfig{Duration: time.Second})
	f.RunFor(3 * time.Second)
	listener.Call(func() { assert.NoError(t, listener.Core.Join(f.group.Name)) })
	f.RunFor(40 * time.Second)
	assert.Equal(t, receipt.OutcomeOtherGroup, f.fetchDelivery(press.Token, listener.Name()).Outcome)
	assert.Empty(t, f.listEvents(listener, handset.EventBurstMissed, press.Token))
}

func TestBurstThatStartsShortlyBeforeALeaveIsReportedAsNotHeard(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	listener := f.members[1]
	listener.Downlink.Blocked = true
	press := f.members[0].PressButton(f.group, sim.PressConfig{Duration: 8 * time.Second})
	f.RunFor(300 * time.Millisecond)
	listener.Call(func() { listener.Core.Leave(f.group.Name) })
	listener.Downlink.Blocked = false
	f.RunFor(40 * time.Second)
	assert.Equal(t, receipt.OutcomeOtherGroup, f.fetchDelivery(press.Token, listener.Name()).Outcome)
}
