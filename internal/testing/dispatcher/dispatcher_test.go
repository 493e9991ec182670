package dispatcher

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/alarm"
	"ringtalk/internal/testing/history"
)

type sequenceSink []uint64

func (s *sequenceSink) Add(record *history.Record) { *s = append(*s, record.Sequence) }

func TestAlternatingPressesOfTwoAlarmsCountAsSeenOnlyTogether(t *testing.T) {
	outer, inner := alarm.Info{ID: "outer", Sequence: 3, PressCount: 2}, alarm.Info{ID: "inner", Sequence: 2, PressCount: 1}
	for _, order := range [][]alarm.Info{{outer, inner}, {inner, outer}} {
		var sequences sequenceSink
		console := &Dispatcher{Recorder: history.NewRecorder("dana", &sequences), senders: map[string]*seenPresses{}}
		console.recordPresses(0, order[0])
		assert.Empty(t, sequences)
		console.recordPresses(0, order[1])
		assert.Equal(t, sequenceSink{3}, sequences)
	}
}
