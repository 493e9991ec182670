package client

import (
	"crypto/rand"
	"encoding/json"
	"testing"
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/network/httpapi"

	"github.com/stretchr/testify/require"
)

func FuzzDecodeRenewed(f *testing.F) {
	authority, err := identity.NewAuthority(rand.Reader)
	require.NoError(f, err)
	current, err := authority.Issue(rand.Reader, time.Now(), identity.Request{Name: "bo", Kind: identity.KindHandset})
	require.NoError(f, err)
	encoded, err := json.Marshal(httpapi.CertificateResponse{
		Certificate: current.Certificate.Marshal(), AuthorityKeys: current.AuthorityKeys,
	})
	require.NoError(f, err)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if renewed, err := decodeRenewed(encoded, (*Credentials)(current)); err == nil {
			require.Equal(t, current.PublicKey, renewed.PublicKey)
		}
	})
}

// Parsing resolves no host name.
func FuzzParseServerList(f *testing.F) {
	f.Add("127.0.0.1:7400", "localhost:7400")
	f.Add("[::1]:7400", "localhost")
	f.Fuzz(func(t *testing.T, first, second string) {
		if list, err := parseServerList(Config{Servers: []string{first, second}}); err != nil {
			require.ErrorIs(t, err, ErrInvalidConfig)
		} else {
			require.Equal(t, 2, len(list.literals)+len(list.resolvers))
		}
	})
}
