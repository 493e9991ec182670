package pagelink

import "slices"

// maxEarlyBytes bounds the messages that wait for an earlier one. A correct peer stays below half of it.
const maxEarlyBytes = 2 * maxUnackedBytes

// receiver merges the messages of both paths, and delivers each once and in order.
type receiver struct {
	// receivedCount is the index of the next message to deliver, and socketIndex that of the WebSocket's next one.
	receivedCount, socketIndex int64
	early                      map[int64]Message
	earlyBytes                 int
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
