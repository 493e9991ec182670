package speechfile

import (
	"encoding/json"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/gateway/floorproxy"
)

func TestFileOfVersion2OpensWhole(t *testing.T) {
	content, err := os.ReadFile("testdata/7d72c679.speech")
	require.NoError(t, err)
	saved, err := DecodeSpeech(content)
	require.NoError(t, err)
	require.Equal(t, map[string][]SavedBurst{
		"north": {
			{floorproxy.Burst{Frames: [][]byte{{0xf8, 1}, {0xf8, 2}}, Priority: client.PriorityNormal}, false},
			{floorproxy.Burst{Frames: [][]byte{{0xf8, 3}}, Priority: client.PriorityEmergency, AlarmID: "a1"}, true},
		},
		"_fallback-east": {{floorproxy.Burst{Frames: [][]byte{{0xf8, 4}}, Priority: client.PriorityHigh}, false}},
	}, saved)
}

func TestFileHasTheLatestSpeechAfterRandomChanges(t *testing.T) {
	random, path := rand.New(rand.NewPCG(1, 2)), client.AlarmFile(filepath.Join(t.TempDir(), "speech"))
	var writer Writer
	require.NoError(t, writer.LoadSpeech(path, slog.Default(), nil))
	defer writer.Close()
	var bursts []floorproxy.Burst
	var previous map[string][]SavedBurst
	appendCount := 0
	for step := range 200 {
		frame := []byte{byte(step)}
		switch index, change := random.IntN(max(len(bursts), 1)), random.IntN(12); {
		case len(bursts) == 0 || change == 0:
			bursts = append(bursts, floorproxy.Burst{Frames: [][]byte{frame}, Priority: client.PriorityNormal})
		case change == 1:
			bursts[index].Frames = append(bursts[index].Frames[1:], frame, frame)
		case change == 2:
			bursts[index].Priority = client.PriorityHigh
		default:
			bursts[index].Frames = append(bursts[index].Frames, frame)
		}
		if writer.file != nil && step%20 != 0 {
			writer.file.replacedAt = time.Now().Add(time.Hour)
		}
		groups := map[string][]floorproxy.Burst{"north": slices.Clone(bursts)}
		require.NoError(t, writer.ReplaceSpeech(groups, nil, 0))
		content, err := path.Load()
		require.NoError(t, err)
		saved, err := DecodeSpeech(content)
		require.NoError(t, err)
		require.JSONEq(t, string(EncodeSpeech(groups, nil)), string(encodeSaved(t, saved)))
		if content[len(content)-2] == ']' { // The last record is an appended one.
			interrupted, err := DecodeSpeech(content[:len(content)-3])
			require.NoError(t, err)
			require.Equal(t, previous, interrupted)
			appendCount++
		}
		previous = saved
	}
	require.Greater(t, appendCount, 100)
}

func encodeSaved(t *testing.T, groups map[string][]SavedBurst) []byte {
	content, err := json.Marshal(savedSpeech{Version: speechFileVersion, Bursts: groups})
	require.NoError(t, err)
	return content
}

// process has the queued speech of north, with one label in each burst.
type process struct {
	Writer
	labels []string
}

func (p *process) syncFile(t *testing.T, base client.AlarmFile, added ...string) []string {
	require.NoError(t, p.LoadSpeech(base, slog.Default(), func(saved map[string][]SavedBurst) error {
		for _, burst := range saved["north"] {
			p.labels = append(p.labels, string(burst.Frames[0]))
		}
		return nil
	}))
	p.labels = append(p.labels, added...)
	groups := map[string][]floorproxy.Burst{}
	for _, label := range p.labels {
		groups["north"] = append(groups["north"], floorproxy.Burst{Frames: [][]byte{[]byte(label)}, Priority: client.PriorityNormal})
	}
	require.NoError(t, p.ReplaceSpeech(groups, nil, 0))
	return p.labels
}

func TestEachSavedBurstHasOneProcess(t *testing.T) {
	base := client.AlarmFile(filepath.Join(t.TempDir(), "state", "ann.speech"))
	var first, second, third, fourth, fifth process
	first.syncFile(t, base, "a")
	require.Equal(t, []string{"b"}, second.syncFile(t, base, "b"))
	require.Equal(t, []string{"c"}, third.syncFile(t, base, "c"))
	first.Close()
	require.Equal(t, []string{"b", "a"}, second.syncFile(t, base))
	require.Equal(t, []string{"c"}, third.syncFile(t, base))
	second.Close()
	third.Close()
	require.Equal(t, []string{"b", "a", "c"}, fourth.syncFile(t, base))
	fourth.labels = nil
	fourth.syncFile(t, base)
	require.Empty(t, fifth.syncFile(t, base))
}

func TestInvalidFileIsKept(t *testing.T) {
	base, content := client.AlarmFile(filepath.Join(t.TempDir(), "ann.speech")), []byte(`{"version":99}`)
	require.NoError(t, base.Save(content))
	var first, second process
	first.syncFile(t, base, "a")
	first.Close()
	require.Equal(t, []string{"a"}, second.syncFile(t, base))
	second.Close()
	actual, err := base.Load()
	require.NoError(t, err)
	require.Equal(t, content, actual)
}
