package directory

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"ringtalk/internal/base/wire"
)

// Member is a handset's permissions in a group.
type Member struct {
	Name        string
	ReceiveOnly bool
	// MaxPriority is the highest priority that the member may request, 1 to 3.
	MaxPriority uint8
	isSelfAdded bool
}

// Group is a replica's current definition of a group. It changes in place, and callers must not
// modify it.
type Group struct {
	Name string
	// Version rises with every change, also across deletion and re-creation.
	Version    uint64
	IsIncident bool
	MaxBurst   time.Duration
	QueueLimit int
	Retention  Retention

	createdAtMillis int64
	createdBy       string
	members         map[wire.ID]Member
	// memberVersions has the version that added each member.
	memberVersions map[wire.ID]uint64
}

// MemberCount returns the number of members, connected or not.
func (g *Group) MemberCount() int { return len(g.members) }

// GetMember returns the permissions of a handset, and whether it is a member.
func (g *Group) GetMember(handsetID wire.ID) (Member, bool) {
	member, isMember := g.members[handsetID]
	return member, isMember
}

func decodeMember(record *wire.MemberRecord) Member {
	return Member{
		Name:        record.Name,
		ReceiveOnly: record.ReceiveOnly,
		MaxPriority: cmp.Or(uint8(record.MaxPriority), DefaultMaxPriority),
		isSelfAdded: record.IsSelfAdded,
	}
}

func decodeMembers(records []*wire.MemberRecord) map[wire.ID]Member {
	members := make(map[wire.ID]Member, len(records))
	for _, record := range records {
		members[wire.HandsetID(record.Name)] = decodeMember(record)
	}
	return members
}

func decodeGroup(record *wire.GroupRecord) *Group {
	return &Group{
		Name:            record.Name,
		Version:         record.Version,
		IsIncident:      record.IsIncident,
		MaxBurst:        time.Duration(record.MaxBurstMs) * time.Millisecond,
		QueueLimit:      int(record.QueueLimit),
		createdAtMillis: record.CreatedAtMs,
		createdBy:       record.CreatedBy,
		members:         decodeMembers(record.Members),
		memberVersions:  decodeMemberVersions(record),
		Retention:       Retention(record.GetRetentionS()),
	}
}

func (g *Group) encode(withMembers bool) *wire.GroupRecord {
	record := &wire.GroupRecord{
		Name:        g.Name,
		Version:     g.Version,
		IsIncident:  g.IsIncident,
		MaxBurstMs:  uint32(g.MaxBurst.Milliseconds()),
		QueueLimit:  uint32(g.QueueLimit),
		CreatedAtMs: g.createdAtMillis,
		CreatedBy:   g.createdBy,
		MemberCount: uint32(len(g.members)),
		RetentionS:  new(int64(g.Retention)),
	}
	if !withMembers {
		return record
	}
	record.Members = make([]*wire.MemberRecord, 0, len(g.members))
	for id, member := range g.members {
		record.Members = append(record.Members, &wire.MemberRecord{
			Name: member.Name, ReceiveOnly: member.ReceiveOnly, MaxPriority: uint32(member.MaxPriority),
			IsSelfAdded: member.isSelfAdded, VersionAge: g.Version - g.memberVersions[id],
		})
	}
	slices.SortFunc(record.Members, func(a, b *wire.MemberRecord) int { return strings.Compare(a.Name, b.Name) })
	return record
}
