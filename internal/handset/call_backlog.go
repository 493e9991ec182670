package handset

import (
	"math"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset/exchange"
	"ringtalk/internal/handset/registration"
	"ringtalk/internal/network/transport"
)

// callPageInterval limits the rate of the queries for the bursts of missed calls.
const callPageInterval = 250 * time.Millisecond

var callListPolicy = exchange.Policy{Backoff: 300 * time.Millisecond, PromptCount: 2, MaxInterval: 3 * time.Second, IsBackground: true}

// callBacklog fetches the calls that were in no profile which the handset received. A profile has only the latest
// wire.MaxRecentCalls.
type callBacklog struct {
	calls    *privateCalls
	exchange *exchange.Exchange
	// latestMillis is the highest opening time of the previous profile, or zero.
	latestMillis int64
	// gaps has the periods whose calls are still unknown, oldest first.
	gaps []*wire.CallListRequest
}

func (b *callBacklog) start(calls *privateCalls) {
	b.calls, b.exchange = calls, calls.handset.exchanges.NewExchange(b.sendRequest)
	transport.HandleProto(calls.handset.endpoint, wire.KindCallListReply, transport.FromServers, b.handleReply)
}

// observeProfile takes the calls of a profile. Those of an age of maxAge or more are irrelevant to this run.
func (b *callBacklog) observeProfile(calls []registration.RecentCall, maxAge time.Duration) {
	afterMillis, oldestMillis := b.latestMillis, int64(math.MaxInt64)
	b.latestMillis = 0
	for _, call := range calls {
		b.latestMillis, oldestMillis = max(b.latestMillis, call.OpenedAt.UnixMilli()), min(oldestMillis, call.OpenedAt.UnixMilli())
	}
	if len(calls) < wire.MaxRecentCalls { // Any earlier ones have expired.
		b.gaps = nil
		b.exchange.Stop()
		return
	}
	if afterMillis == 0 {
		afterMillis = calls[0].OpenedAt.Add(calls[0].Age - maxAge).UnixMilli()
	}
	if afterMillis < oldestMillis {
		if b.gaps = append(b.gaps, &wire.CallListRequest{AfterMs: afterMillis, BeforeMs: oldestMillis}); len(b.gaps) == 1 {
			b.exchange.Start(0)
		}
	}
}

func (b *callBacklog) sendRequest() {
	h := b.calls.handset
	if h.isClosed {
		b.exchange.Stop()
		return
	}
	// A gap remains while the registrar is too old to answer, since the cluster may be upgraded.
	if session := h.registration.GetRegistrar(); b.exchange.BeginAttempt(session, callListPolicy) && session.ProtocolVersion() >= wire.ProtocolVersion5 {
		session.SendProto(wire.KindCallListRequest, b.gaps[0])
	}
}

func (b *callBacklog) handleReply(_ *transport.Session, reply *wire.CallListReply) {
	if b.calls.handset.isClosed || len(b.gaps) == 0 ||
		b.gaps[0].AfterMs != reply.Request.GetAfterMs() || b.gaps[0].BeforeMs != reply.Request.GetBeforeMs() {
		return
	}
	if len(reply.Calls) < wire.MaxRecentCalls {
		b.gaps = b.gaps[1:]
	} else {
		b.gaps[0].AfterMs = reply.Calls[len(reply.Calls)-1].OpenedAtMs
	}
	if b.exchange.Stop(); len(b.gaps) > 0 {
		b.exchange.Start(callPageInterval)
	}
	for _, call := range reply.Calls {
		b.calls.observeEarlierCall(call.Peer, time.Duration(call.AgeMs)*time.Millisecond)
	}
}
