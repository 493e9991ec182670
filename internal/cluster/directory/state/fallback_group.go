package state

import (
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// A fallback group has no member list, which a site that is cut off could not keep current. Every handset whose
// certificate the servers accept is a member. Its definition never changes, so a pinned range that has lost its state
// continues with the same one, and needs no backup.

// fallbackGroupVersion is the only version of a fallback group.
const fallbackGroupVersion = 1

// EncodeFallbackState returns the state with which the range of the fallback group name starts.
func EncodeFallbackState(name string) *wire.RangeModuleState {
	initial := newFallbackState(wire.GroupID(name), name)
	return &wire.RangeModuleState{Module: uint32(wire.ModuleDirectory), State: initial.EncodeSnapshot()}
}

// AnswerFallbackAccess returns what the range of every fallback group answers to query.
func AnswerFallbackAccess(query *wire.RecordingAccessQuery) *wire.RecordingAccessAnswer {
	return newFallbackState(wire.ParseID(query.Group), wire.FormatFallbackGroup("")).answerRecordingAccess(query)
}

func newFallbackState(id wire.ID, name string) *State {
	initial := New(1)
	initial.Groups[id] = DecodeGroup(&wire.GroupRecord{
		Name: name, Version: fallbackGroupVersion,
		MaxBurstMs: uint32(directory.DefaultMaxBurst.Milliseconds()), QueueLimit: directory.DefaultQueueLimit,
	})
	return initial
}

// IsFallback reports whether g is a fallback group.
func (g *Group) IsFallback() bool {
	_, isFallback := wire.ParseFallbackGroup(g.Name)
	return isFallback
}

// getMemberVersion returns the version that added a handset, or zero unless it is a member.
func (g *Group) getMemberVersion(handsetID wire.ID) uint64 {
	if g.IsFallback() {
		return fallbackGroupVersion
	}
	return g.MemberVersions[handsetID]
}
