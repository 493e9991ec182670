package client

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"ringtalk/internal/base/identity"
)

// AlarmStore keeps a handset's open and recently acknowledged alarms across restarts. Calls do not overlap.
type AlarmStore interface {
	// Load returns the latest argument of Save, or nil if there was none. After an error it is repeated
	// every second, and Save is not called while the store may have a state.
	Load() ([]byte, error)
	// Save replaces the state atomically and durably. It may block.
	Save(state []byte) error
}

// AlarmFile is an AlarmStore in the file with this path. It creates the file at the first alarm.
type AlarmFile string

// Load implements AlarmStore.
func (f AlarmFile) Load() ([]byte, error) {
	if err := checkStateDirectory(filepath.Dir(string(f))); err != nil {
		return nil, err
	}
	state, err := os.ReadFile(string(f))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return state, err
}

// Save implements AlarmStore.
func (f AlarmFile) Save(state []byte) error {
	if err := createStateDirectory(filepath.Dir(string(f))); err != nil {
		return err
	}
	return identity.WriteSecretFile(string(f), state)
}

// MemoryAlarmStore is an AlarmStore that lasts as long as the process, for tests and load generators.
// The zero value is empty.
type MemoryAlarmStore struct {
	state atomic.Pointer[[]byte]
}

// Load implements AlarmStore.
func (s *MemoryAlarmStore) Load() ([]byte, error) {
	if state := s.state.Load(); state != nil {
		return *state, nil
	}
	return nil, nil
}

// Save implements AlarmStore.
func (s *MemoryAlarmStore) Save(state []byte) error {
	s.state.Store(&state)
	return nil
}

// getDefaultAlarmFile returns the file that Config.AlarmStore documents.
func getDefaultAlarmFile(credentials *Credentials) AlarmFile {
	name := fmt.Sprintf("%s-%s.alarms", credentials.OverlayID, credentials.ID)
	if directories := filepath.SplitList(os.Getenv("STATE_DIRECTORY")); len(directories) > 0 {
		return AlarmFile(filepath.Join(directories[0], name))
	}
	if directory, err := os.UserConfigDir(); err == nil {
		return AlarmFile(filepath.Join(directory, "ringtalk", name))
	}
	return AlarmFile(filepath.Join(getTemporaryStateDirectory(), name))
}
