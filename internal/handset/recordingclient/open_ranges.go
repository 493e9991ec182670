package recordingclient

import (
	"math"
	"slices"
	"time"
)

// maxRangeQueryInterval bounds the interval between the first queries of ReportMissedIn. It grows from
// amendmentDelay, because old ranges are mostly holds without frames, and many users can reconnect at once.
const maxRangeQueryInterval = 2 * time.Second

// OpenRange has the tokens of Group with AfterToken < token <= LastToken whose outcome a gateway's user does not know.
// LastToken is math.MaxUint64 for a group that has been closed.
type OpenRange struct {
	Group                 string
	AfterToken, LastToken uint64
}

// ReportMissedIn makes every burst of ranges count as missed, also if it is uploaded later. The last is queried first.
func (c *Client) ReportMissedIn(ranges []OpenRange) {
	var delay, interval time.Duration
	for _, open := range slices.Backward(ranges) {
		state := c.addNamedGroup(open.Group)
		if state == nil || c.isStandby || open.AfterToken >= open.LastToken {
			continue
		}
		if open.LastToken == math.MaxUint64 && state.rejoinToken == math.MaxUint64 {
			state.rejoinToken = state.leftToken // The user did not choose another group.
		}
		if open.AfterToken+1 == open.LastToken && state.findTokenRange(open.LastToken) != nil {
			continue
		}
		state.addTokenRange(open.AfterToken, open.LastToken).queryAfter(delay)
		interval = min(interval+amendmentDelay, maxRangeQueryInterval)
		delay += c.env.AddJitter(interval)
	}
}
