package mumble

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/inputfile"
)

const (
	credentialsExtension, passwordExtension = ".credentials", ".password"
	// passwordLength characters have 100 random bits. They need no slow hash, which would delay the logins that
	// follow the crash of another gateway.
	passwordLength, passwordGroupLength = 20, 5
	hashPrefix                          = "sha256:"

	// After maxLoginFailures, one address may try one user name once per loginFailureInterval.
	maxLoginFailures     = 5
	loginFailureInterval = 10 * time.Second
	maxLimitedLogins     = 10000
)

type passwordHash [sha256.Size]byte

// hashPassword ignores case and hyphens, because passwords are typed on phones.
func hashPassword(password string) passwordHash {
	return sha256.Sum256([]byte(strings.ToLower(strings.ReplaceAll(strings.TrimSpace(password), "-", ""))))
}

func (h passwordHash) matchesPassword(password string) bool {
	actual := hashPassword(password)
	return subtle.ConstantTimeCompare(h[:], actual[:]) == 1
}

// ResetPassword generates the password of the account with credentialsFile, and saves only its hash.
func ResetPassword(credentialsFile string) (userName, password string, err error) {
	if !strings.HasSuffix(credentialsFile, credentialsExtension) {
		return "", "", fmt.Errorf("the name of %s does not end in %s", credentialsFile, credentialsExtension)
	}
	credentials, err := loadHandsetCredentials(credentialsFile)
	if err != nil {
		return "", "", err
	}
	var groups []string
	for group := range slices.Chunk([]byte(strings.ToLower(rand.Text()[:passwordLength])), passwordGroupLength) {
		groups = append(groups, string(group))
	}
	password = strings.Join(groups, "-")
	content := fmt.Appendf(nil, "%s%x\n", hashPrefix, hashPassword(password))
	return credentials.Name, password, identity.WriteSecretFile(getPasswordPath(credentialsFile), content)
}

func getPasswordPath(credentialsFile string) string {
	return strings.TrimSuffix(credentialsFile, credentialsExtension) + passwordExtension
}

func loadHandsetCredentials(path string) (*client.Credentials, error) {
	credentials, err := client.LoadCredentials(path)
	if err == nil && credentials.IsServer() {
		return nil, fmt.Errorf("%s holds the credentials of a server", path)
	}
	return credentials, err
}

func loadPasswordHash(credentialsFile string) (hash passwordHash, err error) {
	path := getPasswordPath(credentialsFile)
	content, err := inputfile.ReadText(path)
	if err != nil {
		return hash, fmt.Errorf("%w; run ringtalk mumble password", err)
	}
	digits, hasPrefix := strings.CutPrefix(strings.TrimSpace(string(content)), hashPrefix)
	decoded, err := hex.DecodeString(digits)
	if !hasPrefix || err != nil || len(decoded) != len(hash) {
		return hash, fmt.Errorf("%s has no password hash; run ringtalk mumble password", path)
	}
	return passwordHash(decoded), nil
}

// loginKey includes the user name, so that a wrong password does not lock out the other users behind one NAT.
type loginKey struct {
	network  netip.Prefix
	userName string
}

// loginLimiter limits failed logins. The zero value is valid, and it is safe for concurrent use.
type loginLimiter struct {
	mutex    sync.Mutex
	failures map[loginKey]*rate.Limiter
}

// checkLogin calls verify unless source has failed too often with userName, and counts its error.
func (l *loginLimiter) checkLogin(now time.Time, source netip.Addr, userName string, verify func() error) error {
	network, _ := source.Prefix(min(source.BitLen(), 64)) // One IPv6 host can have a whole /64.
	key := loginKey{network, userName}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if failures := l.failures[key]; failures != nil && failures.TokensAt(now) < 1 {
		return fmt.Errorf("too many wrong passwords for user %q; try again in %s", userName, loginFailureInterval)
	}
	err := verify()
	if err != nil {
		l.getFailures(key).AllowN(now, 1)
	}
	return err
}

// getFailures replaces a random entry at maxLimitedLogins.
func (l *loginLimiter) getFailures(key loginKey) *rate.Limiter {
	if l.failures == nil {
		l.failures = map[loginKey]*rate.Limiter{}
	}
	if l.failures[key] == nil {
		for evicted := range l.failures {
			if len(l.failures) < maxLimitedLogins {
				break
			}
			delete(l.failures, evicted)
		}
		l.failures[key] = rate.NewLimiter(rate.Every(loginFailureInterval), maxLoginFailures)
	}
	return l.failures[key]
}
