package netem

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// opportunityBytes is what a link can pass at each time of its Trace.
	opportunityBytes = 1500
	// headerBytes is the size of the IPv4 and UDP headers.
	headerBytes = 28
	// MaxTraceLength bounds the number of opportunities in a trace.
	MaxTraceLength = 4_000_000
)

// Trace lists the times, in milliseconds, at which one direction of a link can pass 1,500 bytes. It
// repeats with its last time as the period. The format is that of the Mahimahi network emulator.
type Trace []uint32

// ParseTrace reads one time per line, and ignores blank lines.
func ParseTrace(reader io.Reader) (Trace, error) {
	var trace Trace
	scanner := bufio.NewScanner(reader)
	for lineNumber := 1; scanner.Scan() && len(trace) <= MaxTraceLength; lineNumber++ {
		line := strings.TrimSpace(scanner.Text())
		if line == "" {
			continue
		}
		milliseconds, err := strconv.ParseUint(line, 10, 32)
		if err != nil {
			return nil, fmt.Errorf("line %d is %.40q, expected a whole number of milliseconds", lineNumber, line)
		}
		trace = append(trace, uint32(milliseconds))
	}
	if err := scanner.Err(); err != nil {
		return nil, err
	}
	return trace, trace.Validate()
}

// Validate returns an error unless the trace is ordered and has a positive period.
func (t Trace) Validate() error {
	switch {
	case len(t) > MaxTraceLength:
		return fmt.Errorf("the trace has more than %d times", MaxTraceLength)
	case !slices.IsSorted(t):
		return errors.New("the times of the trace decrease")
	case t.getPeriod() == 0:
		return errors.New("the trace has no time above 0 ms")
	}
	return nil
}

func (t Trace) getPeriod() time.Duration {
	if len(t) == 0 {
		return 0
	}
	return time.Duration(t[len(t)-1]) * time.Millisecond
}

// getTime returns the time of an opportunity, whose index continues through the repetitions.
func (t Trace) getTime(index int) time.Duration {
	return time.Duration(index/len(t))*t.getPeriod() + time.Duration(t[index%len(t)])*time.Millisecond
}

// findIndex returns the first opportunity that is not before at.
func (t Trace) findIndex(at time.Duration) int {
	repetition := max(at-1, 0) / t.getPeriod()
	milliseconds := (at - repetition*t.getPeriod() + time.Millisecond - 1) / time.Millisecond
	index, _ := slices.BinarySearch(t, uint32(milliseconds))
	return int(repetition)*len(t) + index
}

// traceQueue is the FIFO queue in front of a Trace.
type traceQueue struct {
	// index is the opportunity of the latest datagram, which has used usedBytes of it.
	index, usedBytes int
}

// enqueue returns when the last byte of a datagram of size bytes passes, if it arrives at at.
func (q *traceQueue) enqueue(trace Trace, at time.Duration, size int) time.Duration {
	if trace.getTime(q.index) < at {
		q.index, q.usedBytes = trace.findIndex(at), 0
	}
	for q.usedBytes += size + headerBytes; q.usedBytes > opportunityBytes; q.usedBytes -= opportunityBytes {
		q.index++
	}
	return trace.getTime(q.index)
}
