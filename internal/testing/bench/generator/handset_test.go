package generator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/testing/history"
	"ringtalk/internal/testing/user"
)

type recordList []history.Record

func (l *recordList) Add(record *history.Record) { *l = append(*l, *record) }

func TestWorkBeforeAFrameInTheSameLoopIterationCountsAsDelay(t *testing.T) {
	const workDuration = 20 * time.Millisecond
	var records recordList
	listener, payload := &simulatedHandset{state: stateOnline, shard: &shard{generator: &Generator{}}}, make([]byte, 60)
	listener.user = user.New(listener, history.NewRecorder("listener", &records), len(payload))
	for sequence := range uint32(2) {
		history.FillPayload(payload, history.FrameKey{Token: 1, Sequence: sequence}, listener.readArrivalTime())
		time.Sleep(workDuration)
		listener.handleFrame(client.Frame{Token: 1, Sequence: sequence, Payload: payload})
	}
	listener.user.Flush()
	last := records[len(records)-1]
	require.False(t, last.Corrupt)
	require.GreaterOrEqual(t, last.MaxDelay, history.ConvertDuration(workDuration))
	require.GreaterOrEqual(t, last.EndTime-records[0].Time, history.ConvertDuration(workDuration))
}
