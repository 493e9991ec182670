package transport

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
)

// The handshake negotiates the protocol version in fields that a peer of version 1 ignores:
//
//   - The initiation ends with a version field, after its padding.
//   - The response to such an initiation has a version field before the certificate.
//   - The high byte of the confirmation's handshake number repeats the dialer's version, less one. That
//     authenticates the initiation's field, so that its removal cannot lower the session's version.
//
// From version 3 on, the response's version field is followed by the milliseconds for which the initiation was queued,
// and the initiation's by as many bytes of padding. The earlier layouts remain so that such a peer learns why it is
// rejected.
const (
	queueTimeSize = 2
	// versionMarker starts a version field. No certificate starts with it.
	versionMarker         = 0
	versionFieldSize      = 2
	handshakeVersionShift = 24
)

// ProtocolVersion returns the highest version that this endpoint announces.
func (e *Endpoint) ProtocolVersion() wire.ProtocolVersion { return e.config.ProtocolVersion }

// ProtocolVersion returns the highest version that both sides support, or zero before the first handshake.
// It is set before the OnEstablished observers run, and can change when the peer restarts.
func (s *Session) ProtocolVersion() wire.ProtocolVersion { return s.protocolVersion }

// RequireServerVersion closes the sessions of the servers below version, and rejects their handshakes from now on.
func (e *Endpoint) RequireServerVersion(version wire.ProtocolVersion) {
	e.minServerVersion = version
	for _, session := range e.listSessions(func(s *Session) bool { return s.isPeerServer && s.protocolVersion < version }) {
		session.Close()
	}
}

// checkProtocolVersion returns an error that wraps ErrWrongVersion if peerVersion is too low for peer.
func (e *Endpoint) checkProtocolVersion(peer identity.Identity, peerVersion wire.ProtocolVersion) error {
	required := wire.MinProtocolVersion
	if peer.IsServer() {
		required = max(required, e.minServerVersion)
	}
	if peerVersion < required {
		return fmt.Errorf("%w: version %d is below the minimum of %d; upgrade %s %q",
			ErrWrongVersion, peerVersion, required, peer.Kind, peer.Name)
	}
	return nil
}

func appendVersionField(buffer []byte, version wire.ProtocolVersion) []byte {
	if version == wire.ProtocolVersion1 {
		return buffer
	}
	return append(buffer, versionMarker, byte(version))
}

// cutVersionField removes the version field from the start of fields, if there is one.
func cutVersionField(fields []byte) (_ wire.ProtocolVersion, rest []byte) {
	if len(fields) < versionFieldSize || fields[0] != versionMarker {
		return wire.ProtocolVersion1, fields
	}
	return max(wire.ProtocolVersion(fields[1]), wire.ProtocolVersion1), fields[versionFieldSize:]
}

func appendQueueTime(buffer []byte, version wire.ProtocolVersion, queueTime time.Duration) []byte {
	if version < wire.ProtocolVersion3 {
		return buffer
	}
	return binary.BigEndian.AppendUint16(buffer, uint16(min(queueTime.Milliseconds(), math.MaxUint16)))
}

// cutQueueTime removes the queue time from the start of fields. It reports false if version requires one that is missing.
func cutQueueTime(fields []byte, version wire.ProtocolVersion) (_ time.Duration, rest []byte, isValid bool) {
	if version < wire.ProtocolVersion3 || len(fields) < queueTimeSize {
		return 0, fields, version < wire.ProtocolVersion3
	}
	return time.Duration(binary.BigEndian.Uint16(fields)) * time.Millisecond, fields[queueTimeSize:], true
}

func computeInitialHandshakeNumber(version wire.ProtocolVersion) uint32 {
	return uint32(version-wire.ProtocolVersion1) << handshakeVersionShift
}

func parseHandshakeVersion(handshakeNumber uint32) wire.ProtocolVersion {
	return wire.ProtocolVersion(handshakeNumber>>handshakeVersionShift) + wire.ProtocolVersion1
}
