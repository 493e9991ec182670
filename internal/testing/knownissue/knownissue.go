// Package knownissue marks the assertions that an open bug breaks. They run and assert the correct result,
// and their test fails as soon as they pass.
package knownissue

import (
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"
)

// T receives the assertions that are expected to fail.
type T = testing.TB

// ExpectFailure runs check, and fails t unless check reports a failure. bugID names the bug in
// docs/known-issues.md. Setup belongs outside check, so that a failure of the setup still fails t.
func ExpectFailure(t testing.TB, bugID string, check func(t T)) {
	t.Helper()
	recorder := &failureRecorder{TB: t}
	// FailNow ends its goroutine, so check needs one of its own.
	var group sync.WaitGroup
	group.Go(func() { check(recorder) })
	group.Wait()
	if !recorder.Failed() {
		t.Errorf("known issue %s no longer fails: remove ExpectFailure and the issue's row in docs/known-issues.md", bugID)
		return
	}
	t.Logf("known issue %s fails as expected: %s", bugID, strings.Join(recorder.getMessages(), "\n"))
}

// failureRecorder stores failures instead of passing them to the test.
type failureRecorder struct {
	testing.TB
	mutex    sync.Mutex
	messages []string
}

func (r *failureRecorder) getMessages() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.messages
}

func (r *failureRecorder) Error(arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.messages = append(r.messages, fmt.Sprint(arguments...))
}

func (r *failureRecorder) Fatal(arguments ...any) {
	r.Error(arguments...)
	runtime.Goexit()
}

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.Error(fmt.Sprintf(format, arguments...))
}

func (r *failureRecorder) Fatalf(format string, arguments ...any) {
	r.Fatal(fmt.Sprintf(format, arguments...))
}

func (r *failureRecorder) Fail()        { r.Error("Fail") }
func (r *failureRecorder) FailNow()     { r.Fatal("FailNow") }
func (r *failureRecorder) Failed() bool { return len(r.getMessages()) > 0 }
