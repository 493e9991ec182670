package replication

import (
	"slices"

	"ringtalk/internal/base/wire"
)

// replacementRequest asks one peer to replace the copies that this store has lost or cannot read.
type replacementRequest struct {
	// isNotified says that the peer has scheduled its pass, and isConfirmed that the pass has succeeded.
	isNotified, isConfirmed bool
}

// requestReplacement sends the next call of request.
func (s *Store) requestReplacement(peer wire.ID, request *replacementRequest, finish func()) {
	if !request.isNotified {
		notification := &wire.ArchiveCall_Digests_{Digests: &wire.ArchiveCall_Digests{LacksCopy: true}}
		s.Call(peer, &wire.ArchiveCall{Method: notification}, func(result *wire.ArchiveResult) {
			if result.Refusal == accepted {
				request.isNotified = true
			}
			finish()
		})
		return
	}
	s.Call(peer, s.newCatchUpCall(), func(result *wire.ArchiveResult) {
		// A peer that has lost its own copies cannot replace the unreadable ones here.
		request.isConfirmed = confirmsReplacement(result) && (s.writer.isOpen || !s.awaitsThisStore(result))
		s.checkOtherCopy(peer, result)
		finish()
	})
}

// awaitsThisStore reports whether the sender of result may have lost copies that only this store could replace.
func (s *Store) awaitsThisStore(result *wire.ArchiveResult) bool {
	return slices.ContainsFunc(result.AwaitedPeers, func(encoded []byte) bool {
		awaited := wire.ParseID(encoded)
		return awaited.IsZero() || awaited == s.Overlay.SelfID()
	})
}

// confirmsReplacement reports whether the callee of CatchUp has no record whose other copy the caller may have lost.
func confirmsReplacement(result *wire.ArchiveResult) bool {
	return result.Refusal == accepted || result.AreCopiesReplaced
}

// replacementRequests has the requests of one loss, by peer.
type replacementRequests map[wire.ID]*replacementRequest

func (r replacementRequests) getOrAddRequest(peer wire.ID) *replacementRequest {
	if r[peer] == nil {
		r[peer] = &replacementRequest{}
	}
	return r[peer]
}

func (r replacementRequests) isConfirmed(peer wire.ID) bool {
	return r[peer] != nil && r[peer].isConfirmed
}

func (r replacementRequests) listConfirmed() []wire.ID {
	return slices.DeleteFunc(wire.SortedIDs(r), func(peer wire.ID) bool { return !r.isConfirmed(peer) })
}
