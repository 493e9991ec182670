package pagelink

import (
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
)

const vectorPath = "testdata/page_vectors.txt.gz"

var updatesVectors = flag.Bool("update", false, "rewrite "+vectorPath)

// The vectors are the inputs and outputs of a page's end, which web/src/core/link/stream.test.ts replays. Each line
// has the time, the operation, 1 for binary content, and the content in base64.
func TestPageEndMatchesTheVectors(t *testing.T) {
	var trace strings.Builder
	profile := cellularProfile
	profile.LossPercent, profile.DuplicatePercent = 10, 5
	gateway, page := newTestLink(clock.NewScheduler(clock.Time(60*time.Second)), profile, 1)
	page.record = func(operation string, content []byte, isBinary bool) {
		binaryFlag := map[bool]int{true: 1}[isBinary]
		fmt.Fprintln(&trace, page.readMillis(), operation, binaryFlag, base64.StdEncoding.EncodeToString(content))
	}
	runRandomSteps(t, gateway, page, rand.New(rand.NewPCG(1, 1)), 500, 1400)
	gateway.onDeliver, page.link.Profile, gateway.link.Profile = func(Message) {}, cellularProfile, cellularProfile
	for _, messageCount := range []int{1, 1, 20} { // The second follows an idle WebSocket, and the third is too much.
		for range messageCount {
			page.send(Message{true, make([]byte, 1000)})
		}
		runFor(page.scheduler, 21*time.Second)
	}
	for _, delay := range []time.Duration{900 * time.Millisecond, 2500 * time.Millisecond, cellularProfile.Delay} {
		for range 60 {
			gateway.link.Profile.Delay += (delay - gateway.link.Profile.Delay) / 10
			page.send(Message{Content: []byte("ping")})
			runFor(page.scheduler, 100*time.Millisecond)
		}
	}

	if *updatesVectors {
		var compressed bytes.Buffer
		writer := gzip.NewWriter(&compressed)
		_, err := io.WriteString(writer, trace.String())
		require.NoError(t, err)
		require.NoError(t, writer.Close())
		require.NoError(t, os.WriteFile(vectorPath, compressed.Bytes(), 0o644))
	}
	compressed, err := os.ReadFile(vectorPath)
	require.NoError(t, err)
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	expected, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.True(t, string(expected) == trace.String(), "the protocol has changed: run with -update, and adapt the page")
}
