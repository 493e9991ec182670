package wire

// Kinds of the operator's requests between servers.
const (
	KindOperationRequest Kind = firstOperationKind + iota
	KindOperationReply
	KindForwardedInterval
)

// Kinds by which a handset renews its certificate inside its session, which proves its current key.
const (
	KindRenewalRequest  = firstOperationKind + 8 + iota // The public key to certify
	KindRenewalResponse                                 // httpapi.CertificateResponse, as JSON
	KindRenewalRefusal                                  // The reason, as text
)
