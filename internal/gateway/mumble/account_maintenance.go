package mumble

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"ringtalk/client"
	"ringtalk/internal/gateway/idlerenewal"
	"ringtalk/internal/gateway/proxyset"
)

const (
	// maintenanceInterval bounds the queued speech that a power loss takes.
	maintenanceInterval = time.Second
	// logoutReportTime after a logout, the user may be at another gateway, so the handset reports no further absence.
	logoutReportTime = 3 * time.Second
	// shutdownTimeout is how long queued speech is still sent. The rest is saved for the next run.
	shutdownTimeout = 5 * time.Second
	// selectionFileVersion 2 has added savedSelection.Profile, TalkGroup and EndedAt.
	selectionFileVersion = 2
)

// savedSelection is the JSON content of a selection file.
type savedSelection struct {
	Version   int              `json:"version"`
	Selection client.Selection `json:"selection"`
	Profile   *client.Profile  `json:"profile,omitempty"`
	// TalkGroup is account.talkGroup. EndedAt is the end of the latest session, and zero while that lasts.
	TalkGroup string    `json:"talkGroup,omitempty"`
	EndedAt   time.Time `json:"endedAt,omitzero"`
}

// stateFiles belongs to account.run, which holds the account's mutex during no read or write.
type stateFiles struct {
	speech, selection   client.AlarmFile
	selectionContent    []byte
	isLoaded, hasFailed bool
}

// run maintains the account until its context ends, and then closes its handset.
func (a *account) run() {
	var renewal sync.WaitGroup
	defer renewal.Wait()
	renewal.Go(func() { idlerenewal.Run(a.ctx, a.credentialsFile, a.logger, a.stayConnected) })
	files := &stateFiles{}
	a.update(func() {
		files.speech = client.GetStateFile(a.credentials, "-mumble.speech")
		files.selection = client.GetStateFile(a.credentials, "-mumble.selection")
	})
	files.isLoaded = a.loadSelection(files) == nil // syncStateFiles repeats it, and logs its error.
	a.resumeSavedState()
	a.syncStateFiles(files)
	save := func() { a.syncStateFiles(files) }
	// The random phase spreads the work of all accounts over the interval.
	for delay := rand.N(maintenanceInterval); a.proxies.SaveRequests.ServeRequests(a.ctx, delay, save); delay = maintenanceInterval {
		a.update(a.maintainHandset)
		a.syncStateFiles(files)
	}
	a.finishSpeech()
	a.syncStateFiles(files)
	a.proxies.CloseSpeechFile()
}

func (a *account) stayConnected(ctx context.Context) error {
	_, release, err := a.retainHandset()
	if err == nil {
		<-ctx.Done()
		release()
	}
	return err
}

func (a *account) maintainHandset() {
	switch {
	case a.handset == nil:
	case a.session != nil:
		a.session.detectSilence()
		if a.session.announceMissedBursts(); !a.proxies.IsIdle() || len(a.selection.Scanned) > 0 {
			a.proxies.UpdateScannedGroups(a.session.scannedGroups)
		}
	case a.retainCount == 0 && a.proxies.IsIdle() && !proxyset.HasUnfinishedWork(a.handset):
		a.closeHandset()
	default:
		if time.Since(a.history.endedAt) >= logoutReportTime {
			a.handset.SetHasOtherInstances(true)
		}
		a.proxies.UpdateScannedGroups(nil)
	}
}

func (a *account) finishSpeech() {
	var cause error
	if errors.Is(context.Cause(a.ctx), errAccountRemoved) {
		cause = errAccountRemoved
	}
	a.update(func() { a.endSession(a.session, cause) })
	for deadline, isBusy := time.Now().Add(shutdownTimeout), true; isBusy; time.Sleep(client.FrameDuration) {
		a.update(func() {
			isBusy = a.handset != nil && a.proxies.PrepareEnd() && time.Now().Before(deadline)
			if !isBusy && a.handset != nil {
				a.closeHandset()
			}
		})
	}
}

// syncStateFiles overwrites no file before it has read both. It logs the first of consecutive errors.
func (a *account) syncStateFiles(files *stateFiles) {
	var err error
	if !files.isLoaded {
		err = a.loadSelection(files)
		files.isLoaded = err == nil
	}
	if err == nil && a.ctx.Err() == nil {
		err = a.proxies.LoadSpeech(files.speech, a.restoreSpeech)
	}
	if err == nil {
		err = a.saveStateFiles(files)
	}
	if err != nil && !files.hasFailed {
		a.logger.Error("cannot use the account's state files", "error", err)
	}
	files.hasFailed = err != nil
}

func (a *account) restoreSpeech(speech proxyset.SavedSpeech) (err error) {
	a.update(func() {
		if err = a.connectHandset(); err == nil {
			err = a.proxies.RestoreSpeech(speech)
		}
	})
	return err
}

// loadSelection ignores an invalid selection, which only costs the user the channel.
func (a *account) loadSelection(files *stateFiles) (err error) {
	if files.selectionContent, err = files.selection.Load(); err != nil {
		return fmt.Errorf("read the selection: %w", err)
	}
	a.update(func() {
		var saved savedSelection
		isValid := json.Unmarshal(files.selectionContent, &saved) == nil && saved.Version >= 1 && saved.Version <= selectionFileVersion
		if isValid && a.selection.Selected == "" {
			a.selection, a.profile = saved.Selection, cmp.Or(a.profile, saved.Profile)
			a.talkGroup, a.endedAt = saved.TalkGroup, cmp.Or(saved.EndedAt, time.Now())
		}
	})
	return nil
}

func (a *account) saveStateFiles(files *stateFiles) error {
	var speech proxyset.Snapshot
	saved := savedSelection{Version: selectionFileVersion}
	a.update(func() {
		speech, saved.Selection, saved.Profile = a.proxies.TakeSnapshot(), a.selection, a.profile
		saved.TalkGroup, saved.EndedAt = a.talkGroup, a.endedAt
	})
	if err := a.proxies.SaveSnapshot(speech); err != nil {
		return err
	}
	content, _ := json.Marshal(saved) // No field can fail.
	if saved.Selection.Selected == "" || bytes.Equal(content, files.selectionContent) {
		return nil
	}
	if err := files.selection.Save(content); err != nil {
		return fmt.Errorf("save the selection: %w", err)
	}
	files.selectionContent = content
	return nil
}
