package identity_test

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
)

func TestDelegationIsShortLivedAndNeedsTheHandsetKey(t *testing.T) {
	now := time.Now()
	authority, err := identity.NewAuthority(rand.Reader)
	require.NoError(t, err)
	issue := func(name string, kind identity.Kind) *identity.Credentials {
		credentials, err := authority.Issue(rand.Reader, now, identity.Request{Name: name, Kind: kind})
		require.NoError(t, err)
		return credentials
	}
	delegate := func(subject, signer *identity.Credentials, start time.Time) (*identity.Credentials, error) {
		request, err := identity.NewDelegationRequest(rand.Reader, start)
		require.NoError(t, err)
		return request.Complete(subject.Certificate.Marshal(), signer.Sign(request.Message()), authority.PublicKeys())
	}
	alice, server := issue("alice", identity.KindHandset), issue("north-1", identity.KindServer)

	delegated, err := delegate(alice, alice, now)
	require.NoError(t, err)
	parsed, err := identity.ParseCertificate(delegated.Certificate.Marshal())
	require.NoError(t, err)
	assert.True(t, parsed.IsDelegated)
	assert.Equal(t, []any{alice.ID, alice.IssuedAt}, []any{parsed.ID, parsed.IssuedAt})
	require.NoError(t, server.VerifyPeer(parsed, now))
	assert.ErrorIs(t, server.VerifyPeer(parsed, now.Add(identity.DelegationLifetime+time.Second)), identity.ErrExpired)

	postdated, err := delegate(alice, alice, now.Add(24*time.Hour))
	require.NoError(t, err)
	assert.ErrorIs(t, server.VerifyPeer(postdated.Certificate, now), identity.ErrUntrusted)
	_, err = delegate(alice, delegated, now)
	assert.ErrorIs(t, err, identity.ErrUntrusted, "the gateway's key signs for the handset")
	_, err = delegate(delegated, delegated, now)
	assert.ErrorIs(t, err, identity.ErrMalformed, "a delegation is delegated again")
	_, err = delegate(server, server, now)
	assert.ErrorIs(t, err, identity.ErrMalformed)
}
