package sip

import (
	"bytes"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/netip"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/icholy/digest"
)

const (
	digestRealm   = "ringtalk"
	nonceLifetime = time.Minute
	// maxUsedNonces bounds the replay cache, and so the calls that start within nonceLifetime.
	maxUsedNonces = 65536
)

var (
	errNoCredentials = errors.New("no digest credentials")
	errStaleNonce    = errors.New("nonce is expired, used or not issued to this address")
	errWrongPassword = errors.New("unknown user or wrong password")
)

// authenticator implements SIP digest authentication with MD5. It is safe for concurrent use.
// A nonce carries its expiry and a MAC over the caller's address, so a challenge needs no state.
type authenticator struct {
	passwords map[string]string
	nonceKey  []byte
	startTime time.Time

	mutex sync.Mutex
	// usedNonces maps each nonce that started a call to its expiry.
	usedNonces map[string]time.Time
}

func newAuthenticator(passwords map[string]string) *authenticator {
	return &authenticator{
		passwords:  passwords,
		nonceKey:   []byte(rand.Text()),
		startTime:  time.Now(),
		usedNonces: make(map[string]time.Time),
	}
}

// buildChallenge returns the header of a 401 response to source. With isStale, the phone retries without
// asking its user for the password.
func (a *authenticator) buildChallenge(source netip.Addr, isStale bool) sip.Header {
	expiry := time.Since(a.startTime) + nonceLifetime
	challenge := digest.Challenge{
		Realm:     digestRealm,
		Nonce:     a.signNonce(strconv.FormatInt(int64(expiry), 10), source),
		Stale:     isStale,
		Algorithm: "MD5",
		QOP:       []string{"auth"},
	}
	return sip.NewHeader("WWW-Authenticate", challenge.String())
}

func (a *authenticator) signNonce(expiry string, source netip.Addr) string {
	mac := hmac.New(sha256.New, a.nonceKey)
	fmt.Fprintln(mac, expiry, source)
	return fmt.Sprintf("%s.%x", expiry, mac.Sum(nil)[:16])
}

// verifyRequest returns the account's name and the nonce if request answers a current challenge. It accepts a digest
// without qop (RFC 3261, section 22.4), and a user name with a domain.
func (a *authenticator) verifyRequest(request *sip.Request, source netip.Addr) (account, nonce string, err error) {
	credentials := findCredentials(request)
	if credentials == nil {
		return "", "", errNoCredentials
	}
	expiryText, _, _ := strings.Cut(credentials.Nonce, ".")
	expiry, err := strconv.ParseInt(expiryText, 10, 64)
	if err != nil || time.Since(a.startTime) > time.Duration(expiry) ||
		!hmac.Equal([]byte(credentials.Nonce), []byte(a.signNonce(expiryText, source))) {
		return "", "", errStaleNonce
	}
	account = credentials.Username
	if _, isKnown := a.passwords[account]; !isKnown {
		account, _, _ = strings.Cut(account, "@")
	}
	password, isKnown := a.passwords[account]
	expected, err := digest.Digest(&digest.Challenge{
		Realm: digestRealm, Nonce: credentials.Nonce, Algorithm: credentials.Algorithm,
		QOP: strings.Fields(credentials.QOP),
	}, digest.Options{
		Method:   request.Method.String(),
		URI:      credentials.URI,
		GetBody:  func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(request.Body())), nil },
		Count:    credentials.Nc,
		Cnonce:   credentials.Cnonce,
		Username: credentials.Username,
		Password: password,
	})
	if err != nil || !hmac.Equal([]byte(strings.ToLower(credentials.Response)), []byte(expected.Response)) || !isKnown {
		return "", "", fmt.Errorf("user %q: %w", credentials.Username, errWrongPassword)
	}
	return account, credentials.Nonce, nil
}

// findCredentials returns the last ones for digestRealm, or nil. A request may also have those of other realms, and a
// phone may append its answer to a stale challenge to the earlier one.
func findCredentials(request *sip.Request) (found *digest.Credentials) {
	for _, header := range request.GetHeaders("Authorization") {
		if credentials, err := digest.ParseCredentials(header.Value()); err == nil && credentials.Realm == digestRealm {
			found = credentials
		}
	}
	return found
}

// consumeNonce reports whether a verified nonce may start a call. Each may do so once, because the
// digest covers neither the SDP nor the dialog of the request.
func (a *authenticator) consumeNonce(nonce string) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now := time.Now()
	maps.DeleteFunc(a.usedNonces, func(_ string, expiry time.Time) bool { return now.After(expiry) })
	if _, isUsed := a.usedNonces[nonce]; isUsed || len(a.usedNonces) >= maxUsedNonces {
		return false
	}
	a.usedNonces[nonce] = now.Add(nonceLifetime)
	return true
}
