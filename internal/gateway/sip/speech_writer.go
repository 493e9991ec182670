package sip

import (
	"bytes"
	"encoding/json"
	"slices"
	"sync"

	"ringtalk/client"
	"ringtalk/internal/gateway/floorproxy"
)

// speechFile keeps an account's speech that waits for a hold. Speech moves between it and the handset's burst file,
// and the file that gains it is written first.
type speechFile struct {
	// hasFailed belongs to syncSpeechFile, which may also read loadedPath without writeMutex.
	hasFailed bool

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

func (f *speechFile) setLoaded(path client.AlarmFile, content []byte) {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	f.loadedPath, f.content = path, content
}

func (f *speechFile) addBacklog(group string, burst floorproxy.Burst) {
	f.backlogMutex.Lock()
	defer f.backlogMutex.Unlock()
	f.backlogs = append(f.backlogs, returnedBacklog{group, burst})
}

func (f *speechFile) listBacklogs() []returnedBacklog {
	f.backlogMutex.Lock()
	defer f.backlogMutex.Unlock()
	return slices.Clone(f.backlogs)
}

// saveBacklogs adds the unsaved backlogs to the file, before each write of the burst file. It cannot list the queued
// speech, because the handset is closed, and so waits for this function, under the account's mutex.
func (f *speechFile) saveBacklogs() error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	unsaved := f.listBacklogs()[f.savedBacklogCount:]
	if len(unsaved) == 0 || f.loadedPath == "" { // An unreadable speech file must not disable the burst file too.
		return nil
	}
	bursts, _ := decodeSpeech(f.content) // content is valid or empty.
	if bursts == nil {
		bursts = map[string][]savedBurst{}
	}
	for _, backlog := range unsaved {
		bursts[backlog.group] = slices.Insert(bursts[backlog.group], 0, savedBurst{Burst: backlog.burst})
	}
	content, _ := json.Marshal(savedSpeech{Version: speechFileVersion, Bursts: bursts}) // No field can fail.
	err := f.writeContent(content)
	if err == nil {
		f.savedBacklogCount += len(unsaved)
	}
	return err
}

// replaceSpeech saves groups, whose listing started after the first listedBacklogCount backlogs, and the later ones.
func (f *speechFile) replaceSpeech(
	groups map[string][]floorproxy.Burst, alarms []client.Alarm, listedBacklogCount int,
) error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	unlisted := f.listBacklogs()[listedBacklogCount:]
	for _, backlog := range unlisted {
		groups[backlog.group] = append([]floorproxy.Burst{backlog.burst}, groups[backlog.group]...)
	}
	var content []byte
	if len(groups) > 0 {
		content = encodeSpeech(groups, alarms)
	}
	if err := f.writeContent(content); err != nil {
		return err
	}
	f.backlogMutex.Lock()
	defer f.backlogMutex.Unlock()
	f.backlogs, f.savedBacklogCount = slices.Delete(f.backlogs, 0, listedBacklogCount), len(unlisted)
	return nil
}

// writeContent requires f.writeMutex.
func (f *speechFile) writeContent(content []byte) error {
	if bytes.Equal(content, f.content) {
		return nil
	}
	err := f.loadedPath.Save(content)
	if err == nil {
		f.content = content
	}
	return err
}
