package authority

import (
	"bytes"
	"crypto/rand"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/network/httpapi"
)

// signRenewal returns the request that a client with credentials sends.
func signRenewal(t *testing.T, credentials *identity.Credentials, publicKey []byte) SignedRenewal {
	renewals := make(chan SignedRenewal, 1)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		renewals <- SignedRenewal{strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer "), body}
		_, _ = io.WriteString(writer, "{}")
	}))
	defer server.Close()
	caller, err := httpapi.NewCaller(httpapi.CallerConfig{URLs: []string{server.URL}, Credentials: credentials})
	require.NoError(t, err)
	request := httpapi.CertificateRequest{PublicKey: publicKey}
	require.NoError(t, caller.Call(t.Context(), http.MethodPost, httpapi.RenewalPath, request, &struct{}{}))
	return <-renewals
}

func TestForwardedRenewalNeedsTheHandsetsOwnSignature(t *testing.T) {
	authority, err := identity.NewAuthority(rand.Reader)
	require.NoError(t, err)
	handset, err := authority.Issue(rand.Reader, time.Now(), identity.Request{Name: "alice", Kind: identity.KindHandset})
	require.NoError(t, err)
	server, err := authority.Issue(rand.Reader, time.Now(), identity.Request{Name: "north-1", Kind: identity.KindServer})
	require.NoError(t, err)
	valid := signRenewal(t, handset, handset.PublicKey[:])
	subject, publicKey, err := valid.verifyRequest(server, time.Now())
	require.NoError(t, err)
	require.Equal(t, handset.Name, subject.Name)
	require.Equal(t, handset.PublicKey, publicKey)

	fromServer := signRenewal(t, server, server.PublicKey[:])
	for name, invalid := range map[string]SignedRenewal{
		"replaced public key": {valid.BearerToken, fromServer.Body},
		"unbound token":       {httpapi.IssueToken(handset, time.Now().Add(time.Minute)), valid.Body},
		"no token":            {"", valid.Body},
		"server certificate":  fromServer,
		"short public key":    signRenewal(t, handset, bytes.Repeat([]byte{1}, 3)),
	} {
		_, _, err := invalid.verifyRequest(server, time.Now())
		require.Error(t, err, name)
	}
}

func TestSameKeyRenewalNeedsAValidHandsetCertificate(t *testing.T) {
	issueCredentials := func(authority *identity.Authority, kind identity.Kind) *identity.Credentials {
		credentials, err := authority.Issue(rand.Reader, time.Now(), identity.Request{Name: "alice", Kind: kind})
		require.NoError(t, err)
		return credentials
	}
	authority, err := identity.NewAuthority(rand.Reader)
	require.NoError(t, err)
	otherAuthority, err := identity.NewAuthority(rand.Reader)
	require.NoError(t, err)
	handset, server := issueCredentials(authority, identity.KindHandset), issueCredentials(authority, identity.KindServer)
	valid := handset.Certificate.Marshal()
	certificate, err := verifyHandsetCertificate(valid, server, time.Now())
	require.NoError(t, err)
	require.Equal(t, handset.PublicKey, certificate.PublicKey)

	_, err = verifyHandsetCertificate(valid, server, handset.ExpiresAt.Add(time.Second))
	require.ErrorIs(t, err, identity.ErrExpired)
	for name, invalid := range map[string][]byte{
		"replaced public key": bytes.Replace(valid, handset.PublicKey[:], server.PublicKey[:], 1),
		"server certificate":  server.Certificate.Marshal(),
		"other overlay":       issueCredentials(otherAuthority, identity.KindHandset).Certificate.Marshal(),
		"empty":               nil,
	} {
		_, err := verifyHandsetCertificate(invalid, server, time.Now())
		require.Error(t, err, name)
	}
}
