package transport

import (
	"time"

	"ringtalk/internal/base/clock"
)

// latenessMemory outlasts the interval between two refreshes, whose replies repeat the report.
const latenessMemory = 13 * time.Second

// latenessReport is the largest recent argument of ReportLateness.
type latenessReport struct {
	lateness  time.Duration
	expiresAt clock.Time
}

// ReportLateness records a server's statement that an overload delays answers by up to lateness. It counts for all
// peers, since servers share hosts and handsets, and those that are the most overloaded do not answer.
func (e *Endpoint) ReportLateness(lateness time.Duration) {
	if 2*lateness >= e.GetRetryDelay() {
		e.latenessReport = latenessReport{lateness, e.now().Add(latenessMemory)}
	}
}

// GetRetryDelay returns what a request for which no user waits must add to its timeout, so that it is not repeated
// while its answer is merely late. It is zero unless a server has reported an overload.
func (e *Endpoint) GetRetryDelay() time.Duration {
	if e.now() >= e.latenessReport.expiresAt {
		return 0
	}
	return 2 * min(e.latenessReport.lateness, maxQueuedRetryInterval)
}
