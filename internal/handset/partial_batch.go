package handset

import (
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/subscription"
	"ringtalk/internal/network/transport"
)

// sendPartialBatch gives a server the frames that wait for their batch in a large group. If this handset stopped,
// they would be lost for all of its listeners, and one frame is more than 1% of a short burst.
func (s *burstSender) sendPartialBatch(now clock.Time) {
	// A gateway does not stop with its user, and each byte in the queue of a link delays every listener.
	if link := s.call.handset.link; !s.call.subscription.Route().GetDelegated() || link.IsReliable || link.IsQueueing() {
		return
	}
	targets, _ := s.selectPaths()
	if len(targets) == 0 || targets[0].HasBacklog() {
		return
	}
	// With the expiry that shortenTail would give them, the frames do not prolong the wait for the next hold.
	s.sentExpiry = max(s.sentExpiry, min(s.lastExpiry, now.Add(s.frameLifetime-maxBatchingDelay)))
	session := targets[0].Session()
	forwarder := getForwarderID(session)
	s.paths[forwarder] = pathProgress{s.paths[forwarder].end, s.sentExpiry}
	options := subscription.EncodeOptions{
		Flags: wire.BatchIsRepair, AddedAge: session.EstimateSendBias(), MaxExpiry: s.sentExpiry,
	}
	s.call.handset.codec.EncodeSpan(now, &s.buffer, subscription.SpanFrom(s.sentEnd), options, func(message []byte) {
		session.SendWithOptions(wire.KindPartialTalk, message, transport.SendOptions{IsDeferrable: true})
	})
}
