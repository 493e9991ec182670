package client

import "ringtalk/internal/handset/recordingclient"

// OpenRange has the tokens of Group with AfterToken < token <= LastToken. LastToken is math.MaxUint64 for an
// incident that has been closed.
type OpenRange struct {
	Group                 string
	AfterToken, LastToken uint64
}

// ReportMissedIn makes each burst of ranges yield EventBurstMissed, also if its talker uploads it later. A gateway
// passes the tokens before that of ReportMissedAfter which its user has not accounted for, oldest first. The groups
// need not be joined.
func (h *Handset) ReportMissedIn(ranges []OpenRange) {
	converted := make([]recordingclient.OpenRange, len(ranges))
	for index, open := range ranges {
		converted[index] = recordingclient.OpenRange(open)
	}
	h.Post(func(inline *InlineHandset) { inline.core.Recordings().ReportMissedIn(converted) })
}
