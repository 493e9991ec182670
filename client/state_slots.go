package client

import (
	"errors"
	"io/fs"
	"os"
)

// The indexes of stateSlots. Only an AlarmFile has a spare, which takes the writes while the file cannot be read.
const (
	mainSlot = iota
	spareSlot
	maxSlotCount

	spareSuffix = ".new"
)

var errUnreadState = errors.New("the store has a state of an earlier run that is not read yet")

type slotSet [maxSlotCount]bool

// handsetState is one argument of Save.
type handsetState struct {
	encoded []byte
	// restoredSlots has the slots whose content encoded includes, and may therefore replace.
	restoredSlots slotSet
}

type stateSlot struct {
	store AlarmStore
	// loaded and loadErr are the result of the first read.
	loaded  []byte
	loadErr error
	isEmpty bool
}

// stateSlots writes a state without replacing one that the handset has not read. Its calls must not overlap.
type stateSlots []*stateSlot

func loadSlots(store AlarmStore) (slots stateSlots) {
	if store != nil {
		slots = append(slots, &stateSlot{store: store})
	}
	if file, isFile := store.(AlarmFile); isFile {
		slots = append(slots, &stateSlot{store: file + spareSuffix})
	}
	for _, slot := range slots {
		slot.loaded, slot.loadErr = slot.load()
	}
	return slots
}

func (s *stateSlot) load() ([]byte, error) {
	state, err := s.store.Load()
	s.isEmpty = err == nil && state == nil
	return state, err
}

func (s *stateSlot) save(state []byte) error {
	s.isEmpty = false
	return s.store.Save(state)
}

func (s stateSlots) saveState(state *handsetState) error {
	main := s[mainSlot]
	if !state.restoredSlots[mainSlot] {
		if state.restoredSlots[spareSlot] {
			return s[spareSlot].save(state.encoded)
		}
		if _, err := main.load(); !main.isEmpty {
			return errors.Join(errUnreadState, err)
		}
	}
	if err := main.save(state.encoded); err != nil || !state.restoredSlots[spareSlot] || s[spareSlot].isEmpty {
		return err
	}
	if err := os.Remove(string(s[spareSlot].store.(AlarmFile))); !errors.Is(err, fs.ErrNotExist) && err != nil {
		return err
	}
	s[spareSlot].isEmpty = true
	return nil
}
