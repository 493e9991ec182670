// Package shard has a server's replicas of the directory, reads and writes any range, and delivers the outboxes.
package shard

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/sliceutil"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory/state"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/network/transport"
)

// Client reads and writes the directory in any range, and has this server's replicas.
type Client struct {
	Env      machine.Environment
	Endpoint *transport.Endpoint
	Overlay  *overlay.Overlay
	Host     *replica.Host
	// Shards has the local replicas.
	Shards map[wire.RangeID]*Shard
	// AddSettings adds the overlay's settings to a command.
	AddSettings func(*wire.DirectoryCommand)
	// isAbandoned may be nil.
	isAbandoned func() bool
}

// WithAbandonment returns a copy of c that stops proposing a command once isAbandoned, which may be nil, returns true.
func (c *Client) WithAbandonment(isAbandoned func() bool) *Client {
	copied := *c
	copied.isAbandoned = isAbandoned
	return &copied
}

// FindRange returns the range that stores id.
func (c *Client) FindRange(id wire.ID) wire.RangeID { return id.Range(c.Overlay.RangeCount()) }

// ListRanges returns all ranges in ascending order.
func (c *Client) ListRanges() []wire.RangeID {
	return RangeSpan{0, wire.RangeID(c.Overlay.RangeCount())}.ListRanges()
}

// MaxRangeRequests bounds the requests to ranges that one operation has in progress.
const MaxRangeRequests = 64

// FetchAnswer evaluates query in a range. The answer is never nil.
func (c *Client) FetchAnswer(
	rangeID wire.RangeID, query *wire.DirectoryQuery, done func(*wire.DirectoryAnswer, error),
) {
	c.FetchEncodedAnswer(rangeID, query, func(encoded []byte, err error) {
		answer := &wire.DirectoryAnswer{}
		done(answer, DecodeResponse(rangeID, encoded, err, answer))
	})
}

// FetchEncodedAnswer is FetchAnswer without the decoding.
func (c *Client) FetchEncodedAnswer(rangeID wire.RangeID, query *wire.DirectoryQuery, done func([]byte, error)) {
	request, err := proto.Marshal(query)
	switch {
	case err != nil:
		done(nil, apierror.New(apierror.CodeInvalid, "encode query: %v", err))
	case isScan(query):
		c.Host.FetchInBackground(rangeID, wire.ModuleDirectory, request, done)
	default:
		c.Host.Fetch(rangeID, wire.ModuleDirectory, request, done)
	}
}

// isScan reports whether the cost of query grows with the range or with a group.
func isScan(query *wire.DirectoryQuery) bool {
	groups, handsets := query.GetGroups(), query.GetHandsets()
	return len(query.GetRollback().GetRanges()) > 0 ||
		query.GetSearch() != nil || query.GetRecordingAccess().GetMembersAtVersion() != 0 ||
		handsets != nil && len(handsets.Names) == 0 ||
		groups != nil && (len(groups.Names) == 0 || groups.WithMembers)
}

// StoreRevocations commits entries of the revocation list.
func (c *Client) StoreRevocations(revocations []*wire.Revocation, done func(error)) {
	command := &wire.DirectoryCommand{Changes: sliceutil.ConvertAll(revocations, state.WrapRevocation)}
	c.StoreCommand(state.RevocationRange, command, func(_ *wire.DirectoryResult, err error) { done(err) })
}

func (c *Client) encodeCommand(command *wire.DirectoryCommand) []byte {
	command.FormatVersion, command.MinorVersion = state.FormatVersion, state.InputsMinorVersion
	command.TimeMs = c.Overlay.GetRingTime().UnixMilli()
	c.AddSettings(command)
	return wire.MustMarshal(command)
}

// StoreCommand commits command in a range. The result is never nil.
func (c *Client) StoreCommand(
	rangeID wire.RangeID, command *wire.DirectoryCommand, done func(*wire.DirectoryResult, error),
) {
	payload := c.encodeCommand(command)
	c.Host.StoreUnlessAbandoned(rangeID, wire.ModuleDirectory, payload, c.isAbandoned, func(encoded []byte, err error) {
		result := &wire.DirectoryResult{}
		done(result, DecodeResponse(rangeID, encoded, err, result))
	})
}

// DecodeResponse decodes a range's response unless err is set. Its error names the range.
func DecodeResponse(rangeID wire.RangeID, encoded []byte, err error, response proto.Message) error {
	if err == nil {
		err = proto.Unmarshal(encoded, response)
	}
	return WrapRangeError(rangeID, err)
}

// WrapRangeError adds the range to err, which may be nil.
func WrapRangeError(rangeID wire.RangeID, err error) error {
	if err != nil {
		return fmt.Errorf("range %d: %w", rangeID, err)
	}
	return nil
}
