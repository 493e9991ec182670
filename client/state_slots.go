package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io/fs"
	"os"
	"slices"

	"ringtalk/internal/base/clock"
)

const mainSlot = 0

// slotSuffixes names the slots of an AlarmFile. A spare takes the writes while the earlier files cannot be read, or
// belong to other instances of the handset.
var slotSuffixes = [...]AlarmFile{"", ".new", ".new2", ".new3", ".new4", ".new5", ".new6", ".new7"}

var errUnreadState = errors.New("the store has a state of an earlier run that is not read yet")

type slotSet [len(slotSuffixes)]bool

// handsetState is one argument of Save.
type handsetState struct {
	encoded []byte
	// restoredSlots has the slots whose content encoded includes, and may therefore replace.
	restoredSlots slotSet
}

type stateSlot struct {
	store AlarmStore
	// owner is nil if running instances share the slot.
	owner *fileOwner
	// loaded and loadErr are the result of the first read.
	loaded  []byte
	loadErr error
	// digest and isEmpty describe the content that was last loaded or saved.
	digest  [sha256.Size]byte
	isEmpty bool
	// failedDigests has those of the saves that have failed since. A save can fail after it has replaced the file.
	failedDigests [][sha256.Size]byte
}

// stateSlots writes a state without replacing one that the handset has not read. Its calls must not overlap.
type stateSlots []*stateSlot

// loadSlots waits for an AlarmFile only until ctx ends. The calls of other stores must not overlap.
// With isExclusive, each file has one owner until close.
func loadSlots(ctx context.Context, store AlarmStore, isExclusive bool) (slots stateSlots) {
	if file, isFile := store.(AlarmFile); isFile {
		for _, suffix := range slotSuffixes {
			slot := &stateSlot{store: file + suffix}
			if isExclusive {
				slot.owner = &fileOwner{file: file + suffix}
			}
			slot.loaded, slot.loadErr = slot.observeContent(clock.RunUntilDone(ctx, slot.read))
			slots = append(slots, slot)
		}
	} else if store != nil {
		slot := &stateSlot{store: store}
		slot.loaded, slot.loadErr = slot.load()
		slots = append(slots, slot)
	}
	return slots
}

func (s *stateSlot) load() ([]byte, error) { return s.observeContent(s.read()) }

func (s *stateSlot) read() ([]byte, error) {
	if s.owner != nil {
		return s.owner.load()
	}
	return s.store.Load()
}

func (s *stateSlot) observeContent(state []byte, err error) ([]byte, error) {
	if err == nil {
		s.digest, s.isEmpty, s.failedDigests = sha256.Sum256(state), state == nil, nil
	}
	return state, err
}

func (s *stateSlot) save(state []byte) error {
	_, err := s.observeContent(state, s.store.Save(state))
	if err != nil {
		s.isEmpty, s.failedDigests = false, slices.Compact(append(s.failedDigests, sha256.Sum256(state)))
	}
	return err
}

// checkReplaceable returns nil if the slot is empty, or has the content that this instance has restored or written.
// Another instance of the handset may have replaced a file.
func (s *stateSlot) checkReplaceable(isRestored bool) error {
	if _, isFile := s.store.(AlarmFile); isRestored && !isFile {
		return nil
	}
	state, err := s.store.Load()
	if len(s.failedDigests) > 0 && slices.Contains(s.failedDigests, sha256.Sum256(state)) {
		state, err = s.observeContent(state, err)
	}
	if err == nil && state == nil || isRestored && (err != nil || sha256.Sum256(state) == s.digest) {
		return nil //nolint:nilerr // A failed comparison must not prevent the write of a restored file.
	}
	return errors.Join(errUnreadState, err)
}

// lockIfReplaceable keeps the result of checkReplaceable valid until unlock. The first check avoids locking another
// instance out of its own slot.
func (s *stateSlot) lockIfReplaceable(isRestored bool) (unlock func(), err error) {
	if err := s.checkReplaceable(isRestored); err != nil {
		return nil, err
	}
	file, isFile := s.store.(AlarmFile)
	if !isFile {
		return func() {}, nil
	}
	if s.owner != nil {
		unlock, err = func() {}, s.owner.acquire()
	} else {
		unlock, err = file.tryLock()
	}
	if err != nil {
		return nil, err
	}
	if err := s.checkReplaceable(isRestored); err != nil {
		unlock()
		return nil, err
	}
	return unlock, nil
}

// saveState writes to the first replaceable slot.
func (s stateSlots) saveState(state *handsetState) (firstErr error) {
	for index, slot := range s {
		unlock, err := slot.lockIfReplaceable(state.restoredSlots[index])
		if err != nil {
			firstErr = cmp.Or(firstErr, err)
			continue
		}
		err = slot.save(state.encoded)
		if unlock(); err != nil {
			return err
		}
		return s.removeSpares(index+1, state)
	}
	return firstErr
}

// removeSpares removes the files from firstIndex on whose content state includes.
func (s stateSlots) removeSpares(firstIndex int, state *handsetState) error {
	for index := firstIndex; index < len(s); index++ {
		spare := s[index]
		if spare.isEmpty || !state.restoredSlots[index] {
			continue
		}
		unlock, err := spare.lockIfReplaceable(true)
		if err != nil {
			continue
		}
		err = os.Remove(string(spare.store.(AlarmFile)))
		if unlock(); !errors.Is(err, fs.ErrNotExist) && err != nil {
			return err
		}
		if spare.isEmpty = true; spare.owner != nil {
			spare.owner.release(false)
		}
	}
	return nil
}

// close lets other instances adopt the files.
func (s stateSlots) close() {
	for _, slot := range s {
		if slot.owner != nil {
			slot.owner.release(true)
		}
	}
}
