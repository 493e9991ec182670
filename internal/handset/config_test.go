package handset

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/identity"
)

// The first handshake with these credentials would panic, so the test starts no handset.
func TestCredentialsWithoutPrivateKeyAreInvalid(t *testing.T) {
	config := Config{Credentials: &identity.Credentials{}, Servers: []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:7400")}}
	err := config.validate()
	assert.Error(t, err)
}
