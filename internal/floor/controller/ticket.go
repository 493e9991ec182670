package controller

import (
	"crypto/hmac"
	"crypto/sha256"
	"io"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory/state"
	"ringtalk/internal/floor"
)

// The grant defines its burst, equally on every replica. The talker gets that definition as a ticket: the
// encoded BurstInfo, followed by its HMAC under a secret of the floor. The secret is replicated state, so
// a ticket outlasts its controller and every certificate.

const (
	ticketKeySize = 16
	ticketTagSize = 16
	// A floor gets a further key only from an import, or a controller that applied the first under protocol version 1.
	maxTicketKeyCount = 8
	// holdAllowance is added to the group's maximum burst. It covers the frames captured before the grant.
	holdAllowance = floor.LeaseDuration
)

// addBurstTerms adds to a command that may grant what the replicas cannot derive from the log.
func (f *rangeFloors) addBurstTerms(command *wire.FloorCommand) {
	if command.Operation != wire.FloorCommand_OPERATION_GRANT &&
		command.Operation != wire.FloorCommand_OPERATION_ENQUEUE_AND_GRANT {
		return
	}
	s, groupID := f.service, wire.ParseID(command.Group)
	command.GrantedAtMs = s.ring.GetRingTime().UnixMilli()
	command.TracksRecordings, command.ExpiredSpans = true, f.listExpiredSpans(groupID, command.GrantedAtMs)
	if group := s.directory.GetGroup(groupID); group != nil {
		command.RetentionS = int64(s.ring.ExtendForClockError(s.directory.ResolveRetention(group.Retention)) / time.Second)
	}
	command.TicketKey = f.selectTicketKey(groupID)
}

// selectTicketKey returns nil if it needs a random key and gets none.
func (f *rangeFloors) selectTicketKey(groupID wire.ID) []byte {
	if keys := f.table.GetFloor(groupID).GetTicketKeys(); len(keys) > 0 {
		return keys[len(keys)-1]
	}
	if rootKeys := f.table.GetRootKeys(); len(rootKeys) > 0 {
		return deriveTicketKey(rootKeys[len(rootKeys)-1], groupID)
	}
	key := make([]byte, ticketKeySize)
	if _, err := io.ReadFull(f.service.env.Entropy, key); err != nil {
		return nil
	}
	return key
}

// defineBurst runs when command has granted the floor.
func (f *rangeFloors) defineBurst(state *wire.FloorState, command *wire.FloorCommand) {
	state.Burst = nil
	if len(command.TicketKey) == 0 {
		return
	}
	group := f.service.directory.GetGroup(wire.ParseID(state.Group))
	state.Burst = describeGrant(state, group, command.GrantedAtMs, time.Duration(command.RetentionS)*time.Second)
	if command.TracksRecordings {
		floor.TrackRecording(state, state.Burst, command.ExpiredSpans)
	}
	addTicketKey(state, command.TicketKey)
}

func addTicketKey(state *wire.FloorState, key []byte) {
	if len(key) > 0 && !containsKey(state.TicketKeys, key) {
		keptKeys := state.TicketKeys[max(len(state.TicketKeys)-maxTicketKeyCount+1, 0):]
		state.TicketKeys = append(slices.Clone(keptKeys), key)
	}
}

// describeGrant returns the definition of the latest burst of state, or nil if group is nil.
func describeGrant(
	state *wire.FloorState, group *state.Group, grantedAtMillis int64, retention time.Duration,
) *wire.BurstInfo {
	if group == nil {
		return nil
	}
	info := &wire.BurstInfo{
		Group: group.Name, Token: state.Token,
		Talker: state.Grantee.GetHandset(), Priority: state.Grantee.GetPriority(), IsOrder: state.Grantee.GetIsOrder(),
		StartedAtMs: grantedAtMillis, GroupVersion: group.Version, HolderVersions: group.HolderVersions,
		FrameLimit: uint32((group.MaxBurst + holdAllowance) / wire.FrameDuration),
	}
	if retention > 0 {
		info.ExpiresAtMs = grantedAtMillis + retention.Milliseconds()
	}
	return info
}

// getTicket returns the ticket of the latest grant, or nil if it has no definition.
func (a *arbiter) getTicket() []byte {
	if state := a.getState(); a.ticketToken != state.Token {
		a.ticket, a.ticketToken = issueTicket(state, a.floors.service.getTicketSigner(state)), state.Token
	}
	return a.ticket
}

func issueTicket(state *wire.FloorState, signer *identity.Credentials) []byte {
	if state.Burst.GetToken() != state.Token {
		return nil
	}
	return signTicket(state, state.Burst, signer)
}

// signTicket requires that state has a ticket key. signer may be nil.
func signTicket(state *wire.FloorState, burst *wire.BurstInfo, signer *identity.Credentials) []byte {
	encoded := mustMarshal(burst)
	if signer != nil {
		encoded = appendServerSignature(encoded, signer)
	}
	return slices.Concat(encoded, computeTicketTag(state.TicketKeys[len(state.TicketKeys)-1], encoded))
}

func computeTicketTag(key, encoded []byte) []byte {
	authenticator := hmac.New(sha256.New, key)
	authenticator.Write(encoded)
	return authenticator.Sum(nil)[:ticketTagSize]
}

// VerifyTicket returns the definition in ticket, or nil unless it was issued with one of keys.
func VerifyTicket(keys [][]byte, ticket []byte) *wire.BurstInfo {
	tagOffset := max(len(ticket)-ticketTagSize, 0)
	isIssuer := func(key []byte) bool {
		return hmac.Equal(ticket[tagOffset:], computeTicketTag(key, ticket[:tagOffset]))
	}
	if !slices.ContainsFunc(keys, isIssuer) {
		return nil
	}
	return ParseTicket(ticket)
}

// ParseTicket returns the unauthenticated definition in ticket, or nil if it is malformed.
func ParseTicket(ticket []byte) *wire.BurstInfo {
	info, _ := splitTicket(ticket)
	return info
}

// splitTicket is ParseTicket, and also returns the server's signature, if the ticket has one.
func splitTicket(ticket []byte) (info *wire.BurstInfo, signature []byte) {
	info = &wire.BurstInfo{}
	if proto.Unmarshal(ticket[:max(len(ticket)-ticketTagSize, 0)], info) != nil {
		return nil, nil
	}
	signature, info.TicketSignature = info.TicketSignature, nil
	return info, signature
}
