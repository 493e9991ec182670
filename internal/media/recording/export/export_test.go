package export

import (
	"bytes"
	"encoding/csv"
	"errors"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/pion/opus"
	"github.com/pion/opus/pkg/oggreader"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/media/recording"
)

func newRecording(group string, token uint64, frames [][]byte) recording.Recording {
	startedAt := time.Unix(1_900_000_000, 0)
	entry := recording.Entry{Group: group, Token: token, Talker: "Zoë", StartedAt: startedAt, FrameCount: len(frames)}
	return recording.Recording{Entry: entry, Frames: frames}
}

// encodeTone returns 120 Opus packets, which need two Ogg segments each, with a missing one at index 60.
func encodeTone(t *testing.T) (frames [][]byte) {
	encoder, err := opus.NewEncoder(opus.WithBitrate(120_000), opus.WithVBR(false))
	require.NoError(t, err)
	samples := make([]float32, samplesPerFrame)
	for index := range samples {
		samples[index] = float32(math.Sin(2*math.Pi*float64(index)/96) / 4)
	}
	for range 120 {
		packet := make([]byte, 400)
		size, err := encoder.EncodeFloat32(samples, packet)
		require.NoError(t, err)
		require.Greater(t, size, maxSegmentSize)
		frames = append(frames, packet[:size])
	}
	frames[60] = nil
	return frames
}

func TestOggOpusHasEveryPacket(t *testing.T) {
	frames := encodeTone(t)
	file := Encode(newRecording("north", 7, frames))
	require.Equal(t, "20300317T174640Z_north_7_Zoë.opus", file.Name)
	reader, header, err := oggreader.NewWith(bytes.NewReader(file.Data)) // It verifies each page's checksum.
	require.NoError(t, err)
	assert.EqualValues(t, 1, header.Channels)
	var packets [][]byte
	for packet, _, err := reader.ParseNextPacket(); !errors.Is(err, io.EOF); packet, _, err = reader.ParseNextPacket() {
		require.NoError(t, err)
		packets = append(packets, packet)
	}
	frames[60] = []byte(lostPacket)
	assert.Equal(t, frames, packets[1:])
}

func TestOpusinfoAcceptsAnExport(t *testing.T) {
	if _, err := exec.LookPath("opusinfo"); err != nil {
		t.Skip("opusinfo (Debian package opus-tools) is not installed")
	}
	path := filepath.Join(t.TempDir(), "burst.opus")
	require.NoError(t, os.WriteFile(path, Encode(newRecording("north", 7, encodeTone(t))).Data, 0o600))
	output, err := exec.Command("opusinfo", path).CombinedOutput()
	require.NoError(t, err, string(output))
	assert.NotContains(t, string(output), "WARNING")
	assert.Contains(t, string(output), "Playback length: 0m:02.393s")
}

// listSource serves one recording per page, and fails to fetch those without frames.
type listSource []recording.Recording

func (s listSource) Search(query recording.Query) (recording.Page, error) {
	index, _ := strconv.Atoi(query.Cursor)
	page := recording.Page{Recordings: []recording.Entry{s[index].Entry}}
	if index+1 < len(s) {
		page.NextCursor = strconv.Itoa(index + 1)
	}
	return page, nil
}

func (s listSource) Fetch(group string, _ uint64) (recording.Recording, error) {
	found := s[slices.IndexFunc(s, func(candidate recording.Recording) bool { return candidate.Group == group })]
	if found.Frames == nil {
		return found, errors.New("its servers do not answer")
	}
	return found, nil
}

func TestExportListsEveryRecordingUnderASafeName(t *testing.T) {
	opaque := [][]byte{[]byte("one"), []byte("two"), nil, []byte("three")}
	source := listSource{newRecording("lost", 1, nil), newRecording(`a/../"b`, 1, opaque), newRecording(`A\..\'b`, 1, opaque)}
	selection, err := Select(source, recording.Query{})
	require.NoError(t, err)
	files := map[string][]byte{}
	failureCount, err := selection.Write(source, func(name string, data []byte) error { files[name] = data; return nil })
	require.NoError(t, err)
	assert.Equal(t, 1, failureCount)

	rows, err := csv.NewReader(bytes.NewReader(files[IndexName])).ReadAll()
	require.NoError(t, err)
	require.Len(t, rows, 4)
	assert.Equal(t, "20300317T174640Z_A-----b_1_Zoë.raw", rows[1][0])
	assert.Equal(t, []string{
		"2_20300317T174640Z_a-----b_1_Zoë.raw", "2030-03-17T17:46:40.000Z", "80", `a/../"b`, "Zoë", "1", "0", "4", "0", "false",
		"raw", "2x3 1xmissing 1x5", "",
	}, rows[2])
	assert.Equal(t, "onetwothree", string(files[rows[2][0]]))
	assert.Contains(t, rows[3][len(rows[3])-1], "its servers do not answer")
}
