package forwarder

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/media/subscription"
	"ringtalk/internal/network/transport"
)

// Between two servers, one exchange of tags replaces the refreshes of all unchanged subscriptions.
const (
	// renewalInterval, with a round trip, is below the 8 s for which a page's gateway relies on a wire.FloorReport.
	renewalInterval = 7 * time.Second
	// The parents are spread over renewalSlotCount parts of the interval, each of which takes one wake-up.
	renewalSlotCount    = 8
	renewalSlotDuration = renewalInterval / renewalSlotCount
	// maxRenewalTagCount keeps a request and its answer within one datagram each, with a heartbeat.
	maxRenewalTagCount = 120
)

// renewals is the state of a Service's renewals.
type renewals struct {
	timer *clock.Timer
	slot  int
	// encoded is the buffer of addRenewalTag.
	encoded []byte
}

func (s *Service) registerRenewalHandlers() {
	s.renewals.timer = s.env.Scheduler.NewTimer(s.sendDueRenewals)
	transport.HandleProto(s.endpoint, wire.KindSubscriptionRenewal, transport.FromServers, s.handleRenewalRequest)
	transport.HandleProto(s.endpoint, wire.KindSubscriptionRenewalReply, transport.FromServers, s.handleRenewalReply)
}

// scheduleRenewals arms the timer for the start of the next slot, so that its lateness does not accumulate.
func (s *Service) scheduleRenewals() {
	if !s.renewals.timer.IsArmed() {
		now := s.env.Scheduler.Now()
		s.renewals.timer.ResetAt(now.Add(renewalSlotDuration - time.Duration(now)%renewalSlotDuration))
	}
}

func (s *Service) sendDueRenewals() {
	s.renewals.slot = (s.renewals.slot + 1) % renewalSlotCount
	for _, server := range wire.SortedIDs(s.upstreamUsers) {
		if int(server[0]+s.ring.SelfID()[1])%renewalSlotCount == s.renewals.slot {
			s.sendRenewal(server)
		}
	}
	if len(s.upstreamUsers) > 0 {
		s.scheduleRenewals()
	}
}

func (s *Service) sendRenewal(server wire.ID) {
	var tags []uint64
	for _, t := range s.upstreamUsers[server] {
		if tag := t.upstream.GetRenewalTag(server, uint32(t.countDirectListeners())); tag != 0 {
			tags = append(tags, tag)
		}
	}
	// The nonce precedes that of any later Subscribe, which a reply to the renewal must not confirm.
	nonce := int64(s.env.Scheduler.Now()) - 1
	if len(tags) > 0 {
		s.ring.SendHeartbeatEarly(server)
	}
	for batch := range slices.Chunk(tags, maxRenewalTagCount) {
		s.ring.GetSession(server).SendProtoWithOptions(wire.KindSubscriptionRenewal,
			&wire.SubscriptionRenewal{Nonce: nonce, Tags: batch}, transport.SendOptions{IsDeferrable: true})
	}
}

// addRenewalTag completes the reply to a server that can renew its subscription. A warm-up ends without a change of
// any other state, so its reply has no tag.
func (t *stream) addRenewalTag(child *subscriber, parents []overlay.Member, reply *wire.SubscribeReply) {
	s := t.service
	if !child.isServer || child.isEntry || reply.WarmUpMs > 0 || s.ring.ClusterVersion() < wire.ProtocolVersion5 {
		return
	}
	reply.FloorReport = t.buildFloorReport()
	// Each log entry of the range advances asOf.Version, which only orders different versions of the group.
	asOf := reply.AsOf
	reply.AsOf = &wire.DirectoryRevision{Generation: asOf.GetGeneration()}
	encoded, _ := proto.MarshalOptions{}.MarshalAppend(s.renewals.encoded[:0], reply) // It always encodes.
	s.renewals.encoded = t.appendRouteInputs(encoded, parents)
	reply.AsOf, reply.RenewalTag = asOf, xxhash.Sum64(s.renewals.encoded)
}

// appendRouteInputs appends all that determines a server's route, which is several times cheaper than building it.
func (t *stream) appendRouteInputs(encoded []byte, parents []overlay.Member) []byte {
	descriptor := &t.layout.descriptor
	for _, number := range [...]uint64{descriptor.Generation, descriptor.Term, descriptor.ConfigIndex} {
		encoded = binary.AppendUvarint(encoded, number)
	}
	encoded = append(encoded, descriptor.Leader[:]...)
	for index := range parents {
		parent := &parents[index]
		encoded = binary.AppendUvarint(append(encoded, parent.ID[:]...), parent.BootID)
		encoded, _ = parent.Address.AppendBinary(encoded) // It never fails.
	}
	return encoded
}

// isRenewable is false while the subscriber owes a Subscribe, or this server a reply.
func (c *subscriber) isRenewable() bool {
	return c.renewalTag != 0 && c.mode != subscription.ModeNone && !c.isReplyDue && !c.isOutdated && c.remainingNotices == 0
}

func (s *Service) handleRenewalRequest(session *transport.Session, request *wire.SubscriptionRenewal) {
	if session.IsValidatingAddress() {
		return
	}
	answer, hasTag := &wire.SubscriptionRenewal{Nonce: request.Nonce}, newTagFilter(request.Tags)
	for _, child := range s.subscriptions[session] {
		if !child.isRenewable() || !hasTag(child.renewalTag) {
			continue
		}
		child.recordContact()
		t, parents := child.stream, child.stream.assignParents(child)
		if reply := t.prepareReply(child, parents); reply.RenewalTag != child.renewalTag {
			reply.Nonce = request.Nonce
			t.sendPreparedReply(child, parents, reply)
		} else {
			answer.Tags = append(answer.Tags, child.renewalTag)
			answer.NeedsLargeBatches = answer.NeedsLargeBatches || t.needsLargeBatches(child)
		}
	}
	if len(answer.Tags) > 0 {
		answer.IsBusy = s.load.IsBusy()
		answer.StallMs, answer.LatenessMs, answer.IsLinkFull = s.describeHost()
		session.SendProtoWithOptions(wire.KindSubscriptionRenewalReply, answer, transport.SendOptions{IsDeferrable: true})
	}
}

func (s *Service) handleRenewalReply(session *transport.Session, answer *wire.SubscriptionRenewal) {
	s.link.ReportLateness(time.Duration(answer.LatenessMs) * time.Millisecond)
	server, hasTag := session.Peer().ID, newTagFilter(answer.Tags)
	for _, t := range s.upstreamUsers[server] {
		if reply := t.upstream.HandleRenewal(server, answer, hasTag); reply != nil {
			s.observer.HandleParentReply(t.group, reply)
		}
	}
}

// newTagFilter sorts tags, and returns a function that reports whether they include its argument.
func newTagFilter(tags []uint64) func(uint64) bool {
	slices.Sort(tags)
	return func(tag uint64) bool {
		_, isFound := slices.BinarySearch(tags, tag)
		return isFound
	}
}
