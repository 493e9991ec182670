package distributor

import (
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

// A handset can make every server update its alarms changeBurst times at once, and then once per changeInterval.
const (
	changeBurst    = alarm.MaxOpenPerHandset
	changeInterval = 100 * time.Millisecond
)

func (s *Service) handleReport(session *transport.Session, report *wire.AlarmRecord) {
	if alarm.Validate(report) != nil {
		s.endpoint.CountDrop(transport.DropMalformed)
		return
	}
	if accepted := s.acceptReport(session.Peer().Name, report); accepted != nil {
		accepted.reporter = session
		s.sendStatus(accepted)
	}
}

func (s *Service) handleQuery(session *transport.Session, id []byte) {
	if known := s.table.entries[alarm.Key{Handset: session.Peer().Name, ID: string(id)}]; known != nil {
		known.reporter = session
		s.sendStatus(known)
	}
}

// acceptReport merges what the named handset reports. It returns nil if that exceeds a limit.
func (s *Service) acceptReport(handset string, report *wire.AlarmRecord) *entry {
	report = alarm.ExtractReport(handset, report)
	known := s.table.entries[alarm.GetKey(report)]
	isNewPress := report.Press.Sequence > known.getRecord().GetPress().GetSequence()
	if isNewPress {
		report.Press.ReceivedAtMs = s.getWallMillis()
	}
	if _, isChanged := alarm.Merge(known.getRecord(), report); !isChanged {
		return known
	}
	isFull := known == nil && s.table.openCounts[handset] >= alarm.MaxOpenPerHandset
	if isFull || !s.takeChangeToken(handset) {
		s.stats.ReportsDeferred++
		return nil
	}
	if isNewPress {
		s.stats.PressesAccepted++
		s.env.Logger.Warn("emergency alarm", "handset", handset, "group", report.Press.Group,
			"id", report.Id, "sequence", report.Press.Sequence)
	}
	return s.mergeRecord(report, wire.ID{})
}

// takeChangeToken charges one change to the handset's token bucket, unless that is empty.
func (s *Service) takeChangeToken(handset string) bool {
	now := s.env.Scheduler.Now()
	fullAt := max(s.bucketsFullAt[handset], now).Add(changeInterval)
	if fullAt.Sub(now) > changeBurst*changeInterval {
		return false
	}
	s.bucketsFullAt[handset] = fullAt
	return true
}

// sendStatus tells the alarm's handset, if it reported to this server.
func (s *Service) sendStatus(e *entry) {
	if e.reporter != nil && e.reporter.IsClosed() {
		e.reporter = nil
	}
	if e.reporter == nil {
		return
	}
	status := &wire.AlarmStatus{Record: alarm.OmitNotes(e.record), IsStored: e.isStored()}
	if alarm.IsOpen(e.record) {
		// These are the hubs of an overlay without failures. They may be alive on the other side of a partition.
		hubs := s.listAlternates(func(wire.ID) bool { return true })
		status.IsCutOff = slices.ContainsFunc(hubs, func(hub *wire.AlarmServer) bool {
			return s.mesh.isUnreachable(wire.ParseID(hub.Id))
		})
		if status.IsCutOff || e.record.ShownSequence < e.record.Press.Sequence {
			status.Hubs = hubs
		}
	}
	e.reporter.SendProto(wire.KindAlarmStatus, status)
}

// RaiseForRequest raises the alarm of an emergency floor request whose handset raises none. Any
// number of servers may call it for the same request.
func (s *Service) RaiseForRequest(group wire.ID, request *wire.FloorEntry) {
	id := wire.HashID("alarm", fmt.Sprint(group, request.Instance))
	s.acceptReport(request.Handset, &wire.AlarmRecord{
		Id:    hex.EncodeToString(id[:8]),
		Press: &wire.AlarmPress{Sequence: max(request.Request, 1), Group: s.getGroupName(group)},
	})
}

// ImportEmergencies raises an alarm for each handset in a floor's list of emergencies, unless it has
// an open one in the group. It reports whether all are on disk.
func (s *Service) ImportEmergencies(group wire.ID, handsets []string) (areStored bool) {
	name, openEntries := s.getGroupName(group), map[string]*entry{}
	for _, open := range s.listOpenInGroup(name) {
		openEntries[open.record.Handset] = open
	}
	areStored = true
	for _, handset := range handsets {
		imported := openEntries[handset]
		if imported == nil {
			imported = s.acceptReport(handset, &wire.AlarmRecord{
				Id: alarm.GenerateID(s.env.Random), Press: &wire.AlarmPress{Sequence: 1, Group: name},
			})
		}
		areStored = areStored && imported != nil && imported.isStored()
	}
	return areStored
}

// getGroupName returns "" unless this server has a replica of the group.
func (s *Service) getGroupName(id wire.ID) string {
	if group := s.directory.GetGroup(id); group != nil {
		return group.Name
	}
	return ""
}
