package audit

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"ringtalk/internal/cluster/storage"
)

// An alarm changes without consensus, so several servers may record one event, each with its own time. An archive
// stores every such record, which keeps its copies simple, and lists only the preferred one.

const (
	// AlarmActionPrefix starts the actions whose Actor, Action, Target and Detail identify one event.
	AlarmActionPrefix = "alarm."
	// AlarmGroupPrefix starts a part of such a Detail that only some servers know, and which identifies nothing.
	AlarmGroupPrefix = ", group "
)

// getEventKey returns the key under which a table stores the preferred rank of e's event, or "" if e is no such record.
func (e Entry) getEventKey() string {
	if !strings.HasPrefix(e.Action, AlarmActionPrefix) {
		return ""
	}
	detail, _, _ := strings.Cut(e.Detail, AlarmGroupPrefix)
	return string(joinKey(eventPrefix, hashFields(e.Target), hashFields(e.Actor, e.Action, detail)))
}

// getRank orders the records of one event. The least is preferred: the most detailed, and then the earliest.
func (e Entry) getRank() []byte {
	return append(binary.BigEndian.AppendUint32(nil, math.MaxUint32-uint32(len(e.Detail))), e.ID.decodeKey()...)
}

// rankEvents returns the preferred rank of each event among entries.
func rankEvents(entries []Entry) map[string][]byte {
	ranks := map[string][]byte{}
	for _, entry := range entries {
		key := entry.getEventKey()
		if key != "" && (ranks[key] == nil || bytes.Compare(entry.getRank(), ranks[key]) < 0) {
			ranks[key] = entry.getRank()
		}
	}
	return ranks
}

// removeRepeatedEvents keeps the preferred entry of each event.
func removeRepeatedEvents(entries []Entry) []Entry {
	ranks := rankEvents(entries)
	return slices.DeleteFunc(entries, func(entry Entry) bool {
		rank := ranks[entry.getEventKey()]
		return rank != nil && !bytes.Equal(rank, entry.getRank())
	})
}

// indexEvents adds to batch the ranks of those added entries that are preferred to the stored ones.
func (t *table) indexEvents(batch *storage.Batch, added []Entry) error {
	for _, entry := range removeRepeatedEvents(added) {
		if key := entry.getEventKey(); key != "" {
			isRepeated, err := t.isRepeatedEvent(entry)
			if err != nil {
				return err
			} else if !isRepeated {
				batch.Put([]byte(key), entry.getRank())
			}
		}
	}
	return nil
}

// isRepeatedEvent reports whether the table has a preferred record of entry's event.
func (t *table) isRepeatedEvent(entry Entry) (bool, error) {
	key := entry.getEventKey()
	if key == "" {
		return false, nil
	}
	rank, err := t.Get([]byte(key))
	return rank != nil && bytes.Compare(rank, entry.getRank()) < 0, err
}
