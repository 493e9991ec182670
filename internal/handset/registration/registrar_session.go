package registration

import "ringtalk/internal/network/transport"

// GetRegistrar returns the session to the replica of the handset's record that has accepted it, or nil.
func (r *Registration) GetRegistrar() *transport.Session {
	if !r.isRegistered {
		return nil
	}
	return r.registrar
}
