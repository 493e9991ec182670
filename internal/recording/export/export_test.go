package export

import (
	"bytes"
	"crypto/sha256"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/opus"
	"github.com/pion/opus/pkg/oggreader"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/recording/query"
	"ringtalk/internal/recording/receipt"
)

func newRecording(group string, token uint64, frames [][]byte) query.Recording {
	startedAt := time.Unix(1_900_000_000, 0)
	entry := query.Entry{Group: group, Token: token, Talker: "Zoë", StartedAt: startedAt, FrameCount: len(frames)}
	return query.Recording{Entry: entry, Frames: frames}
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
type listSource struct {
	recordings                []query.Recording
	outcome                   receipt.Outcome
	isPartial                 bool
	fetchCount, deliveryCount atomic.Int64
}

func (s *listSource) Search(search query.Request) (query.Page, error) {
	index, _ := strconv.Atoi(search.Cursor)
	page := query.Page{Recordings: []query.Entry{s.recordings[index].Entry}}
	if index+1 < len(s.recordings) {
		page.NextCursor = strconv.Itoa(index + 1)
	}
	return page, nil
}

func (s *listSource) Fetch(group string, _ uint64) (query.Recording, error) {
	s.fetchCount.Add(1)
	found := s.recordings[slices.IndexFunc(s.recordings, func(r query.Recording) bool { return r.Group == group })]
	if found.Frames == nil {
		return found, errors.New("its servers do not answer")
	}
	return found, nil
}

func (s *listSource) FetchDeliveries(string, uint64) ([]receipt.Delivery, error) {
	if s.deliveryCount.Add(1); s.outcome == "" {
		return nil, errors.New("no majority")
	}
	return []receipt.Delivery{{Handset: "bob", Outcome: s.outcome, IsMembershipUnknown: s.isPartial}}, nil
}

func (s *listSource) exportTo(t *testing.T, outputDirectory string) Summary {
	s.fetchCount.Store(0)
	s.deliveryCount.Store(0)
	selection, err := Select(s, Filter{})
	require.NoError(t, err)
	summary, err := selection.WriteDirectory(t.Context(), s, outputDirectory, func(int) {})
	require.NoError(t, err)
	return summary
}

func readFile(t *testing.T, outputDirectory, name string) string {
	content, err := os.ReadFile(filepath.Join(outputDirectory, name))
	require.NoError(t, err)
	return string(content)
}

func readTable(t *testing.T, outputDirectory, name string) [][]string {
	content, hasMark := strings.CutPrefix(readFile(t, outputDirectory, name), "\ufeff")
	require.True(t, hasMark)
	rows, err := csv.NewReader(strings.NewReader(content)).ReadAll()
	require.NoError(t, err)
	return rows
}

func TestExportListsEveryRecordingUnderASafeName(t *testing.T) {
	opaque, outputDirectory := [][]byte{[]byte("one"), []byte("two"), nil, []byte("three")}, t.TempDir()
	source := &listSource{outcome: receipt.OutcomeLive, recordings: []query.Recording{
		newRecording("lost", 1, nil), newRecording(`a/../"b`, 1, opaque), newRecording(`A\..\'b`, 1, opaque),
	}}
	for index := range source.recordings {
		entry := &source.recordings[index].Entry
		entry.StartedAt, entry.TalkerDisplayName = entry.StartedAt.Add(time.Duration(2-index)*time.Millisecond), "Lee, Zoë"
		entry.CapturedAt = entry.StartedAt.Add(-time.Hour)
	}
	assert.Equal(t, 1, source.exportTo(t, outputDirectory).FailureCount)

	rows := readTable(t, outputDirectory, IndexName)
	require.Len(t, rows, 4)
	assert.Equal(t, "20300317T174640Z_A-----b_1_Zoë.raw", rows[1][0])
	assert.Equal(t, []string{
		"2_20300317T174640Z_a-----b_1_Zoë.raw", "2030-03-17T17:46:40.001Z", "80", `a/../"b`, "Zoë", "1", "0", "4", "0",
		"false", "raw", "2x3 1xmissing 1x5", "", "Lee, Zoë", fmt.Sprintf("%x", sha256.Sum256([]byte("onetwothree"))),
		"false", "2030-03-17T16:46:40.001Z",
	}, rows[2])
	assert.Equal(t, "onetwothree", readFile(t, outputDirectory, rows[2][0]))
	assert.Contains(t, rows[3][slices.Index(rows[0], "error")], "its servers do not answer")
}

func TestRepeatedExportFetchesOnlyWhatIsNew(t *testing.T) {
	frames, outputDirectory := [][]byte{[]byte("one"), []byte("two")}, t.TempDir()
	source := &listSource{outcome: receipt.OutcomeLive}
	for _, group := range []string{"expired", "grown", "damaged", "unchanged"} {
		source.recordings = append(source.recordings, newRecording(group, 1, frames[:1]))
	}
	source.exportTo(t, outputDirectory)
	for name, content := range map[string]string{
		"20300317T174640Z_damaged_1_Zoë.raw": "owe", IndexName: "saved;by;a;spreadsheet",
		manifestName: readFile(t, outputDirectory, manifestName) + `{"group":"interr`,
	} {
		require.NoError(t, os.WriteFile(filepath.Join(outputDirectory, name), []byte(content), 0o600))
	}
	source.recordings[0], source.recordings[1] = newRecording("new", 1, frames), newRecording("grown", 1, frames)
	source.outcome = receipt.OutcomeOffline
	assert.Equal(t, 3, source.exportTo(t, outputDirectory).FetchedCount)
	assert.EqualValues(t, 3, source.fetchCount.Load())

	source.outcome = ""
	assert.Equal(t, 4, source.exportTo(t, outputDirectory).FailureCount)
	assert.Equal(t, 4, strings.Count(readFile(t, outputDirectory, heardName), ",offline,"))
	source.outcome, source.isPartial = receipt.OutcomeReplayed, true
	source.exportTo(t, outputDirectory)
	assert.Equal(t, 4, strings.Count(readFile(t, outputDirectory, heardName), "other members are not known"))
	source.isPartial = false
	source.exportTo(t, outputDirectory)
	assert.Equal(t, 4, strings.Count(readFile(t, outputDirectory, heardName), ",replayed,"))
	assert.Zero(t, source.exportTo(t, outputDirectory).FailureCount)
	assert.Zero(t, source.fetchCount.Load())

	assert.Len(t, readTable(t, outputDirectory, IndexName), 1+5)
	assert.Len(t, readTable(t, outputDirectory, heardName), 1+5)
	checksums := strings.Fields(readFile(t, outputDirectory, checksumsName))
	assert.Len(t, checksums, 2*(5+2))
	for line := range slices.Chunk(checksums, 2) {
		assert.Equal(t, line[0], fmt.Sprintf("%x", sha256.Sum256([]byte(readFile(t, outputDirectory, line[1])))))
	}
}
