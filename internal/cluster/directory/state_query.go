package directory

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

// answerQuery evaluates an encoded DirectoryQuery. A malformed query selects nothing. cached is
// this server's copy of the revocation list.
func (s *state) answerQuery(
	encoded []byte, cached map[wire.ID]*wire.Revocation, generation uint64,
) *wire.DirectoryAnswer {
	query, answer := &wire.DirectoryQuery{}, &wire.DirectoryAnswer{}
	if proto.Unmarshal(encoded, query) != nil {
		return answer
	}
	switch query := query.Query.(type) {
	case *wire.DirectoryQuery_Groups_:
		answer.Groups = s.selectGroups(query.Groups)
		if query.Groups.GetWithPermissions() {
			rollback := s.computeRollback(generation, 0)
			answer.MayLackChanges = isRepairPending(rollback) || rollback.GetHasLostGroups()
		}
	case *wire.DirectoryQuery_Handsets_:
		answer.Handsets = s.selectHandsets(query.Handsets)
	case *wire.DirectoryQuery_RecordingAccess:
		answer.RecordingAccess = s.answerRecordingAccess(query.RecordingAccess)
	case *wire.DirectoryQuery_Rollback:
		answer.Rollback = s.answerRollback(query.Rollback, generation)
	case *wire.DirectoryQuery_Outbox_:
		answer.UndeliveredVersion = s.outbox.findUndeliveredVersion(query.Outbox.Destinations)
	case *wire.DirectoryQuery_OperationId:
		answer.HasResult = s.findResult(query.OperationId) != nil
	case *wire.DirectoryQuery_Search:
		answer.Search = s.search(query.Search)
	case *wire.DirectoryQuery_Revocation:
		names := []string{query.Revocation}
		answer.Revocations = append(selectByName(s.revocations, names, wire.HandsetID),
			selectByName(cached, names, wire.HandsetID)...)
	case *wire.DirectoryQuery_CodeHash:
		if record := s.handsetsByCode[string(query.CodeHash)]; record != nil {
			answer.Handsets = append(answer.Handsets, record)
		}
	}
	return answer
}

// selectByName returns the named values of table that exist, or all values if names is empty.
func selectByName[T any](table map[wire.ID]*T, names []string, computeID func(string) wire.ID) []*T {
	if len(names) == 0 {
		return listByID(table)
	}
	values := convertAll(names, func(name string) *T { return table[computeID(name)] })
	return slices.DeleteFunc(values, func(value *T) bool { return value == nil })
}

func (s *state) selectGroups(query *wire.DirectoryQuery_Groups) []*wire.GroupRecord {
	if len(query.Members) > 0 {
		return s.selectMemberships(query.Members, query.WithPermissions)
	}
	groups := slices.DeleteFunc(selectByName(s.groups, query.Names, wire.GroupID),
		func(group *Group) bool { return query.SelectsIncidents && !group.IsIncident })
	return convertAll(groups, func(group *Group) *wire.GroupRecord { return group.encode(query.WithMembers) })
}

// selectMemberships returns the groups that have one of the handsets, with no other members.
func (s *state) selectMemberships(handsets []string, withPermissions bool) (records []*wire.GroupRecord) {
	handsetIDs := convertAll(handsets, wire.HandsetID)
	for _, group := range listByID(s.groups) {
		record := &wire.GroupRecord{Name: group.Name}
		if withPermissions {
			record.Version, record.IsIncident, record.Sources = group.Version, group.IsIncident, group.sources
		}
		for _, id := range handsetIDs {
			if member, isMember := group.members[id]; isMember && withPermissions {
				record.Members = append(record.Members, group.encodeMember(id, member))
			} else if isMember {
				record.Members = append(record.Members, &wire.MemberRecord{Name: member.Name})
			}
		}
		if len(record.Members) > 0 {
			records = append(records, record)
		}
	}
	return records
}

func (s *state) selectHandsets(query *wire.DirectoryQuery_Handsets) []*wire.HandsetRecord {
	isSelectedTag := func(tag string) bool { return slices.Contains(query.Tags, tag) }
	records := selectByName(s.handsets, query.Names, wire.HandsetID)
	return slices.DeleteFunc(records, func(record *wire.HandsetRecord) bool {
		if len(query.Tags) > 0 {
			return !slices.ContainsFunc(record.Tags, isSelectedTag)
		}
		return !query.WithDeleted && !isListed(record) && len(listMemberships(record)) == 0
	})
}
