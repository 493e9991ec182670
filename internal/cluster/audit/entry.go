// Package audit is one server's archive of audit records: on disk, outside the ranges' logs and
// snapshots. A record's ID derives from its content, so archives merge in any order.
package audit

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"ringtalk/internal/base/wire"
)

// ID orders entries by time. It is the hexadecimal form of the time, a sequence number and a hash.
type ID string

const idSize = 3 * 8

// Entry is one event: a change and who made it, or an alarm, a revoked hold or an access.
type Entry struct {
	// ID is assigned by the archive.
	ID     ID        `json:"id"`
	Time   time.Time `json:"time"`
	Actor  string    `json:"actor"`
	Action string    `json:"action"`
	Target string    `json:"target"`
	Detail string    `json:"detail,omitempty"`
	// Members is what Detail says about a group's members, for programs. Earlier releases did not store it.
	Members *wire.MemberChanges `json:"members,omitempty"`
}

// ActorListPrefix precedes the comma-separated names that end the Detail of an entry with several actors. Its Actor is empty.
const ActorListPrefix = ", handsets "

func (e Entry) hasActor(name string) bool {
	if e.Actor != "" {
		return e.Actor == name
	}
	_, names, _ := strings.Cut(e.Detail, ActorListPrefix)
	return slices.Contains(strings.Split(names, ", "), name)
}

// Filter selects entries. A zero field selects all.
type Filter struct {
	Actor  string    `json:"actor"`
	Target string    `json:"target"`
	Since  time.Time `json:"since"`
	// Before selects the entries that are older than the one with this ID.
	Before ID `json:"before"`
	// Limit is the largest number of entries.
	Limit int `json:"limit"`
}

// Page is a part of the entries that a Filter selects, newest first.
type Page struct {
	Entries []Entry `json:"entries"`
	// Next is the Filter.Before of the following page, or empty after the last.
	Next ID `json:"next"`
	// Completeness is set only in the page of one archive.
	Completeness
}

// ParseID checks the form of an ID.
func ParseID(text string) (ID, error) {
	key, err := hex.DecodeString(text)
	if err != nil || len(key) != idSize {
		return "", fmt.Errorf("%.60q is not the id of an audit entry", text)
	}
	return formatID(key), nil
}

// NewTimeID returns the Filter.Before that selects the entries before the millisecond of limit.
func NewTimeID(limit time.Time) ID {
	return formatID(append(encodeTime(limit.UnixMilli()), make([]byte, idSize-8)...))
}

func formatID(key []byte) ID { return ID(hex.EncodeToString(key)) }

// decodeKey returns nil for a malformed ID.
func (id ID) decodeKey() []byte {
	if key, _ := hex.DecodeString(string(id)); len(key) == idSize {
		return key
	}
	return nil
}

func encodeTime(millis int64) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(max(millis, 0)))
}

func hashFields(fields ...string) []byte {
	digest := sha256.Sum256([]byte(strings.Join(fields, "\x00")))
	return digest[:8]
}

func computeKey(record *wire.AuditRecord) []byte {
	return append(binary.BigEndian.AppendUint64(encodeTime(record.TimeMs), record.Sequence),
		hashFields(record.Actor, record.Action, record.Target, record.Detail)...)
}

func describeRecord(key []byte, record *wire.AuditRecord) Entry {
	return Entry{
		ID: formatID(key), Time: time.UnixMilli(record.TimeMs).UTC(),
		Actor: record.Actor, Action: record.Action, Target: record.Target, Detail: record.Detail,
		Members: record.Members,
	}
}

// Encode returns the stored form. An entry that an archive returned keeps its ID.
func (e Entry) Encode() *wire.AuditRecord {
	repair := func(text string) string { return strings.ToValidUTF8(text, "\ufffd") }
	record := &wire.AuditRecord{
		TimeMs: e.Time.UnixMilli(),
		Actor:  repair(e.Actor), Action: repair(e.Action), Target: repair(e.Target), Detail: repair(e.Detail),
		Members: e.Members,
	}
	if key := e.ID.decodeKey(); key != nil {
		record.Sequence = binary.BigEndian.Uint64(key[8:])
	}
	return record
}

// MergePages combines the pages that several archives returned for one filter. It omits what is
// older than the end of any page, because that archive may have more in between.
func MergePages(pages []Page, limit int) (merged Page) {
	for _, page := range pages {
		merged.Entries, merged.Next = append(merged.Entries, page.Entries...), max(merged.Next, page.Next)
	}
	merged.Entries = slices.DeleteFunc(merged.Entries, func(entry Entry) bool { return entry.ID < merged.Next })
	slices.SortFunc(merged.Entries, func(a, b Entry) int { return strings.Compare(string(b.ID), string(a.ID)) })
	merged.Entries = slices.CompactFunc(merged.Entries, func(a, b Entry) bool { return a.ID == b.ID })
	merged.Entries = removeRepeatedEvents(merged.Entries)
	if len(merged.Entries) > limit {
		merged.Entries, merged.Next = merged.Entries[:limit], merged.Entries[limit-1].ID
	}
	return merged
}
