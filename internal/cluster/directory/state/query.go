package state

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/sliceutil"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// AnswerQuery evaluates an encoded DirectoryQuery. A malformed query selects nothing. findCached reads
// this server's copy of the revocation list.
func (s *State) AnswerQuery(
	encoded []byte, findCached func(wire.ID) *wire.Revocation, generation uint64,
) *wire.DirectoryAnswer {
	query, answer := &wire.DirectoryQuery{}, &wire.DirectoryAnswer{}
	if proto.Unmarshal(encoded, query) != nil {
		return answer
	}
	switch query := query.Query.(type) {
	case *wire.DirectoryQuery_Groups_:
		answer.Groups = s.selectGroups(query.Groups)
		if query.Groups.GetWithPermissions() {
			rollback := s.ComputeRollback(generation, 0)
			answer.MayLackChanges = IsRepairPending(rollback) || rollback.GetHasLostGroups()
		}
	case *wire.DirectoryQuery_Handsets_:
		answer.Handsets = s.selectHandsets(query.Handsets)
	case *wire.DirectoryQuery_RecordingAccess:
		answer.RecordingAccess = s.answerRecordingAccess(query.RecordingAccess)
	case *wire.DirectoryQuery_Rollback:
		answer.Rollback = s.answerRollback(query.Rollback, generation)
	case *wire.DirectoryQuery_Outbox_:
		answer.UndeliveredVersion = s.Outbox.findUndeliveredVersion(query.Outbox.Destinations)
	case *wire.DirectoryQuery_OperationId:
		answer.HasResult = s.findResult(query.OperationId) != nil
	case *wire.DirectoryQuery_Check:
		answer.IsSuperseded, answer.HasOwnResult = s.isSuperseded(query.Check), s.hasSucceeded(query.Check.RequestId)
	case *wire.DirectoryQuery_Search:
		answer.Search = s.search(query.Search)
	case *wire.DirectoryQuery_Revocation:
		id := wire.HandsetID(query.Revocation)
		answer.Revocations = slices.DeleteFunc([]*wire.Revocation{s.Revocations[id], findCached(id)},
			func(entry *wire.Revocation) bool { return entry == nil })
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
		return ListByID(table)
	}
	values := sliceutil.ConvertAll(names, func(name string) *T { return table[computeID(name)] })
	return slices.DeleteFunc(values, func(value *T) bool { return value == nil })
}

func (s *State) selectGroups(query *wire.DirectoryQuery_Groups) []*wire.GroupRecord {
	if len(query.Members) > 0 {
		return s.selectMemberships(query.Members, query.WithPermissions)
	}
	groups := slices.DeleteFunc(selectByName(s.Groups, query.Names, wire.GroupID),
		func(group *Group) bool { return query.SelectsIncidents && !group.IsIncident })
	records := sliceutil.ConvertAll(groups, func(group *Group) *wire.GroupRecord { return group.encode(query.WithMembers) })
	if query.WithMembers && len(query.Names) == 1 && len(records) == 1 {
		records[0].UndeliveredMembers = s.Outbox.listUndeliveredMembers(records[0].Name)
	}
	return records
}

// selectMemberships returns the groups that have one of the handsets, with no other members.
func (s *State) selectMemberships(handsets []string, withPermissions bool) (records []*wire.GroupRecord) {
	handsetIDs := sliceutil.ConvertAll(handsets, wire.HandsetID)
	for _, group := range ListByID(s.Groups) {
		record := &wire.GroupRecord{Name: group.Name}
		if withPermissions {
			record.Version, record.IsIncident, record.Sources = group.Version, group.IsIncident, group.sources
		}
		for _, id := range handsetIDs {
			if member, isMember := group.Members[id]; isMember && withPermissions {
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

func (s *State) selectHandsets(query *wire.DirectoryQuery_Handsets) []*wire.HandsetRecord {
	isSelectedTag := func(tag string) bool { return slices.Contains(query.Tags, tag) }
	records := selectByName(s.Handsets, query.Names, wire.HandsetID)
	return slices.DeleteFunc(records, func(record *wire.HandsetRecord) bool {
		if len(query.Tags) > 0 {
			return !slices.ContainsFunc(record.Tags, isSelectedTag)
		}
		return !query.WithDeleted && !directory.IsListed(record) && len(directory.ListMemberships(record)) == 0
	})
}

// NewGroupQuery wraps query.
func NewGroupQuery(query *wire.DirectoryQuery_Groups) *wire.DirectoryQuery {
	return &wire.DirectoryQuery{Query: &wire.DirectoryQuery_Groups_{Groups: query}}
}

// NewHandsetQuery wraps query.
func NewHandsetQuery(query *wire.DirectoryQuery_Handsets) *wire.DirectoryQuery {
	return &wire.DirectoryQuery{Query: &wire.DirectoryQuery_Handsets_{Handsets: query}}
}
