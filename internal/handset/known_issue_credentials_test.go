package handset

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/testing/knownissue"
)

// The first handshake with these credentials would panic, so the test starts no handset.
func TestCredentialsWithoutPrivateKeyAreInvalid(t *testing.T) {
	config := Config{Credentials: &identity.Credentials{}, Servers: []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:7400")}}
	err := config.validate()
	knownissue.ExpectFailure(t, "clients-21", func(t knownissue.T) { assert.Error(t, err) })
}
