package forwarder

// The links of listeners lose datagrams independently. If more than minCommonNackCount of them, and one in
// commonNackDivisor, request the same frame, it is late or was lost before their links. A train of probes outlasts a
// run of losses on one link, so it would only add to the cause.
const (
	minCommonNackCount = 3
	commonNackDivisor  = 8
)

// frameID identifies a frame among the bursts of a group.
type frameID struct {
	token    uint64
	sequence uint32
}

// nackTally counts the subscribers that have requested the newest frame that any has requested.
type nackTally struct {
	frame           frameID
	subscriberCount int
}

// isCommonNack counts the request of child for frame, and reports whether too many others have made it.
func (t *stream) isCommonNack(child *subscriber, frame frameID) bool {
	tally := &t.nacks
	if frame.token != tally.frame.token || frame.sequence > tally.frame.sequence {
		*tally = nackTally{frame: frame}
	}
	if frame != tally.frame {
		return false
	}
	if child.nackedFrame != frame {
		child.nackedFrame = frame
		tally.subscriberCount++
	}
	return tally.subscriberCount > max(minCommonNackCount, len(t.subscribers)/commonNackDivisor)
}
