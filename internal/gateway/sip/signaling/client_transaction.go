package signaling

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/emiago/sipgo/sip"
)

// runClientTransaction returns the final status, or 408 without one (RFC 3261, section 17.1.2).
func (a *Agent) runClientTransaction(ctx context.Context, request *sip.Request, destination flow) int {
	ctx, cancel := context.WithTimeout(ctx, TransactionTimeout)
	defer cancel()
	branch, statuses := sip.RFC3261BranchMagicCookie+rand.Text(), make(chan int, 8)
	a.mutex.Lock()
	a.responses[branch] = statuses
	a.mutex.Unlock()
	defer func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		delete(a.responses, branch)
	}()
	transport, address := a.describeTransport(destination)
	request.PrependHeader(sip.NewHeader("Via", "SIP/2.0/"+transport+" "+address.String()+";rport;branch="+branch))
	message := []byte(request.String())
	var sentOn *connection
	for interval, timer := timerT1, time.NewTimer(0); ctx.Err() == nil; {
		select {
		case <-timer.C:
			if !destination.isTCP {
				a.sendMessage(message, destination, false)
			} else if sentOn == nil || sentOn.ctx.Err() != nil { // The closed connection may have lost it.
				if sentOn = a.findConnection(destination, true); sentOn != nil {
					sentOn.queueMessage(message)
				}
			}
			timer.Reset(interval)
			interval = min(2*interval, timerT2)
		case status := <-statuses:
			if interval = timerT2; status >= sip.StatusOK {
				return status
			}
		case <-ctx.Done():
		}
	}
	return sip.StatusRequestTimeout
}

func (a *Agent) handleResponse(response *sip.Response) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	select {
	case a.responses[response.Via().Params.GetOr("branch", "")] <- response.StatusCode:
	default: // The branch is unknown, or its transaction has enough responses.
	}
}
