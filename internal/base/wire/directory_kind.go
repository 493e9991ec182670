package wire

// Kinds of the directory's messages. Each carries the message of the same name in directory.proto.
const (
	KindRegistrationRequest = firstDirectoryKind + iota
	KindRegistrationResponse
	KindPresenceRequest
	KindPresenceResponse
	KindRevocationStatus
	KindRevocationList
	KindDeregistration   // Handset to server, with an empty payload.
	KindRegistrarHint    // Server to handset. The payload is the ID of a server that may have lost its registrations.
	KindRegistrarFailure // From a server of protocol version 3. The payload is a RegistrarAddress with only the ID.
	KindProxiedRequest   // ProxiedRequest
	KindProxiedMessage   // ProxiedMessage
)

// IsAfter reports whether r is a later revision than other. A nil revision is the earliest.
func (r *DirectoryRevision) IsAfter(other *DirectoryRevision) bool {
	if r.GetGeneration() != other.GetGeneration() {
		return r.GetGeneration() > other.GetGeneration()
	}
	return r.GetVersion() > other.GetVersion()
}
