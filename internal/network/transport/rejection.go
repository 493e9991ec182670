package transport

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
)

// Reasons for which a handshake is rejected, besides those of package identity.
var (
	// ErrUnauthorized means that Config.Authorize of either side returned an error other than
	// identity.ErrRevoked.
	ErrUnauthorized = errors.New("not authorized")
	// ErrWrongVersion means that the peer uses another wire.HandshakeVersion, or too low a protocol version.
	ErrWrongVersion = errors.New("wrong protocol version")
	// ErrUnexpectedPeer means that the node at the dialed address is not the one passed to Dial.
	ErrUnexpectedPeer = errors.New("unexpected peer")
	// ErrRejectedByPeer accompanies a reason that concerns this endpoint's certificate, not the peer's.
	ErrRejectedByPeer = errors.New("rejected the handshake")
)

const maxRejectionTextSize = 512

// rejectionCauses is indexed by the first byte of a wire.KindSessionReject message.
var rejectionCauses = []error{
	identity.ErrRevoked, identity.ErrExpired, identity.ErrUntrusted, identity.ErrWrongOverlay, identity.ErrMalformed,
	ErrUnauthorized,
}

// encodeRejection returns the cause of an error of verifyPeer, followed by the rest of its text.
func encodeRejection(err error) []byte {
	code := slices.IndexFunc(rejectionCauses, func(cause error) bool { return errors.Is(err, cause) })
	text := strings.TrimPrefix(err.Error(), rejectionCauses[code].Error()+": ")
	return append([]byte{byte(code)}, text[:min(len(text), maxRejectionTextSize)]...)
}

func (s *Session) handleReject(payload []byte) {
	if !s.IsDialed() || len(payload) == 0 || int(payload[0]) >= len(rejectionCauses) {
		s.endpoint.CountDrop(DropMalformed)
		return
	}
	s.discardKeys()
	cause := rejectionCauses[payload[0]]
	s.dialer.reportRejection(&peerRejection{cause: cause, message: fmt.Sprintf("%s %q %v: %v: %s",
		s.peer.Kind, s.peer.Name, ErrRejectedByPeer, cause, strings.ToValidUTF8(string(payload[1:]), ""))})
}

// peerRejection matches ErrRejectedByPeer. It wraps only its cause, so that errors.Unwrap returns that.
type peerRejection struct {
	cause   error
	message string
}

func (r *peerRejection) Error() string        { return r.message }
func (r *peerRejection) Unwrap() error        { return r.cause }
func (r *peerRejection) Is(target error) bool { return target == ErrRejectedByPeer }

// checkCompatibility checks the version and the overlay ID that follow the prefix of an initiation
// or a refusal.
func (e *Endpoint) checkCompatibility(fields []byte) error {
	if version := fields[0]; version != wire.HandshakeVersion {
		return fmt.Errorf("%w: the peer uses version %d, expected %d", ErrWrongVersion, version, wire.HandshakeVersion)
	}
	if overlayID, expected := wire.ID(fields[1:]), e.config.Credentials.OverlayID; overlayID != expected {
		return fmt.Errorf("%w: the peer belongs to overlay %s, expected %s", identity.ErrWrongOverlay, overlayID, expected)
	}
	return nil
}
