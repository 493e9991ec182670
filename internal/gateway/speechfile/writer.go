package speechfile

import (
	"bytes"
	"encoding/json"
	"slices"
	"sync"

	"ringtalk/client"
	"ringtalk/internal/gateway/floorproxy"
)

// Writer keeps a handset's speech that waits for a hold. Speech moves between it and the handset's burst file,
// and the file that gains it is written first.
type Writer struct {
	writeMutex sync.Mutex
	// loadedPath is empty until a read has succeeded. The file is not overwritten before that.
	loadedPath client.AlarmFile
	content    []byte
	// savedBacklogCount is the number of backlogs that content includes.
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

// SetLoaded enables writes to path, whose content is valid or empty.
func (w *Writer) SetLoaded(path client.AlarmFile, content []byte) {
	w.writeMutex.Lock()
	defer w.writeMutex.Unlock()
	w.loadedPath, w.content = path, content
}

// AddBacklog takes the argument of Proxy.OnBacklogReturned. It does not block.
func (w *Writer) AddBacklog(group string, burst floorproxy.Burst) {
	w.backlogMutex.Lock()
	defer w.backlogMutex.Unlock()
	w.backlogs = append(w.backlogs, returnedBacklog{group, burst})
}

// GetPath returns the path of SetLoaded. Only the goroutine that calls SetLoaded may use it.
func (w *Writer) GetPath() client.AlarmFile { return w.loadedPath }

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
	if len(unsaved) == 0 || w.loadedPath == "" { // An unreadable speech file must not disable the burst file too.
		return nil
	}
	bursts, _ := DecodeSpeech(w.content) // content is valid or empty.
	if bursts == nil {
		bursts = map[string][]SavedBurst{}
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
	for _, backlog := range unlisted {
		groups[backlog.group] = append([]floorproxy.Burst{backlog.burst}, groups[backlog.group]...)
	}
	var content []byte
	if len(groups) > 0 {
		content = EncodeSpeech(groups, alarms)
	}
	if err := w.writeContent(content); err != nil {
		return err
	}
	w.backlogMutex.Lock()
	defer w.backlogMutex.Unlock()
	w.backlogs, w.savedBacklogCount = slices.Delete(w.backlogs, 0, listedBacklogCount), len(unlisted)
	return nil
}

// writeContent requires w.writeMutex.
func (w *Writer) writeContent(content []byte) error {
	if bytes.Equal(content, w.content) {
		return nil
	}
	err := w.loadedPath.Save(content)
	if err == nil {
		w.content = content
	}
	return err
}
