package receipt

import (
	"errors"
	"time"
)

const (
	// A query about more than sliceSize handsets is large. It leaves the event loop to live audio for slicePause after
	// each sliceSize of them.
	sliceSize  = 1000
	slicePause = time.Millisecond
	// A large query takes up to about 1 KiB per member, so only maxLargeQueryCount run at a time.
	maxLargeQueryCount   = 2
	maxWaitingQueryCount = 64
)

var errTooManyQueries = errors.New("too many queries about large groups are in progress; retry later")

// largeQueries has the large queries of FetchDeliveries.
type largeQueries struct {
	runningCount int
	waiting      []func()
}

// admit calls run now or later, which must call release once. It returns false if too many queries wait.
func (q *largeQueries) admit(handsetCount int, run func(release func())) bool {
	switch {
	case handsetCount <= sliceSize:
		run(func() {})
	case len(q.waiting) == maxWaitingQueryCount:
		return false
	default:
		q.waiting = append(q.waiting, func() {
			run(func() {
				q.runningCount--
				q.startNext()
			})
		})
		q.startNext()
	}
	return true
}

func (q *largeQueries) startNext() {
	if q.runningCount < maxLargeQueryCount && len(q.waiting) > 0 {
		start := q.waiting[0]
		q.runningCount, q.waiting = q.runningCount+1, q.waiting[1:]
		start()
	}
}

// visitInSlices calls visit for each of handsets, and then done.
func (s *Service) visitInSlices(handsets []string, visit func(handset string), done func()) {
	for _, handset := range handsets[:min(len(handsets), sliceSize)] {
		visit(handset)
	}
	if len(handsets) <= sliceSize {
		done()
		return
	}
	s.env.Scheduler.AfterFunc(slicePause, func() { s.visitInSlices(handsets[sliceSize:], visit, done) })
}
