package wire

// Kinds by which a handset that cannot reach a server's UDP address finds its host name and HTTP listener.
const (
	// KindServerURLRequest goes from a handset to any server. The payload is a server's "ip:port".
	KindServerURLRequest = firstOverlayKind + 24 + iota
	// KindServerURLResponse repeats that text, followed by a space and the server's base URL.
	KindServerURLResponse
)
