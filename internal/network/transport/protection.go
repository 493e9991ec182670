package transport

import (
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
)

// appendProtectionOffer appends a KindAcceptsProtected message to a server's unsealed datagram, if it fits.
// A peer of version 1 sets machine.ProtectedFlag and machine.AudioFlag only after it has received one.
func (s *Session) appendProtectionOffer(buffer []byte) []byte {
	isRequired := s.endpoint.isServer && s.protocolVersion == wire.ProtocolVersion1
	if !isRequired || len(buffer)+maxRecordHeaderSize > maxUnsealedSize {
		return buffer
	}
	return appendRecord(buffer, wire.KindAcceptsProtected, nil)
}

// mergeOptions returns the options of a datagram after a message with other is added to it.
func (o SendOptions) mergeOptions(other SendOptions) SendOptions {
	return SendOptions{
		IsDeferrable: o.IsDeferrable && other.IsDeferrable,
		IsProtected:  o.IsProtected || other.IsProtected,
		isAudio:      o.isAudio || other.isAudio,
	}
}

// selectFlags returns the flags that select the peer's receive queue for a datagram with options.
func (s *Session) selectFlags(options SendOptions) (flags packetType) {
	if options.IsDeferrable {
		flags |= machine.DeferrableFlag
	}
	switch {
	case !s.isPeerServer:
	case options.IsProtected || s.endpoint.isServer:
		flags |= machine.ProtectedFlag
	case options.isAudio && !options.IsDeferrable:
		flags |= machine.AudioFlag
	}
	return flags
}
