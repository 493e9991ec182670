package speechfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ringtalk/client"
	"ringtalk/internal/gateway/floorproxy"
)

// Writer keeps a handset's speech that waits for a hold. Speech moves between it and the handset's burst file,
// and the file that gains it is written first.
type Writer struct {
	writeMutex sync.Mutex
	// basePath is empty until LoadSpeech has succeeded. Nothing is written before that.
	basePath client.AlarmFile
	// file is nil while no speech is saved. The next ReplaceSpeech moves the speech of mergedFiles to it.
	file        *ownedFile
	mergedFiles []*ownedFile
	// hasForeignFile means that a slot may have speech that LoadSpeech has not taken.
	hasForeignFile atomic.Bool
	// savedBacklogCount is the number of backlogs that file includes.
	savedBacklogCount int

	// backlogMutex is never held during a write.
	backlogMutex sync.Mutex
	// backlogs has those that were returned since the start of the latest listing of the queued speech that is saved.
	backlogs []returnedBacklog
}

// returnedBacklog is the rest of an interrupted hold, which the handset's next write drops.
type returnedBacklog struct {
	group string
	burst floorproxy.Burst
}

// AddBacklog takes the argument of Proxy.OnBacklogReturned. It does not block.
func (w *Writer) AddBacklog(group string, burst floorproxy.Burst) {
	w.backlogMutex.Lock()
	defer w.backlogMutex.Unlock()
	w.backlogs = append(w.backlogs, returnedBacklog{group, burst})
}

// CountBacklogs precedes the listing of the speech for ReplaceSpeech.
func (w *Writer) CountBacklogs() int { return len(w.listBacklogs()) }

func (w *Writer) listBacklogs() []returnedBacklog {
	w.backlogMutex.Lock()
	defer w.backlogMutex.Unlock()
	return slices.Clone(w.backlogs)
}

// SaveBacklogs adds the unsaved backlogs to the file, before each write of the burst file. It cannot list the queued
// speech, because the handset is closed, and so waits for this function, under its owner's mutex.
func (w *Writer) SaveBacklogs() error {
	w.writeMutex.Lock()
	defer w.writeMutex.Unlock()
	unsaved := w.listBacklogs()[w.savedBacklogCount:]
	if len(unsaved) == 0 || w.basePath == "" { // An unreadable speech file must not disable the burst file too.
		return nil
	}
	bursts := map[string][]SavedBurst{}
	if w.file != nil {
		saved, _ := DecodeSpeech(w.file.content) // content is valid or empty.
		maps.Copy(bursts, saved)
	}
	for _, backlog := range unsaved {
		bursts[backlog.group] = slices.Insert(bursts[backlog.group], 0, SavedBurst{Burst: backlog.burst})
	}
	content, _ := json.Marshal(savedSpeech{Version: speechFileVersion, Bursts: bursts}) // No field can fail.
	err := w.writeContent(content)
	if err == nil {
		w.savedBacklogCount += len(unsaved)
	}
	return err
}

// ReplaceSpeech saves groups, whose listing started after the first listedBacklogCount backlogs, and the later ones.
func (w *Writer) ReplaceSpeech(
	groups map[string][]floorproxy.Burst, alarms []client.Alarm, listedBacklogCount int,
) error {
	w.writeMutex.Lock()
	defer w.writeMutex.Unlock()
	unlisted := w.listBacklogs()[listedBacklogCount:]
	if len(unlisted)+listedBacklogCount+len(w.mergedFiles) == 0 && w.file != nil && w.file.appendFrames(groups) {
		return nil
	}
	for _, backlog := range unlisted {
		groups[backlog.group] = append([]floorproxy.Burst{backlog.burst}, groups[backlog.group]...)
	}
	var content []byte
	if len(groups) > 0 {
		content = EncodeSpeech(groups, alarms)
	}
	if err := w.writeContent(content); err != nil {
		return err
	} else if w.file != nil {
		w.file.listed = groups
	}
	w.backlogMutex.Lock()
	w.backlogs, w.savedBacklogCount = slices.Delete(w.backlogs, 0, listedBacklogCount), len(unlisted)
	w.backlogMutex.Unlock()
	for ; len(w.mergedFiles) > 0; w.mergedFiles = w.mergedFiles[1:] {
		if err := w.mergedFiles[0].path.Save(nil); err != nil {
			return err
		}
		w.mergedFiles[0].unlock()
	}
	return nil
}

// writeContent requires w.writeMutex.
func (w *Writer) writeContent(content []byte) error {
	switch {
	case w.file == nil && len(content) == 0, w.file != nil && len(content) > 0 && bytes.Equal(content, w.file.content):
		return nil
	case w.basePath == "":
		return errors.New("the file of queued speech is not loaded")
	case w.file == nil:
		if err := w.lockEmptySlot(); err != nil {
			return err
		}
	}
	w.file.listed = nil
	if err := w.file.path.Save(content); err != nil {
		return err
	}
	if w.file.content, w.file.replacedAt = content, time.Now(); len(content) == 0 {
		w.file.unlock()
		w.file = nil
	}
	return nil
}
