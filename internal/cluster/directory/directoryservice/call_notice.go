package directoryservice

import (
	"slices"
	"time"

	"ringtalk/internal/base/sliceutil"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/registrar"
	"ringtalk/internal/network/transport"
)

// A caller that talks before its callee knows of the call loses its first words. The callee's record says so too late
// if its registrar has failed. So the server that opens the call also sends a CallNotice through the servers that may
// have a session with the callee, which returns it once it has joined.

const (
	noticeInterval = 120 * time.Millisecond
	// maxNoticeGroupCount bounds the callee's groups whose replicas get a repeated notice.
	maxNoticeGroupCount = 3
)

// SessionSource returns this server's sessions through which handset receives group.
type SessionSource func(group, handset wire.ID) []*transport.Session

// SetSessionSource must be called before the host starts.
func (s *Service) SetSessionSource(source SessionSource) { s.calls.listSubscribedSessions = source }

func (s *Service) serveCallNotices() {
	transport.HandleProto(s.Endpoint, wire.KindCallNotice, transport.FromServers, s.forwardCallNotice)
	transport.HandleProto(s.Endpoint, wire.KindCallNoticeReceipt, transport.FromAnyone,
		func(session *transport.Session, receipt *wire.CallNotice) {
			if peer := session.Peer(); !peer.IsServer() {
				s.Overlay.SendProto(wire.ParseID(receipt.Origin), wire.KindCallNoticeReceipt,
					&wire.CallNotice{Id: receipt.Id, Callee: peer.ID.Bytes()})
			} else if setup := s.calls.awaitingPeer[receipt.Id]; setup != nil && wire.ParseID(receipt.Callee) == wire.HandsetID(setup.peer) {
				delete(s.calls.awaitingPeer, receipt.Id)
				setup.isPeerReached = true
				setup.finishIfReached()
			}
		})
}

func (s *Service) forwardCallNotice(origin *transport.Session, notice *wire.CallNotice) {
	callee, group := wire.ParseID(notice.Callee), wire.ParseID(notice.Group)
	paths := s.ListRegisteredPaths(callee)
	if !group.IsZero() {
		paths = sliceutil.ConvertAll(s.calls.listSubscribedSessions(group, callee), registrar.NewDirectPath)
	}
	notice.Origin, notice.Callee, notice.Group = origin.Peer().ID.Bytes(), nil, nil
	for _, path := range paths {
		path.SendProto(wire.KindCallNotice, notice)
	}
}

// notifyPeer sends notices, at growing intervals, until a receipt arrives or setup ends. The first goes only to the registrars.
func (s *Service) notifyPeer(setup *callSetup, callee *wire.HandsetRecord) {
	id, calleeID := s.Env.Random.Uint64(), wire.HandsetID(callee.Name)
	sendNotice := func(target wire.ID, group []byte) {
		notice := &wire.CallNotice{Id: id, Caller: setup.session.Peer().Name, Callee: calleeID.Bytes(), Group: group}
		for _, server := range s.Overlay.LocateRange(s.FindRange(target)).ListServers() {
			s.Overlay.SendProto(server, wire.KindCallNotice, notice)
		}
	}
	s.calls.awaitingPeer[id] = setup
	var sendNotices func(attempt int)
	sendNotices = func(attempt int) {
		if setup.isPeerReached || s.calls.setups[setup.callRequestKey] != setup {
			delete(s.calls.awaitingPeer, id)
			return
		}
		if sendNotice(calleeID, nil); attempt > 0 {
			for _, group := range listLikelyGroups(callee) {
				sendNotice(group, group.Bytes())
			}
		}
		s.Env.Scheduler.AfterFunc(noticeInterval*time.Duration(attempt+1), func() { sendNotices(attempt + 1) })
	}
	sendNotices(0)
}

// listLikelyGroups returns groups that the handset probably receives from their replicas, its home group first.
func listLikelyGroups(record *wire.HandsetRecord) (groups []wire.ID) {
	for _, membership := range directory.ListMemberships(record) {
		if membership.Group == record.SelectionProfile.GetHomeGroup() {
			groups = slices.Insert(groups, 0, wire.GroupID(membership.Group))
		} else if len(groups) < maxNoticeGroupCount && !membership.IsBroadcast && membership.IncidentOpenedAtMs == 0 {
			groups = append(groups, wire.GroupID(membership.Group))
		}
	}
	return groups[:min(len(groups), maxNoticeGroupCount)]
}
