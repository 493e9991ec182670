package client

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"ringtalk/internal/base/clock"
)

const saveRetryInterval = time.Second

// stateSaver writes the latest state to a store without blocking the loop, and repeats a write that failed.
type stateSaver struct {
	store AlarmStore
	// content names the state in errors.
	content string
	// loaded is the state of the previous run, until start returns it.
	loaded  []byte
	loadErr error

	reportError func(error)
	// When lifetime ends, a failed write is repeated for the last time.
	lifetime context.Context
	stop     context.CancelFunc
	// writers counts the saver's goroutines, and loopWriters those of all savers of its loop.
	writers     sync.WaitGroup
	loopWriters *sync.WaitGroup

	// pending is the state that no call of flush has taken yet, or nil.
	pending    atomic.Pointer[[]byte]
	writeMutex sync.Mutex
	// unsaved is the latest state that flush has taken, unless it is written. It requires writeMutex.
	unsaved *[]byte
}

// stateSavers has the savers of one handset.
type stateSavers struct {
	alarmSaver, burstSaver *stateSaver
}

// closeSavers returns after the last attempt to write. The handset must have left its loop.
func (s stateSavers) closeSavers() {
	s.alarmSaver.close()
	s.burstSaver.close()
}

// loadStates reads the stores of config, which may block. config.Credentials must not be nil.
func (l *Loop) loadStates(config Config) stateSavers {
	if earlier, isFound := l.abortedSavers.Load(config.Credentials.ID); isFound {
		earlier.(stateSavers).closeSavers()
	}
	if config.AlarmStore == nil {
		config.AlarmStore = getDefaultAlarmFile(config.Credentials)
	}
	return stateSavers{
		loadState(config.AlarmStore, "alarms"), loadState(selectBurstStore(config, config.AlarmStore), "bursts"),
	}
}

// loadState returns the saver of store. If that is nil, the saver must not be given a state.
func loadState(store AlarmStore, content string) *stateSaver {
	s := &stateSaver{store: store, content: content}
	if store != nil {
		s.loaded, s.loadErr = store.Load()
	}
	return s
}

// start returns the state of the previous run. The saver reports errors as events of type failure. post runs
// a function on the handset's goroutine.
func (s *stateSaver) start(loop *Loop, failure EventType, config Config, post func(func()) error) (loaded []byte) {
	s.lifetime, s.stop = context.WithCancel(loop.lifetime)
	s.loopWriters = &loop.stateWriters
	s.reportError = func(err error) {
		config.Logger.Error("a store of the handset failed", "error", err)
		// The post fails only after Close. The loop itself may be the caller, and must not wait for it.
		go func() { _ = post(func() { config.OnEvent(Event{Type: failure, Err: err}) }) }()
	}
	if s.loadErr != nil {
		s.reportError(fmt.Errorf("load the %s: %w", s.content, s.loadErr))
	}
	loaded, s.loaded = s.loaded, nil
	return loaded
}

func (s *stateSaver) scheduleSave(state []byte) {
	if s.pending.Swap(&state) != nil {
		return
	}
	s.writers.Add(1)
	s.loopWriters.Go(func() {
		defer s.writers.Done()
		// A later state has a goroutine of its own.
		for failed := s.flush(); failed != nil; {
			isRunning := clock.Sleep(s.lifetime, saveRetryInterval)
			if s.flush() != failed || !isRunning {
				return
			}
		}
	})
}

// flush writes the latest state that was scheduled before the call, and returns it if that fails. It reports
// only the first failure of each state.
func (s *stateSaver) flush() (failed *[]byte) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	scheduled := s.pending.Swap(nil)
	if scheduled != nil {
		s.unsaved = scheduled
	}
	if s.unsaved == nil {
		return nil
	}
	if err := s.store.Save(*s.unsaved); err == nil {
		s.unsaved = nil
	} else if scheduled != nil {
		s.reportError(fmt.Errorf("save the %s: %w", s.content, err))
	}
	return s.unsaved
}

func (s *stateSaver) close() {
	s.stop()
	s.writers.Wait()
}
