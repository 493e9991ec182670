package speechfile

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"ringtalk/client"
	"ringtalk/internal/gateway/floorproxy"
)

// slotCount is the number of processes of one handset that can save speech in one state directory at once.
const slotCount = 8

// ownedFile is a slot with speech. Its process has its lock for as long as it is not empty, so an unlocked slot with
// speech is that of a process that has ended.
type ownedFile struct {
	path    client.AlarmFile
	content []byte
	unlock  func()
	// listed is the speech in content if frames may be appended to that, and otherwise nil.
	listed     map[string][]floorproxy.Burst
	replacedAt time.Time
}

func getSlotPath(base client.AlarmFile, index int) client.AlarmFile {
	if index == 0 {
		return base
	}
	return client.AlarmFile(fmt.Sprintf("%s.%d", base, index+1))
}

var errSlotOwned = errors.New("another process owns the file")

func lockSlot(path client.AlarmFile) (*ownedFile, error) {
	unlock, err := client.LockStateFile(path)
	if err != nil {
		return nil, errSlotOwned
	}
	content, err := path.Load()
	if err != nil {
		unlock()
		return nil, err
	}
	return &ownedFile{path: path, content: content, unlock: unlock}, nil
}

func unlockFiles(files []*ownedFile) {
	for _, file := range files {
		file.unlock()
	}
}

// LoadSpeech takes over the files of base whose processes have ended, and passes their speech to restore unless there is
// none. After an error they stay as they are. Further calls read only if a file belonged to another process. An invalid
// file is logged and kept. It must not run concurrently with itself or ReplaceSpeech.
func (w *Writer) LoadSpeech(base client.AlarmFile, logger *slog.Logger, restore func(map[string][]SavedBurst) error) error {
	if base == w.basePath && !w.hasForeignFile.Load() {
		return nil
	}
	var adopted []*ownedFile
	speech, hasForeignFile := map[string][]SavedBurst{}, false
	for index := range slotCount {
		file, err := w.lockAbandonedSlot(getSlotPath(base, index))
		if errors.Is(err, errSlotOwned) {
			hasForeignFile = true
		} else if err != nil {
			unlockFiles(adopted)
			return fmt.Errorf("read queued speech: %w", err)
		}
		if file == nil {
			continue
		}
		saved, err := DecodeSpeech(file.content)
		if err != nil {
			if file.unlock(); base != w.basePath {
				logger.Error("the file of queued speech is invalid", "path", file.path, "error", err)
			}
			continue
		}
		adopted = append(adopted, file)
		for group, bursts := range saved {
			speech[group] = append(speech[group], bursts...)
		}
	}
	if len(speech) > 0 {
		if err := restore(speech); err != nil {
			unlockFiles(adopted)
			return err
		}
	}
	w.writeMutex.Lock()
	defer w.writeMutex.Unlock()
	if base != w.basePath { // The files of the previous base are emptied by the next ReplaceSpeech.
		w.file, w.mergedFiles = nil, slices.DeleteFunc(append(w.mergedFiles, w.file), func(file *ownedFile) bool { return file == nil })
	}
	if w.file == nil && len(adopted) > 0 {
		w.file, adopted = adopted[0], adopted[1:]
	}
	w.basePath, w.mergedFiles = base, append(w.mergedFiles, adopted...)
	w.hasForeignFile.Store(hasForeignFile)
	return nil
}

// lockAbandonedSlot returns nil for a slot that is empty or belongs to w.
func (w *Writer) lockAbandonedSlot(path client.AlarmFile) (*ownedFile, error) {
	w.writeMutex.Lock()
	defer w.writeMutex.Unlock()
	isPath := func(file *ownedFile) bool { return file != nil && file.path == path }
	if isPath(w.file) || slices.ContainsFunc(w.mergedFiles, isPath) {
		return nil, nil
	}
	if content, err := path.Load(); err != nil || len(content) == 0 {
		return nil, err
	}
	return lockSlot(path)
}

// lockEmptySlot sets w.file. It requires w.writeMutex.
func (w *Writer) lockEmptySlot() (err error) {
	for index := range slotCount {
		file, lockErr := lockSlot(getSlotPath(w.basePath, index))
		if lockErr == nil && len(file.content) == 0 {
			w.file = file
			return nil
		} else if lockErr == nil {
			file.unlock()
		}
		w.hasForeignFile.Store(true)
		err = errors.Join(err, lockErr)
	}
	return errors.Join(fmt.Errorf("none of the %d slots of %s is free", slotCount, w.basePath), err)
}

// Close leaves the files to another process, and disables writes.
func (w *Writer) Close() {
	w.writeMutex.Lock()
	defer w.writeMutex.Unlock()
	if unlockFiles(w.mergedFiles); w.file != nil {
		w.file.unlock()
	}
	w.basePath, w.file, w.mergedFiles = "", nil, nil
}
