package sip

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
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

// buildChallenge returns the 401 response to request. With isStale, the phone retries without
// asking its user for the password.
func (a *authenticator) buildChallenge(request *sip.Request, isStale bool) *sip.Response {
	expiry := time.Since(a.startTime) + nonceLifetime
	challenge := digest.Challenge{
		Realm:     digestRealm,
		Nonce:     a.signNonce(strconv.FormatInt(int64(expiry), 10), request),
		Stale:     isStale,
		Algorithm: "MD5",
		QOP:       []string{"auth"},
	}
	return buildResponse(request, sip.StatusUnauthorized, sip.NewHeader("WWW-Authenticate", challenge.String()))
}

func (a *authenticator) signNonce(expiry string, request *sip.Request) string {
	mac := hmac.New(sha256.New, a.nonceKey)
	fmt.Fprintln(mac, expiry, getSourceAddress(request))
	return fmt.Sprintf("%s.%x", expiry, mac.Sum(nil)[:16])
}

// verifyRequest returns the credentials of request if they answer a current challenge.
func (a *authenticator) verifyRequest(request *sip.Request) (*digest.Credentials, error) {
	header := request.GetHeader("Authorization")
	if header == nil {
		return nil, errNoCredentials
	}
	credentials, err := digest.ParseCredentials(header.Value())
	if err != nil || credentials.Realm != digestRealm {
		return nil, errNoCredentials
	}
	expiryText, _, _ := strings.Cut(credentials.Nonce, ".")
	expiry, err := strconv.ParseInt(expiryText, 10, 64)
	if err != nil || time.Since(a.startTime) > time.Duration(expiry) ||
		!hmac.Equal([]byte(credentials.Nonce), []byte(a.signNonce(expiryText, request))) {
		return nil, errStaleNonce
	}
	password, isKnown := a.passwords[credentials.Username]
	expected, err := digest.Digest(&digest.Challenge{
		Realm: digestRealm, Nonce: credentials.Nonce, QOP: []string{"auth"},
	}, digest.Options{
		Method:   request.Method.String(),
		URI:      credentials.URI,
		Count:    credentials.Nc,
		Cnonce:   credentials.Cnonce,
		Username: credentials.Username,
		Password: password,
	})
	if err != nil || !hmac.Equal([]byte(credentials.Response), []byte(expected.Response)) || !isKnown {
		return nil, fmt.Errorf("user %q: %w", credentials.Username, errWrongPassword)
	}
	return credentials, nil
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

// getSourceAddress returns the IP address from which request arrived.
func getSourceAddress(request *sip.Request) netip.Addr {
	source, _ := netip.ParseAddrPort(request.Source()) // The transport sets a numeric address.
	return source.Addr()
}
