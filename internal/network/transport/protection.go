package transport

import (
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
)

// A peer of an earlier release discards a datagram with machine.ProtectedFlag or machine.AudioFlag.
// A server therefore adds a KindAcceptsProtected message to its datagrams with a clock record, and
// only a peer that has received one under its current keys sets those flags.

// appendProtectionOffer appends that message to an unsealed datagram, if there is room for it.
func (e *Endpoint) appendProtectionOffer(buffer []byte) []byte {
	if !e.isServer || len(buffer)+maxRecordHeaderSize > maxUnsealedSize {
		return buffer
	}
	return appendRecord(buffer, wire.KindAcceptsProtected, nil)
}

func (s *Session) handleProtectionOffer([]byte) { s.sendKeys.acceptsProtected = true }

// mergeOptions returns the options of a datagram after a message with other is added to it.
func (o SendOptions) mergeOptions(other SendOptions) SendOptions {
	return SendOptions{
		IsDeferrable: o.IsDeferrable && other.IsDeferrable,
		IsProtected:  o.IsProtected || other.IsProtected,
		isAudio:      o.isAudio || other.isAudio,
	}
}

// selectFlags returns the flags of a datagram that is sent under keys. Only servers offer
// protection, so the offer to a server proves that both ends are servers.
func (e *Endpoint) selectFlags(keys *sessionKeys, options SendOptions) (flags packetType) {
	if options.IsDeferrable {
		flags |= machine.DeferrableFlag
	}
	switch {
	case !keys.acceptsProtected:
	case options.IsProtected || e.isServer:
		flags |= machine.ProtectedFlag
	case options.isAudio && !options.IsDeferrable:
		flags |= machine.AudioFlag
	}
	return flags
}
