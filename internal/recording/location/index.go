// Package location knows which servers store a group's recordings. Each range replicates an index of
// token intervals. The stores are the truth: each publishes its own intervals, and publishes them again
// whenever the index may have lost them. The package is deterministic and not safe for concurrent use.
package location

import (
	"bytes"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

// formatVersion is the version of the index's commands and snapshots.
const formatVersion = 1

// index is the replica.StateMachine of one range. Intervals only grow until a private call expires, so
// commands may be repeated or reordered.
type index struct {
	groups  map[wire.ID]*wire.GroupLocation
	onClose func()
}

func decodeLocations(encoded []byte) ([]*wire.GroupLocation, error) {
	locations := &wire.Locations{}
	if err := proto.Unmarshal(encoded, locations); err != nil {
		return nil, fmt.Errorf("decode the location index: %w", err)
	}
	if locations.FormatVersion > formatVersion {
		return nil, fmt.Errorf("the location index has format version %d, expected %d",
			locations.FormatVersion, formatVersion)
	}
	return locations.Groups, nil
}

func encodeLocations(groups []*wire.GroupLocation) []byte {
	encoded, _ := proto.Marshal(&wire.Locations{FormatVersion: formatVersion, Groups: groups}) // It has no string.
	return encoded
}

// Apply implements replica.StateMachine. Every replica skips a malformed command.
func (x *index) Apply(command []byte) []byte {
	additions, _ := decodeLocations(command)
	for _, addition := range additions {
		location := x.groups[wire.ParseID(addition.Group)]
		if location == nil {
			location = &wire.GroupLocation{Group: addition.Group}
			x.groups[wire.ParseID(addition.Group)] = location
		}
		for _, interval := range addition.Stores {
			addInterval(location, interval)
		}
		if addition.AmendedVersion != 0 && addition.AmendedVersion != location.AmendedVersion {
			location.AmendmentCount++
			location.AmendedToken, location.AmendedVersion = addition.AmendedToken, addition.AmendedVersion
		}
	}
	return nil
}

func addInterval(location *wire.GroupLocation, added *wire.StoreInterval) {
	isOfServer := func(interval *wire.StoreInterval) bool { return bytes.Equal(interval.Server, added.Server) }
	if position := slices.IndexFunc(location.Stores, isOfServer); position >= 0 {
		location.Stores[position].Include(added.FirstToken)
		location.Stores[position].Include(added.LastToken)
		location.Stores[position].LastBurstToken = max(location.Stores[position].LastBurstToken, added.LastBurstToken)
	} else {
		location.Stores = append(location.Stores, added)
	}
}

// Query implements replica.StateMachine. The index is read from any current replica instead.
func (x *index) Query([]byte) []byte { return nil }

// Snapshot implements replica.StateMachine.
func (x *index) Snapshot() []byte {
	var groups []*wire.GroupLocation
	for _, id := range wire.SortedIDs(x.groups) {
		groups = append(groups, x.groups[id])
	}
	if groups == nil {
		return nil
	}
	return encodeLocations(groups)
}

// Restore implements replica.StateMachine.
func (x *index) Restore(snapshot []byte) error {
	groups, err := decodeLocations(snapshot)
	clear(x.groups)
	for _, location := range groups {
		x.groups[wire.ParseID(location.Group)] = location
	}
	return err
}

// HandleStatusChange implements replica.StateMachine.
func (x *index) HandleStatusChange() {}

// Close implements replica.StateMachine.
func (x *index) Close() { x.onClose() }

// FindLastBurstToken returns the highest token of a burst that a store has published, or zero.
func FindLastBurstToken(location *wire.GroupLocation) (token uint64) {
	for _, interval := range location.GetStores() {
		token = max(token, interval.LastBurstToken)
	}
	return token
}

// ListStores returns the servers that may have the bursts with afterToken < token <= lastToken. If lastToken is
// zero, it returns those with any record of the group. location may be nil.
func ListStores(location *wire.GroupLocation, afterToken, lastToken uint64) (servers [][]byte) {
	for _, interval := range location.GetStores() {
		if lastToken == 0 || interval.FirstToken <= lastToken && interval.LastToken > afterToken {
			servers = append(servers, interval.Server)
		}
	}
	return servers
}
