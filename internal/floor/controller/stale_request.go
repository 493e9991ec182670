package controller

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

// A server that forwards a request may have been paused, or may have missed a revocation. Each later server on the
// path therefore checks the request's age and certificate again.

// requestLifetime exceeds the time after which a handset has ended a press that nothing acknowledged.
const requestLifetime = 2 * time.Second

type refusedRequest struct {
	request uint64
	reason  wire.Reason
}

// isForwardedForRevokedHandset exempts a release, which frees the floor sooner than the expiry of its lease.
func (s *Service) isForwardedForRevokedHandset(request *wire.FloorRequest) bool {
	return request.HopCount > 0 && !request.Release && s.authorizeRequester(request) != nil
}

// authorizeRequester accepts a request from a server of protocol version 2, which forwards no issue date.
func (s *Service) authorizeRequester(request *wire.FloorRequest) error {
	if request.IssuedAtMs == 0 {
		return nil
	}
	name := request.Entry.Handset
	return s.directory.Authorize(identity.Identity{
		ID: wire.HandsetID(name), Name: name, Kind: identity.KindHandset, IssuedAt: time.UnixMilli(request.IssuedAtMs),
	})
}

// convertSendTime converts request.SentAt to the local clock, or clears it if it is invalid or the request cannot
// enter a queue. It takes the latest possible time, so that a slow or asymmetric link expires no request.
func convertSendTime(sender *transport.Session, request *wire.FloorRequest) {
	if request.SentAt == 0 || request.SentAtHopCount != request.HopCount || request.Acknowledged || request.Release {
		request.SentAt, request.SentAtHopCount = 0, 0
		return
	}
	sentAt, uncertainty := sender.ConvertPeerTime(clock.Time(request.SentAt))
	request.SentAt, request.SentAtHopCount = int64(sentAt.Add(uncertainty)), request.HopCount+1
}

// isExpired requires that convertSendTime has run.
func (s *Service) isExpired(request *wire.FloorRequest) bool {
	return request.SentAt != 0 && s.env.Scheduler.Now().Sub(clock.Time(request.SentAt)) > requestLifetime
}

// storeRefusal makes the unexpired copies of a refused request get the same answer, instead of
// entering the queue or pre-empting a talker for a press that has ended.
func (s *Service) storeRefusal(group wire.ID, entry *wire.FloorEntry, reason wire.Reason) {
	s.unloggedRefusals.store(s.env.Scheduler.Now(), 2*requestLifetime,
		proxyKey{getRequester(entry), group}, refusedRequest{entry.Request, reason})
}

func (s *Service) findRefusal(group wire.ID, entry *wire.FloorEntry) wire.Reason {
	if refused, _ := s.unloggedRefusals.find(proxyKey{getRequester(entry), group}); refused.request == entry.Request {
		return refused.reason
	}
	return wire.Reason_REASON_UNSPECIFIED
}
