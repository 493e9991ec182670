package directory

import (
	"encoding/binary"
	"fmt"

	"ringtalk/internal/base/wire"
)

// Origin is the client's request for which a Service makes changes.
type Origin struct {
	// OperationID, unless empty, is the same in all attempts of the client, through any server.
	OperationID string
	// IsAbandoned, unless nil, reports whether the client has stopped waiting.
	IsAbandoned func() bool

	// commandCounts counts the request's commands by the hash of their content.
	commandCounts map[string]int
}

// WithOrigin returns s for one request. It is safe to call from any goroutine.
func (s *Service) WithOrigin(origin Origin) *Service {
	origin.commandCounts = map[string]int{}
	return &Service{serverState: s.serverState, origin: origin}
}

// chooseOperationID gives the equal commands of a client's attempts one ID, so that a range applies only the first.
func (s *Service) chooseOperationID(actor string, changes []*wire.DirectoryChange) uint64 {
	if s.origin.OperationID == "" {
		return s.env.Random.Uint64() | 1
	}
	content := string(computeHash(marshal(&wire.DirectoryCommand{Actor: actor, Changes: changes})))
	s.origin.commandCounts[content]++
	key := fmt.Appendf(nil, "%s %d %s", content, s.origin.commandCounts[content], s.origin.OperationID)
	return binary.BigEndian.Uint64(computeHash(key)) | 1
}
