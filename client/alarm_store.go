package client

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"ringtalk/internal/base/identity"
)

// AlarmStore keeps a handset's unacknowledged alarms across restarts. Calls do not overlap.
type AlarmStore interface {
	// Load returns the latest argument of Save, or nil if there was none.
	Load() ([]byte, error)
	// Save replaces the state atomically and durably. It may block.
	Save(state []byte) error
}

// AlarmFile is an AlarmStore in the file with this path. It creates the file at the first alarm.
type AlarmFile string

// Load implements AlarmStore.
func (f AlarmFile) Load() ([]byte, error) {
	state, err := os.ReadFile(string(f))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return state, err
}

// Save implements AlarmStore.
func (f AlarmFile) Save(state []byte) error {
	if err := os.MkdirAll(filepath.Dir(string(f)), 0o700); err != nil {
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
	return AlarmFile(filepath.Join(os.TempDir(), fmt.Sprint("ringtalk-", os.Getuid()), name))
}

// alarmSaver writes the latest state to an AlarmStore without blocking the loop.
type alarmSaver struct {
	store       AlarmStore
	reportError func(error)
	// pending is the state that no call of flush has taken yet, or nil.
	pending    atomic.Pointer[[]byte]
	writeMutex sync.Mutex
}

func (s *alarmSaver) scheduleSave(state []byte) {
	if s.pending.Swap(&state) == nil {
		go s.flush()
	}
}

// flush returns once every state that was scheduled before the call has been written.
func (s *alarmSaver) flush() {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if state := s.pending.Swap(nil); state != nil {
		if err := s.store.Save(*state); err != nil {
			s.reportError(fmt.Errorf("save the alarms: %w", err))
		}
	}
}

// newAlarmSaver returns the saver of a handset with config, and the state of its previous run.
// post runs a function on the handset's goroutine.
func newAlarmSaver(config Config, post func(func()) error) (saver *alarmSaver, saved []byte) {
	saver = &alarmSaver{store: config.AlarmStore, reportError: func(err error) {
		config.Logger.Error("the alarm store failed", "error", err)
		// The post fails only after Close. The loop itself may be the caller, and must not wait for it.
		go func() { _ = post(func() { config.OnEvent(Event{Type: EventAlarmStoreFailed, Err: err}) }) }()
	}}
	if saver.store == nil {
		saver.store = getDefaultAlarmFile(config.Credentials)
	}
	saved, err := saver.store.Load()
	if err != nil {
		saver.reportError(fmt.Errorf("load the alarms: %w", err))
	}
	return saver, saved
}
