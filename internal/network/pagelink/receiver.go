package pagelink

import "slices"

// maxEarlyBytes bounds the messages that wait for an earlier one. A correct peer stays below half of it.
const maxEarlyBytes = 2 * maxUnackedBytes

// maxReportCount bounds the reports of one overdue message, which a stall of the sender causes at all of its peers.
// Urgent reports must outlast a run of losses, because the sender may not time the message itself.
const maxReportCount, maxUrgentReportCount = 4, 8

// receiver merges the messages of both paths, and delivers each once and in order.
type receiver struct {
	// receivedCount is the index of the next message to deliver, and socketIndex that of the WebSocket's next one.
	receivedCount, socketIndex int64
	early                      map[int64]Message
	earlyBytes                 int
	// endIndex follows the highest message that a datagram has had, and dueAt is when that one is overdue, or Never.
	endIndex    int64
	dueAt       Millis
	reportCount int
	reportAt    Millis
}

// addDatagram reports whether a message has arrived that was reported as overdue, and whose sender thus times it.
func (r *receiver) addDatagram(now Millis, received header, messages []byte, output Output) (endsReport bool) {
	if len(messages) == 0 {
		return false
	}
	index, previousCount := received.firstIndex, r.receivedCount
	for ; len(messages) > 0; index++ {
		var message Message
		message, messages, _ = parseMessage(messages) // parseHeader has checked it.
		r.addMessage(index, message, output)
	}
	endsReport = r.reportAt != 0 && r.receivedCount > previousCount
	if index > r.endIndex {
		if r.endIndex, r.dueAt, r.reportCount = index, Never, 0; received.nextDelay != 0 {
			r.dueAt = now + Millis(received.nextDelay)
		}
	}
	if endsReport {
		r.reportCount, r.reportAt = 0, 0
	}
	return endsReport
}

// hasGap reports whether a datagram has overtaken the next message.
func (r *receiver) hasGap() bool { return r.receivedCount < r.endIndex }

// takeReport reports whether to tell the sender now that the next message is overdue.
func (r *receiver) takeReport(now Millis, isUrgent bool) bool {
	maxCount := maxReportCount
	if isUrgent {
		maxCount = maxUrgentReportCount
	}
	if isOverdue := r.hasGap() || now >= r.dueAt; !isOverdue || r.reportCount >= maxCount || now < r.reportAt {
		return false
	}
	r.reportCount, r.reportAt = r.reportCount+1, now+repairInterval
	return true
}

func (r *receiver) addMessage(index int64, message Message, output Output) {
	if index > r.receivedCount {
		if _, isKnown := r.early[index]; !isKnown && r.earlyBytes+len(message.Content) < maxEarlyBytes {
			if r.early == nil {
				r.early = map[int64]Message{}
			}
			r.early[index] = Message{message.IsBinary, slices.Clone(message.Content)}
			r.earlyBytes += len(message.Content) + 1
		}
		return
	}
	for isPresent := index == r.receivedCount; isPresent; {
		output.Deliver(message)
		r.receivedCount++
		if message, isPresent = r.early[r.receivedCount]; isPresent {
			delete(r.early, r.receivedCount)
			r.earlyBytes -= len(message.Content) + 1
		}
	}
}
