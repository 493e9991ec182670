package generator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/testing/history"
)

type recordList []history.Record

func (l *recordList) Add(record *history.Record) { *l = append(*l, *record) }

func TestWorkBeforeAFrameInTheSameLoopIterationCountsAsDelay(t *testing.T) {
	const workDuration = 20 * time.Millisecond
	var records recordList
	loop := &shard{generator: &Generator{}, payload: make([]byte, 60)}
	listener := &membership{handset: &simulatedHandset{shard: loop, recorder: history.NewRecorder("listener", &records)}}
	for sequence := range uint32(2) {
		history.FillPayload(loop.payload, listener.getFrameKey(1, sequence), loop.generator.convertTime(client.Now()))
		time.Sleep(workDuration)
		listener.playFrame(client.Frame{Token: 1, Sequence: sequence, Payload: loop.payload})
	}
	listener.handset.recorder.Flush()
	last := records[len(records)-1]
	require.False(t, last.Corrupt)
	require.GreaterOrEqual(t, last.MaxDelay, history.ConvertDuration(workDuration))
	require.GreaterOrEqual(t, last.EndTime-records[0].Time, history.ConvertDuration(workDuration))
}
