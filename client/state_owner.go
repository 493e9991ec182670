package client

import (
	"errors"
	"sync"
)

var errOwnedState = errors.New("the file belongs to a running instance of the handset")

// fileOwner keeps the lock of a file from its first use until release. The file of a running instance has speech that
// is still being captured or sent, which no other instance may take for that of an earlier run.
type fileOwner struct {
	file AlarmFile
	// mutex is never held during I/O on the file, because Connect can abandon a stalled read.
	mutex    sync.Mutex
	unlock   func()
	isClosed bool
}

// acquire returns errOwnedState if another instance has the lock.
func (o *fileOwner) acquire() error {
	o.mutex.Lock()
	isOwned := o.unlock != nil
	o.mutex.Unlock()
	if isOwned {
		return nil
	}
	unlock, err := o.file.tryLock()
	if err != nil {
		return errOwnedState
	}
	o.mutex.Lock()
	if !o.isClosed {
		o.unlock, unlock = unlock, nil
	}
	o.mutex.Unlock()
	if unlock != nil {
		unlock()
	}
	return nil
}

// load acquires the file unless it is absent, and returns its content.
func (o *fileOwner) load() ([]byte, error) {
	if state, err := o.file.Load(); state == nil {
		return nil, err
	}
	if err := o.acquire(); err != nil {
		return nil, err
	}
	return o.file.Load() // Its previous owner may have written it since.
}

// release unlocks the file. With isFinal, an acquire that is still in progress keeps no lock.
func (o *fileOwner) release(isFinal bool) {
	o.mutex.Lock()
	unlock := o.unlock
	o.unlock, o.isClosed = nil, isFinal
	o.mutex.Unlock()
	if unlock != nil {
		unlock()
	}
}
