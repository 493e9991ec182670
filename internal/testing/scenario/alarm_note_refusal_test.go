package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/alarm"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
)

func TestConsoleIsToldOfARefusedNote(t *testing.T) {
	f := startSmallGroup(t)
	first, second := f.addConsole(0), f.addConsole(1)
	owned := f.raiseAndAcknowledge(first)
	var refusals []handset.Event
	handleEvent := second.OnEvent
	second.OnEvent = func(event handset.Event) {
		if handleEvent(event); event.Type == handset.EventAlarmActionRefused {
			refusals = append(refusals, event)
		}
	}
	outage := f.InjectHandsetFault(sim.ActionDisconnect, second.Handset)
	for index := range alarm.MaxNoteCount {
		first.Call(func() { require.NoError(t, first.Console.AddNote(getAlarmKey(owned), fmt.Sprint(index))) })
	}
	f.RunFor(5 * time.Second)
	second.Call(func() { require.NoError(t, second.Console.AddNote(getAlarmKey(owned), "late")) })
	outage.End()
	f.RunFor(30 * time.Second)
	require.Len(t, listAlarms(second)[0].Notes, alarm.MaxNoteCount)
	require.Len(t, refusals, 1)
	require.Equal(t, owned.ID, refusals[0].Alarm.ID)
	require.ErrorContains(t, refusals[0].Err, `"late"`)
}
