package speechfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"time"

	"ringtalk/internal/gateway/floorproxy"
)

// maxAppendTime after the file's replacement, the next save replaces it again, which also survives a power loss.
const maxAppendTime = 500 * time.Millisecond

// appendedFrames continues a saved burst. It is written without fsync, so that it is cheap enough for every few frames.
type appendedFrames struct {
	Group      string   `json:"group"`
	BurstIndex int      `json:"burstIndex"`
	Frames     [][]byte `json:"frames"`
}

// applyAppendedFrames stops at the first invalid record, which an interrupted write can leave.
func applyAppendedFrames(decoder *json.Decoder, groups map[string][]SavedBurst) {
	for {
		var record appendedFrames
		if decoder.Decode(&record) != nil || record.BurstIndex < 0 || record.BurstIndex >= len(groups[record.Group]) {
			return
		}
		burst := &groups[record.Group][record.BurstIndex]
		burst.Frames = append(burst.Frames, record.Frames...)
	}
}

// encodeGrowth returns the records that turn previous into current, or nil unless only frames were added.
func encodeGrowth(previous, current map[string][]floorproxy.Burst) (records []byte) {
	if len(previous) != len(current) {
		return nil
	}
	for group, bursts := range current {
		if len(bursts) != len(previous[group]) {
			return nil
		}
		for index, burst := range bursts {
			saved := previous[group][index]
			count := min(len(saved.Frames), len(burst.Frames))
			if burst.Priority != saved.Priority || burst.AlarmID != saved.AlarmID || burst.IsProvisional != saved.IsProvisional ||
				burst.ReturnGroup != saved.ReturnGroup || !slices.EqualFunc(saved.Frames, burst.Frames[:count], bytes.Equal) {
				return nil
			}
			if len(burst.Frames) > count {
				record, _ := json.Marshal(appendedFrames{group, index, burst.Frames[count:]}) // No field can fail.
				records = append(append(records, '\n'), record...)
			}
		}
	}
	return records
}

// appendFrames reports whether it has saved groups. Otherwise the file must be replaced.
func (f *ownedFile) appendFrames(groups map[string][]floorproxy.Burst) (isSaved bool) {
	if time.Since(f.replacedAt) >= maxAppendTime {
		return false
	}
	records := encodeGrowth(f.listed, groups)
	if records == nil {
		return false
	}
	f.listed, f.content = nil, append(f.content, records...)
	file, err := os.OpenFile(string(f.path), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return false
	}
	if _, err = file.Write(records); errors.Join(err, file.Close()) != nil {
		return false
	}
	f.listed = groups
	return true
}
