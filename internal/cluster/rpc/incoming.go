package rpc

import (
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

// Cached responses are kept within these limits.
const (
	maxCachedResponses = 4096
	maxCachedBytes     = 1 << 20
)

// ReplyOptions modifies the delivery of one response.
type ReplyOptions struct {
	// IsDeferrable is passed to transport.SendOptions.
	IsDeferrable bool
	// IsCached answers a retransmitted request with the same response, while that is in a bounded cache.
	IsCached bool
}

// ConvertDeadline returns the earliest local time at which the peer's clock may reach a Call.Deadline, or
// clock.Never if deadline is zero.
func ConvertDeadline(session *transport.Session, deadline int64) clock.Time {
	if deadline == 0 {
		return clock.Never
	}
	local, uncertainty := session.ConvertPeerTime(clock.Time(deadline))
	return local.Add(-uncertainty)
}

type incomingKey struct {
	caller wire.ID
	callID uint64
}

type responseCache struct {
	entries map[incomingKey]proto.Message
	// keys is ordered from the oldest entry to the newest.
	keys      []incomingKey
	byteCount int
}

func (c *responseCache) addResponse(key incomingKey, response proto.Message) {
	c.entries[key], c.keys = response, append(c.keys, key)
	c.byteCount += proto.Size(response)
	for len(c.keys) > maxCachedResponses || c.byteCount > maxCachedBytes {
		c.byteCount -= proto.Size(c.entries[c.keys[0]])
		delete(c.entries, c.keys[0])
		c.keys = c.keys[1:]
	}
}

func (t *Table[Request, Response]) handleRequest(session *transport.Session, request Request) {
	callID := *t.protocol.RequestID(request)
	key := incomingKey{session.Peer().ID, callID}
	if t.protocol.GetOrigin != nil {
		if caller, originCallID := t.protocol.GetOrigin(request); !caller.IsZero() {
			key = incomingKey{caller, originCallID}
		}
	}
	if cached, isCached := t.responses.entries[key].(Response); isCached {
		*t.protocol.ResponseID(cached) = callID
		session.SendProto(t.protocol.ResponseKind, cached)
		return
	}
	if _, isInProgress := t.incoming[key]; isInProgress {
		return
	}
	if len(t.incoming) >= maxPendingCalls {
		t.endpoint.CountDrop(transport.DropOverloaded)
		return
	}
	t.incoming[key] = struct{}{}
	t.protocol.Serve(session, request, func(response Response, options ReplyOptions) {
		*t.protocol.ResponseID(response) = callID
		t.completeIncoming(key, response, options.IsCached)
		sendOptions := transport.SendOptions{IsDeferrable: options.IsDeferrable}
		session.SendProtoWithOptions(t.protocol.ResponseKind, response, sendOptions)
	})
}

func (t *Table[Request, Response]) completeIncoming(key incomingKey, response Response, isCached bool) {
	if isCached {
		t.responses.addResponse(key, response)
	} else if size := proto.Size(response); size > transport.MaxUnfragmentedSize {
		// The transport retransmits a large response. A second one would only delay it.
		t.scheduler.AfterFunc(estimateTransmissionTime(size), func() { delete(t.incoming, key) })
		return
	}
	delete(t.incoming, key)
}
