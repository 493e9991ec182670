package directory

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"ringtalk/internal/base/wire"
)

// BaseSecretSize is the length of Base.Secret in bytes.
const BaseSecretSize = 32

// ErrOutdatedBase means that a range did not apply a command, because it might have undone a change since its Base.
var ErrOutdatedBase = errors.New(
	"another request has changed the same data since this one was prepared; repeat the change if it is still needed")

// ErrPartlyOutdated is ErrOutdatedBase for a change of which other ranges have applied their parts.
var ErrPartlyOutdated = errors.New("another request has changed the same data during this one; repeat the change to complete it")

// Base is the precondition of a request. The client obtains it before its first attempt, and sends it with each. It
// therefore precedes every change that follows the request, however long a network, a proxy or a server delays that.
type Base struct {
	// Secret is random. It identifies the request, and determines its enrollment codes.
	Secret []byte `json:"secret"`
	// Revisions has the ranges that the request may change. The value is nil if the range did not answer.
	Revisions map[wire.RangeID]*BaseRevision `json:"revisions"`
}

// BaseRevision is the state of one range. Its JSON has strings, because JavaScript would round the numbers.
type BaseRevision struct {
	Generation uint64 `json:"generation,string"`
	Version    uint64 `json:"version,string"`
}

// IsComplete reports whether every range of b has answered.
func (b Base) IsComplete() bool {
	return !slices.Contains(slices.Collect(maps.Values(b.Revisions)), nil)
}

// Complete returns b with the revisions of later for the ranges that had not answered. No attempt has changed those.
func (b Base) Complete(later Base) Base {
	b.Revisions = maps.Clone(b.Revisions)
	for rangeID, revision := range b.Revisions {
		b.Revisions[rangeID] = cmp.Or(revision, later.Revisions[rangeID])
	}
	return b
}
