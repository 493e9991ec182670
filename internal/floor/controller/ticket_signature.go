package controller

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
)

// The secret of a fallback group is in one site and in no backup. So the granting server also signs the group's tickets,
// and every server can authenticate them by the overlay's CA, even after the loss of all servers.

// ticketSignatureContext separates these signatures from the others of the same key.
const ticketSignatureContext = "ringtalk ticket\x00"

// getTicketSigner returns nil unless the tickets of state need a signature.
func (s *Service) getTicketSigner(state *wire.FloorState) *identity.Credentials {
	if !wire.ParseID(state.Group).IsFallbackGroup() || s.ring.ClusterVersion() < wire.ProtocolVersion5 {
		return nil
	}
	return s.endpoint.Credentials()
}

// appendServerSignature adds BurstInfo.TicketSignature to the encoding of a definition.
func appendServerSignature(encoded []byte, signer *identity.Credentials) []byte {
	signature := signer.Sign(append([]byte(ticketSignatureContext), encoded...))
	return append(encoded, encodeSignatureField(slices.Concat(signature, signer.Certificate.Marshal()))...)
}

func encodeSignatureField(signature []byte) []byte {
	return mustMarshal(&wire.BurstInfo{TicketSignature: signature})
}

// verifyServerSignature returns the definition in ticket and its signer, or nil unless it is of the fallback group with
// the ID group, and a server of the overlay of own has signed it.
func verifyServerSignature(
	own *identity.Credentials, group wire.ID, ticket []byte,
) (*wire.BurstInfo, identity.Identity) {
	definition, field := splitTicket(ticket)
	if len(field) < ed25519.SignatureSize || !group.IsFallbackGroup() || wire.GroupID(definition.Group) != group {
		return nil, identity.Identity{}
	}
	signed, isLastField := bytes.CutSuffix(ticket[:len(ticket)-ticketTagSize], encodeSignatureField(field))
	signer, err := identity.ParseCertificate(field[ed25519.SignatureSize:])
	if !isLastField || err != nil || !signer.IsServer() ||
		own.VerifyPeer(signer, time.UnixMilli(definition.StartedAtMs)) != nil ||
		!signer.VerifySignature(append([]byte(ticketSignatureContext), signed...), field[:ed25519.SignatureSize]) {
		return nil, identity.Identity{}
	}
	return definition, signer.Identity
}

// isTrustedSigner accepts a lost server for lostGroupTimeout after its revocation, so that its talkers can upload.
func (s *Service) isTrustedSigner(signer identity.Identity) bool {
	isLongRevoked := func(validFrom time.Time) bool {
		return signer.IssuedAt.Before(validFrom) && s.ring.MeasureAge(validFrom) >= lostGroupTimeout
	}
	return !isLongRevoked(s.directory.GetServersValidFrom()) &&
		!isLongRevoked(time.Unix(s.directory.GetServerMinIssuedAtS(signer.Name), 0))
}
