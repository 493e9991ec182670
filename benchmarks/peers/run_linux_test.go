package main

import (
	"errors"
	"io"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/benchmarks/peers/harness"
	"ringtalk/benchmarks/peers/systems/bare"
)

func TestEverySystemDeliversVerifiedFrames(t *testing.T) {
	cores, err := harness.ListAllowedCores()
	require.NoError(t, err)
	for _, candidate := range allSystems {
		t.Run(candidate.name, func(t *testing.T) {
			candidate.minGroupSize = 0
			results, err := runBenchmark(t.Context(), options{
				systems:           []system{candidate},
				shapes:            []harness.Shape{{GroupCount: 2, GroupSize: 3}},
				framesPerDatagram: []int{adaptiveFramesPerDatagram},
				burstDuration:     640 * time.Millisecond,
				serverCores:       cores,
				clientCores:       cores,
			}, io.Discard)
			if errors.Is(err, exec.ErrNotFound) {
				t.Skip(err)
			}
			require.NoError(t, err)
			require.Len(t, results.Rows, 1)
			require.Equal(t, 128, results.Rows[0].DeliveredFrames)
			require.Positive(t, results.Rows[0].ServerCPUPerFrameNS)
		})
	}
}

func TestTableComparesEqualShapesAndPacketizations(t *testing.T) {
	createRow := func(name string, framesPerDatagram int, nanoseconds int64) row {
		return row{name, "1x2", framesPerDatagram, harness.Result{ExpectedFrames: 4, DeliveredFrames: 3, ServerCPUPerFrameNS: nanoseconds}}
	}
	var table strings.Builder
	require.NoError(t, report{Rows: []row{
		createRow(systemSendmmsg, 1, 4000), createRow(systemMumble, 1, 20000), createRow(systemNATS, 1, 10000),
		createRow(systemNATS, 3, 1000), createRow("ringtalk", 1, 5000),
	}}.writeTable(&table))
	require.Regexp(t, `ringtalk +5\.00 +1\.25 +0\.50 .* 75\.000%`, table.String())
}

func TestInvalidOptionsAreNamed(t *testing.T) {
	for argument, expected := range map[string]string{
		"-systems=janus":  `unknown system "janus"`,
		"-shapes=5":       `invalid shape "5"`,
		"-frames=0":       "invalid -frames",
		"-burst=1h":       "invalid -burst",
		"-server-cores=0": "-server-cores 0",
		"extra":           "unexpected argument",
	} {
		_, err := parseOptions([]string{argument})
		require.ErrorContains(t, err, expected)
	}
}

// TestMain lets the test executable act as the bare server.
func TestMain(m *testing.M) {
	if bare.IsServerProcess() {
		main()
		return
	}
	m.Run()
}
