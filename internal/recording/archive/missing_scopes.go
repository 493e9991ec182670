package archive

import "bytes"

// AddMissingScopes adds the keys of buildMessageScope and buildEmptyScope, which protocol version 4 did not write, for
// some bursts. It reports whether all bursts have them. It runs on the Volume's writer.
func (a *Archive) AddMissingScopes() (isFinished bool, err error) {
	cursor, err := a.readScopeCursor()
	if cursor == nil {
		return err == nil, err
	}
	var changes []Change
	next, visitedCount := []byte{burstPrefix + 1}, 0
	err = a.volume.Scan(cursor, next, Ascending, func(key, value []byte) bool {
		if visitedCount++; visitedCount > migrationPageSize {
			next = bytes.Clone(key)
			return false
		}
		// A damaged record must not stop the others.
		if record, _ := decodeRecord(value); isAwaitingAudio(record) || record.GetInfo().IsVoiceMessage() {
			changes = appendSearchChanges(changes, record, []byte{})
		}
		return true
	})
	if err == nil {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		err = a.volume.Commit(append(changes, Change{[]byte{scopesPrefix}, next}))
	}
	return err == nil && next[0] != burstPrefix, err
}

// readScopeCursor returns the first burst key that AddMissingScopes has not visited, or nil if it has finished.
func (a *Archive) readScopeCursor() ([]byte, error) {
	cursor, err := a.volume.Get([]byte{scopesPrefix})
	switch {
	case err != nil:
		return nil, err
	case len(cursor) == 0:
		return []byte{burstPrefix}, nil
	case cursor[0] != burstPrefix:
		return nil, nil
	}
	return cursor, nil
}
