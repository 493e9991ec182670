package transport

import (
	"ringtalk/internal/base/machine"
)

// mergeOptions returns the options of a datagram after a message with other is added to it.
func (o SendOptions) mergeOptions(other SendOptions) SendOptions {
	return SendOptions{
		IsDeferrable: o.IsDeferrable && other.IsDeferrable,
		IsProtected:  o.IsProtected || other.IsProtected,
		isAudio:      o.isAudio || other.isAudio,
		priority:     max(o.priority, other.priority),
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
