package workload

import (
	"bytes"
	"compress/gzip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/network/netem"
)

func loadWithTrace(t *testing.T, trace []byte) (*Workload, error) {
	t.Helper()
	directory := t.TempDir()
	content := extendWorkload(`"network": {"handset_trace": {"uplink": "trace", "downlink": "trace"}}`)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "workload.json"), []byte(content), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "trace"), trace, 0o600))
	return Load(filepath.Join(directory, "workload.json"))
}

func TestLoadReadsTracesBesideTheWorkload(t *testing.T) {
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	_, err := compressor.Write([]byte("1\n7\n"))
	require.NoError(t, err)
	require.NoError(t, compressor.Close())
	for name, content := range map[string]string{
		"plain": "1\n7\n", "gzip": compressed.String(), "byte order mark": "\ufeff1\r\n7", "UTF-16": "\xff\xfe1\x00\n\x007\x00",
	} {
		workload, err := loadWithTrace(t, []byte(content))
		require.NoError(t, err, name)
		assert.Equal(t, [2]netem.Trace{{1, 7}, {1, 7}}, workload.BuildAccessProfile().Schedule.Traces, name)
	}
	_, err = loadWithTrace(t, compressed.Bytes()[:compressed.Len()-4])
	assert.ErrorContains(t, err, "unexpected EOF")
	_, err = loadWithTrace(t, []byte("1\nseven"))
	assert.ErrorContains(t, err, `trace: line 2 is "seven"`)
}

func TestOutagesReplaceLossInPackets(t *testing.T) {
	network := Network{HandsetLossPercent: 2, HandsetLossBurst: 3}
	assert.Equal(t, netem.Profile{LossPercent: 2, LossBurst: 3}, network.BuildHandsetProfile())
	assert.True(t, (&Workload{Network: network}).BuildAccessProfile().IsZero())
	network.HandsetOutage = 40
	assert.Zero(t, network.BuildHandsetProfile())
	assert.Equal(t, netem.Schedule{OutageMean: 40 * time.Millisecond, OutageFraction: 0.02}, (&Workload{Network: network}).BuildAccessProfile().Schedule)
}

func TestSurgesMultiplyThePressRate(t *testing.T) {
	workload, err := Parse([]byte(extendWorkload(`"duration_s": 6, "talk": {"requests_per_s": 2000, "surges": [
		{"at_s": 1, "duration_s": 2, "factor": 4}, {"at_s": 2, "duration_s": 2, "factor": 0.5},
		{"at_s": 4, "duration_s": 1, "factor": 0}]}`)))
	require.NoError(t, err)
	pressCounts := make([]float64, 6)
	for _, press := range NewPlan(workload).Presses {
		pressCounts[press.At/time.Second]++
	}
	assert.InDeltaSlice(t, []float64{2000, 8000, 4000, 1000, 0, 2000}, pressCounts, 250)
	assert.InDelta(t, 8.5, workload.Talk.integrateSurgeFactor(workload.Duration), 1e-9)
}

func TestParseNamesTheInvalidInstrument(t *testing.T) {
	for expectedError, keys := range map[string]string{
		`missing key "network.drx.cycle_ms"`:       `"network": {"drx": {"inactivity_ms": 1}}`,
		`unknown key "network.handset_trace.up"`:   `"network": {"handset_trace": {"up": "a"}}`,
		`sum of the fractions in network.nat is 2`: `"network": {"nat": {"filtering_fraction": 1, "symmetric_fraction": 1}}`,
		`talk.surges[0].factor is -1`:              `"talk": {"surges": [{"at_s": 0, "duration_s": 1, "factor": -1}]}`,
		`faults[0].stall_ms is 0`:                  `"faults": [{"at_s": 1, "action": "stall", "stall_fraction": 0.5}]`,
		`stall_fraction require "stall"`:           `"faults": [{"at_s": 1, "action": "pause", "stall_ms": 5}]`,
	} {
		_, err := Parse([]byte(extendWorkload(keys)))
		assert.ErrorContains(t, err, expectedError)
	}
}
