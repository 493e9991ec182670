package state

import (
	"hash/fnv"
	"io"
	"slices"
	"time"

	"ringtalk/internal/base/wire"
)

// A client's command has a base: a revision of the range that precedes the end of the client's request. The range
// refuses the command if another request has written one of its keys since the base. So a command that is delayed,
// for any time and by any cause, cannot undo a change that was made after its client gave up.

const (
	// writeLifetime exceeds the duration of an HTTP request, whose commands may all have the same base.
	writeLifetime     = 2 * time.Minute
	maxRecordedWrites = 8192
)

// Parts of a group that a change reads or writes, besides members. No handset's name has a semicolon.
const (
	partWhole    = ";whole"
	partAny      = ";any"
	partSettings = ";settings"
)

// Prefixes of the keys that belong to no group. No group's name has a semicolon.
const (
	scopeHandset  = ";handset"
	scopeDeletion = ";deletion"
)

func computeKey(scope, part string) uint64 {
	hash := fnv.New64a()
	_, _ = io.WriteString(hash, scope+","+part)
	return hash.Sum64()
}

// listKeys returns the keys that command writes or, if isCheck, those whose later writes it must not follow.
func listKeys(command *wire.DirectoryCommand, isCheck bool) (keys []uint64) {
	for _, name := range command.FencedNames {
		keys = append(keys, computeKey(scopeDeletion, name))
	}
	for _, change := range command.Changes {
		if handset := change.GetHandset(); handset != nil {
			keys = append(keys, computeKey(scopeHandset, handset.Name))
		} else if group := change.GetGroup(); group != nil && len(group.ResentMembers) == 0 {
			keys = appendGroupKeys(keys, group, isCheck)
		}
	}
	return keys
}

func appendGroupKeys(keys []uint64, change *wire.GroupChange, isCheck bool) []uint64 {
	group := change.Group
	add := func(part string) { keys = append(keys, computeKey(group.GetName(), part)) }
	isWhole := change.Mode != wire.GroupChange_MODE_MERGE && change.Mode != wire.GroupChange_MODE_UPDATE
	if isWhole || isCheck {
		add(partWhole)
	}
	if isWhole || !isCheck {
		add(partAny)
	}
	if group.GetMaxBurstMs()+group.GetQueueLimit() > 0 || setsRetention(change) ||
		group != nil && group.IsBroadcast != nil {
		add(partSettings)
	}
	for _, member := range group.GetMembers() {
		if add(member.Name); isCheck {
			keys = append(keys, computeKey(scopeDeletion, member.Name))
		}
	}
	for _, name := range change.RemovedMembers {
		add(name)
	}
	return keys
}

// isSuperseded reports whether a write since the base of command conflicts with it, or may do so.
func (s *State) isSuperseded(command *wire.DirectoryCommand) bool {
	base := command.Base
	if base == nil {
		return false
	}
	if base.Generation != s.generation || base.Version < s.discardedWriteVersion {
		return true
	}
	var checkedKeys []uint64
	isChecked := func(key uint64) bool {
		_, isFound := slices.BinarySearch(checkedKeys, key)
		return isFound
	}
	for _, write := range slices.Backward(s.writes) {
		if write.Version <= base.Version {
			break
		}
		if write.RequestId == command.RequestId {
			continue
		}
		if checkedKeys == nil {
			checkedKeys = slices.Sorted(slices.Values(listKeys(command, true)))
		}
		if slices.ContainsFunc(write.Keys, isChecked) {
			return true
		}
	}
	return false
}

// recordWrite also records changes that failed or had no effect, since their clients rely on the outcome.
func (t *Transaction) recordWrite(command *wire.DirectoryCommand) {
	if command.RequestId != 0 {
		t.AdvanceVersion()
		write := &wire.DirectoryWrite{Version: t.Version, RequestId: command.RequestId, Keys: listKeys(command, false)}
		t.writes, t.Result.RequestId, t.Result.Version = append(t.writes, write), write.RequestId, write.Version
	}
	isExpired := func(write *wire.DirectoryWrite) bool {
		return write.Version+uint64(writeLifetime.Microseconds()) < t.Version
	}
	for len(t.writes) > maxRecordedWrites || len(t.writes) > 0 && isExpired(t.writes[0]) {
		t.discardedWriteVersion, t.writes[0] = t.writes[0].Version, nil
		t.writes = t.writes[1:]
	}
}

// HasWriteAfter reports whether a client's command has written a key after version.
func (s *State) HasWriteAfter(version uint64) bool {
	return slices.ContainsFunc(s.writes, func(write *wire.DirectoryWrite) bool {
		return write.Version > version && len(write.Keys) > 0
	})
}

// hasSucceeded reports whether s still has the result of a command of the request that applied completely.
func (s *State) hasSucceeded(requestID uint64) bool {
	return slices.ContainsFunc(s.results, func(result *wire.DirectoryResult) bool {
		return result.RequestId == requestID && len(result.Failures) == 0
	})
}
