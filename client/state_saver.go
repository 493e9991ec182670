package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"ringtalk/internal/base/clock"
)

const (
	saveRetryInterval = time.Second
	// gatewayReadTimeout is how long Connect waits for the state files with Config.DefersAlarmWrites.
	gatewayReadTimeout = 400 * time.Millisecond
)

// stateSaver writes the latest state to a store without blocking the loop, and repeats a write that failed.
type stateSaver struct {
	// slots is empty without a store.
	slots stateSlots
	// content names the state in errors.
	content string
	// restoredSlots belongs to the loop's goroutine.
	restoredSlots slotSet

	// beforeSave may be nil.
	beforeSave  func() error
	reportError func(error)
	// When lifetime ends, a failed write is repeated for the last time.
	lifetime context.Context
	stop     context.CancelFunc
	// writers counts the saver's goroutines, writerCount those that use its store, and loopWriters those of all savers of its loop.
	writers     sync.WaitGroup
	writerCount atomic.Int32
	loopWriters *sync.WaitGroup

	// pending is the state that no call of flush has taken yet, or nil.
	pending    atomic.Pointer[handsetState]
	writeMutex sync.Mutex
	// unsaved is the latest state that flush has taken, unless it is written. It requires writeMutex.
	unsaved *handsetState
}

// stateSavers has the savers of one handset.
type stateSavers struct {
	alarmSaver, burstSaver, receiptSaver *stateSaver
}

// closeSavers returns after the last attempt to write. The handset must have left its loop.
func (s stateSavers) closeSavers() {
	s.alarmSaver.close()
	s.burstSaver.close()
	s.receiptSaver.close()
}

// loadStates reads the stores of config, which may block. config.Credentials must not be nil.
func (l *Loop) loadStates(config Config) stateSavers {
	if earlier, isFound := l.abortedSavers.Load(config.Credentials.ID); isFound {
		earlier.(stateSavers).closeSavers()
	}
	if config.AlarmStore == nil {
		config.AlarmStore = getDefaultAlarmFile(config.Credentials)
	}
	ctx, cancel := config.createReadContext()
	defer cancel()
	return stateSavers{
		loadState(ctx, config.AlarmStore, "alarms"),
		&stateSaver{slots: loadSlots(ctx, selectStore(config.BurstStore, config.AlarmStore, ".bursts"), true), content: "bursts"},
		&stateSaver{slots: loadSlots(ctx, selectStore(config.ReceiptStore, config.AlarmStore, ".receipts"), true), content: "receipts"},
	}
}

// createReadContext returns a context that ends when Connect stops waiting for a file.
func (c *Config) createReadContext() (context.Context, context.CancelFunc) {
	if c.DefersAlarmWrites {
		return context.WithTimeout(context.Background(), gatewayReadTimeout)
	}
	return context.WithCancel(context.Background())
}

// loadState returns the saver of store. If that is nil, the saver must not be given a state.
func loadState(ctx context.Context, store AlarmStore, content string) *stateSaver {
	return &stateSaver{slots: loadSlots(ctx, store, false), content: content}
}

// start makes the saver report errors as events of type failure, unless that is empty. post runs a function on the
// handset's goroutine.
func (s *stateSaver) start(loop *Loop, failure EventType, config Config, post func(func()) error) {
	s.lifetime, s.stop = context.WithCancel(loop.lifetime)
	s.loopWriters = &loop.stateWriters
	s.reportError = func(err error) {
		config.Logger.Error("a store of the handset failed", "error", err)
		if failure != "" {
			// The post fails only after Close. The loop itself may be the caller, and must not wait for it.
			go func() { _ = post(func() { config.OnEvent(Event{Type: failure, Err: err}) }) }()
		}
	}
}

// restoreStates passes the states of earlier runs to restore, which saves the combined state if isChange is set.
// It repeats a failed read until the handset stops. Call it on the loop's goroutine.
func (s *stateSaver) restoreStates(restore func(state []byte, isChange bool), post func(func()) error) {
	var loadErr error
	for index, slot := range s.slots {
		if slot.loadErr == nil {
			s.restoredSlots[index] = true
			restore(slot.loaded, index != mainSlot && slot.loaded != nil)
			slot.loaded = nil
			continue
		}
		adopt := func() {
			if loaded, isLoaded := s.repeatLoad(slot); isLoaded {
				_ = post(func() { // It fails only after Close.
					if s.lifetime.Err() == nil {
						s.restoredSlots[index] = true
						restore(loaded, true)
					}
				})
			}
		}
		if errors.Is(slot.loadErr, errOwnedState) { // That is no failure, and no work for which a gateway must wait.
			s.startGoroutine(adopt)
		} else {
			loadErr = cmp.Or(loadErr, slot.loadErr)
			s.startWriter(adopt)
		}
	}
	if loadErr != nil {
		s.reportError(fmt.Errorf("load the %s: %w", s.content, loadErr))
	}
}

func (s *stateSaver) repeatLoad(slot *stateSlot) (loaded []byte, isLoaded bool) {
	for clock.Sleep(s.lifetime, saveRetryInterval) {
		s.writeMutex.Lock()
		loaded, err := slot.load()
		s.writeMutex.Unlock()
		if err == nil {
			return loaded, true
		}
	}
	return nil, false
}

func (s *stateSaver) startWriter(run func()) {
	s.writerCount.Add(1)
	s.startGoroutine(func() {
		defer s.writerCount.Add(-1)
		run()
	})
}

func (s *stateSaver) startGoroutine(run func()) {
	s.writers.Add(1)
	s.loopWriters.Go(func() {
		defer s.writers.Done()
		run()
	})
}

func (s *stateSaver) scheduleSave(encoded []byte) {
	if s.pending.Swap(&handsetState{encoded, s.restoredSlots}) != nil {
		return
	}
	s.startWriter(func() {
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
func (s *stateSaver) flush() (failed *handsetState) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	scheduled := s.pending.Swap(nil)
	if scheduled != nil {
		s.unsaved = scheduled
	}
	if s.unsaved == nil {
		return nil
	}
	if err := s.saveState(s.unsaved); err == nil {
		s.unsaved = nil
	} else if scheduled != nil {
		s.reportError(fmt.Errorf("save the %s: %w", s.content, err))
	}
	return s.unsaved
}

func (s *stateSaver) saveState(state *handsetState) error {
	if s.beforeSave != nil {
		if err := s.beforeSave(); err != nil {
			return err
		}
	}
	return s.slots.saveState(state)
}

func (s *stateSaver) close() {
	s.stop()
	s.writers.Wait()
	s.slots.close()
}

// IsUsingStores reports whether a read or a write of a store of Config is in progress, or is being repeated.
func (h *Handset) IsUsingStores() bool {
	return h.inline.alarmSaver.writerCount.Load() > 0 || h.inline.burstSaver.writerCount.Load() > 0 ||
		h.inline.receiptSaver.writerCount.Load() > 0
}
