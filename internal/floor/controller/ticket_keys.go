package controller

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/floor"
)

// A ticket must stay valid after the restore of a backup that precedes its grant. So a range gets a root key before its
// first export, and derives the ticket keys of later floors from it. An import also keeps the keys of the replaced state.

const rootKeyRetryInterval = time.Second

func deriveTicketKey(rootKey []byte, group wire.ID) []byte {
	return computeTicketTag(rootKey, group.Bytes())
}

// EncodeInitialState returns floors that have a root key from the start. The tickets of a pinned range then stay valid
// if its only voter returns with an old disk, so that their talkers can still upload.
func EncodeInitialState(entropy io.Reader) (*wire.RangeModuleState, error) {
	var table floor.Table
	key := make([]byte, ticketKeySize)
	_, err := io.ReadFull(entropy, key)
	table.Apply(&wire.FloorCommand{Operation: wire.FloorCommand_OPERATION_CREATE_ROOT_KEY, TicketKey: key})
	return &wire.RangeModuleState{Module: uint32(wire.ModuleFloor), State: mustMarshal(table.Snapshot())}, err
}

// AuthenticateTicket returns the definition in a ticket of group, or nil if this server cannot authenticate it.
func (s *Service) AuthenticateTicket(group wire.ID, ticket []byte) *wire.BurstInfo {
	if definition := VerifyTicket(s.ListTicketKeys(group), ticket); definition != nil {
		return definition
	}
	definition, signer := verifyServerSignature(s.endpoint.Credentials(), group, ticket)
	if definition == nil || !s.isTrustedSigner(signer) {
		return nil
	}
	return definition
}

// ListTicketKeys returns the keys of the local replica that authenticate the group's tickets.
func (s *Service) ListTicketKeys(group wire.ID) [][]byte {
	local := s.ranges[s.getRangeID(group)]
	if local == nil {
		return nil
	}
	keys := slices.Clone(local.table.GetFloor(group).GetTicketKeys())
	for _, rootKey := range local.table.GetRootKeys() {
		keys = append(keys, deriveTicketKey(rootKey, group))
	}
	return keys
}

func (f *rangeFloors) collectKeys() *wire.FloorSnapshot {
	keys := &wire.FloorSnapshot{RootKeys: f.table.GetRootKeys()}
	for _, state := range f.table.Snapshot().Floors {
		keys.Floors = append(keys.Floors, &wire.FloorState{Group: state.Group, TicketKeys: state.TicketKeys})
	}
	return keys
}

func (s *Service) fetchKeys(rangeID wire.RangeID, done func(*wire.FloorSnapshot, error)) {
	s.host.Fetch(rangeID, wire.ModuleFloor, nil, func(result []byte, err error) {
		description := &wire.FloorDescription{}
		err = errors.Join(err, proto.Unmarshal(result, description))
		done(description.RangeKeys, err)
	})
}

// ExportRange is replica.Host.ExportRange for a backup, which must also authenticate the tickets of later grants.
func (s *Service) ExportRange(rangeID wire.RangeID, done func(snapshot []byte, err error)) {
	s.fetchKeys(rangeID, func(keys *wire.FloorSnapshot, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		if len(keys.GetRootKeys()) > 0 {
			s.host.ExportRange(rangeID, done)
			return
		}
		if key := s.pendingRootKeys[rangeID]; key != nil {
			s.exportWithRootKey(rangeID, key, done)
			return
		}
		key := make([]byte, ticketKeySize)
		if _, err := io.ReadFull(s.env.Entropy, key); err != nil {
			done(nil, err)
			return
		}
		s.pendingRootKeys[rangeID] = key
		s.storeRootKey(rangeID, func(err error) {
			if err == nil {
				s.host.ExportRange(rangeID, done)
			} else {
				s.exportWithRootKey(rangeID, key, done) // A range whose disks accept no write must still be saved.
			}
		})
	})
}

// storeRootKey passes the result of the first attempt to done, and retries until the range has a root key.
func (s *Service) storeRootKey(rangeID wire.RangeID, done func(error)) {
	command := &wire.FloorCommand{Operation: wire.FloorCommand_OPERATION_CREATE_ROOT_KEY, TicketKey: s.pendingRootKeys[rangeID]}
	s.host.Store(rangeID, wire.ModuleFloor, mustMarshal(command), func(_ []byte, err error) {
		if err == nil {
			delete(s.pendingRootKeys, rangeID)
		} else {
			s.env.Scheduler.AfterFunc(rootKeyRetryInterval, func() { s.storeRootKey(rangeID, func(error) {}) })
		}
		done(err)
	})
}

func (s *Service) exportWithRootKey(rangeID wire.RangeID, key []byte, done func([]byte, error)) {
	s.host.ExportRange(rangeID, func(exported []byte, err error) {
		keys := RangeKeys{&wire.FloorSnapshot{RootKeys: [][]byte{key}}}
		done(keys.AddToSnapshot(exported), err)
	})
}

// RangeKeys are the keys that an import into a range must keep.
type RangeKeys struct {
	present *wire.FloorSnapshot
}

// FetchRangeKeys reads the keys of a range from its leader.
func (s *Service) FetchRangeKeys(rangeID wire.RangeID, done func(RangeKeys, error)) {
	s.fetchKeys(rangeID, func(present *wire.FloorSnapshot, err error) { done(RangeKeys{present}, err) })
}

// AddToSnapshot returns an exported range that also has k. It leaves a malformed one for the import to refuse.
func (k RangeKeys) AddToSnapshot(exported []byte) []byte {
	restored, encode := decodeExportedFloors(exported)
	if restored == nil {
		return exported
	}
	restored.RootKeys = mergeKeys(k.present.GetRootKeys(), restored.RootKeys)
	floors := map[string]*wire.FloorState{}
	for _, state := range restored.Floors {
		floors[string(state.Group)] = state
	}
	for _, present := range k.present.GetFloors() {
		if state := floors[string(present.Group)]; state != nil {
			state.TicketKeys = mergeKeys(present.TicketKeys, state.TicketKeys)
		} else if len(present.TicketKeys) > 0 {
			restored.Floors = append(restored.Floors, &wire.FloorState{Group: present.Group, TicketKeys: present.TicketKeys})
		}
	}
	return encode()
}

// mergeKeys puts restored last, so that new tickets stay valid if the same backup is restored again.
func mergeKeys(present, restored [][]byte) [][]byte {
	merged := slices.DeleteFunc(slices.Clone(present), func(key []byte) bool { return containsKey(restored, key) })
	merged = append(merged, restored...)
	return merged[max(len(merged)-maxTicketKeyCount, 0):]
}

func containsKey(keys [][]byte, key []byte) bool {
	return slices.ContainsFunc(keys, func(other []byte) bool { return bytes.Equal(key, other) })
}

// decodeExportedFloors returns the floors of an exported range, or nil. encode returns the range with their changes.
func decodeExportedFloors(exported []byte) (floors *wire.FloorSnapshot, encode func() []byte) {
	record, floors := &wire.RangeSnapshot{}, &wire.FloorSnapshot{}
	if proto.Unmarshal(exported, record) != nil {
		return nil, nil
	}
	for _, module := range record.Modules {
		if module.Module == uint32(wire.ModuleFloor) && proto.Unmarshal(module.State, floors) == nil {
			return floors, func() []byte {
				module.State = mustMarshal(floors)
				return mustMarshal(record)
			}
		}
	}
	return nil, nil
}
