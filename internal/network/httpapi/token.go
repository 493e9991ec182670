package httpapi

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"ringtalk/internal/base/identity"
)

const (
	// MaxTokenLifetime is the longest validity of a bearer token.
	MaxTokenLifetime = 24 * time.Hour
	// requestTokenLifetime is the validity of a token for one request, and so the tolerated
	// difference between the wall clocks of client and server.
	requestTokenLifetime = 10 * time.Minute
	// tokenSignaturePrefix separates tokens from anything else that the key signs.
	tokenSignaturePrefix = "ringtalk bearer token v1\x00"
)

var (
	tokenEncoding     = base64.RawURLEncoding
	errMalformedToken = errors.New("bearer token is malformed")
)

// tokenClaims is the signed part of a token. A token is verified with the CA's public key alone,
// so the API can authenticate a request while no range has a majority.
type tokenClaims struct {
	Certificate []byte `json:"certificate"`
	ExpiresAt   int64  `json:"expires_at"`
	// RequestDigest, if present, restricts the token to one method, path and body.
	RequestDigest []byte `json:"request_digest,omitempty"`
}

// Token is a verified bearer token.
type Token struct {
	Subject       identity.Identity
	requestDigest []byte
}

// IssueToken returns a bearer token that authenticates any request until expiresAt.
func IssueToken(credentials *identity.Credentials, expiresAt time.Time) string {
	return signToken(credentials, expiresAt, nil)
}

func signToken(credentials *identity.Credentials, expiresAt time.Time, requestDigest []byte) string {
	// Byte slices and an integer always encode.
	claims, _ := json.Marshal(tokenClaims{credentials.Certificate.Marshal(), expiresAt.Unix(), requestDigest})
	payload := tokenEncoding.EncodeToString(claims)
	return payload + "." + tokenEncoding.EncodeToString(credentials.Sign([]byte(tokenSignaturePrefix+payload)))
}

// VerifyToken checks a token against the overlay of verifier. It does not check revocation.
func VerifyToken(text string, verifier *identity.Credentials, now time.Time) (Token, error) {
	payload, encodedSignature, _ := strings.Cut(text, ".")
	encodedClaims, claimsErr := tokenEncoding.DecodeString(payload)
	signature, signatureErr := tokenEncoding.DecodeString(encodedSignature)
	var claims tokenClaims
	if errors.Join(claimsErr, signatureErr, json.Unmarshal(encodedClaims, &claims)) != nil {
		return Token{}, errMalformedToken
	}
	certificate, err := identity.ParseCertificate(claims.Certificate)
	if err != nil {
		return Token{}, err
	}
	if err := verifier.VerifyPeer(certificate, now); err != nil {
		return Token{}, err
	}
	if !certificate.VerifySignature([]byte(tokenSignaturePrefix+payload), signature) {
		return Token{}, fmt.Errorf("bearer token is not signed by the key of %q", certificate.Name)
	}
	expiresAt := time.Unix(claims.ExpiresAt, 0).UTC()
	if remaining := expiresAt.Sub(now); remaining < 0 || remaining > MaxTokenLifetime+requestTokenLifetime {
		return Token{}, fmt.Errorf("bearer token of %q expires at %s, which is not within %s after the server's time %s",
			certificate.Name, expiresAt.Format(time.RFC3339), MaxTokenLifetime, now.UTC().Format(time.RFC3339))
	}
	return Token{Subject: certificate.Identity, requestDigest: claims.RequestDigest}, nil
}

// IsBoundToRequest reports whether the token covers only one method, path and body.
func (t Token) IsBoundToRequest() bool { return len(t.requestDigest) > 0 }

// CoversRequest reports whether the token may be used for the request. path includes the query.
func (t Token) CoversRequest(method, path string, body []byte) bool {
	return !t.IsBoundToRequest() || bytes.Equal(t.requestDigest, digestRequest(method, path, body))
}

func digestRequest(method, path string, body []byte) []byte {
	digest := sha256.New()
	fmt.Fprintf(digest, "%s %s\n", method, path)
	digest.Write(body)
	return digest.Sum(nil)
}
