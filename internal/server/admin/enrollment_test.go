package admin_test

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/network/httpapi"
)

func TestRenewalNeedsThePrivateKeyAndIsAudited(t *testing.T) {
	f, ctx := startDirectoryFixture(t, localcluster.Config{}), t.Context()
	credentials := f.enrollHandset("dana", "operator")
	own := (*identity.Credentials)(credentials)
	delegation, err := identity.NewDelegationRequest(rand.Reader, time.Now())
	require.NoError(t, err)
	delegated, err := delegation.Complete(own.Certificate.Marshal(), own.Sign(delegation.Message()), own.AuthorityKeys)
	require.NoError(t, err)
	body, err := json.Marshal(httpapi.CertificateRequest{PublicKey: delegated.PublicKey[:]})
	require.NoError(t, err)

	for _, path := range []string{httpapi.RenewalPath, "/v1/own-revocation"} {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, f.enrollment.URLs[0]+path, bytes.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+httpapi.IssueToken(own, time.Now().Add(time.Minute)))
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		response.Body.Close()
		assert.Equal(t, http.StatusUnauthorized, response.StatusCode)
		err = f.newClient((*client.Credentials)(delegated)).Call(ctx, http.MethodPost, path, json.RawMessage(body), nil)
		assert.ErrorContains(t, err, "the handset's own key")
	}
	_, err = client.Renew(ctx, f.enrollment, credentials)
	require.NoError(t, err)
	entries, err := f.ListAudit(ctx, audit.Filter{Actor: "dana"})
	require.NoError(t, err)
	require.Len(t, entries, 2)
	assert.Equal(t, "handset.renew", entries[0].Action)
}

func TestCrewReadsDisplayNames(t *testing.T) {
	f := startDirectoryFixture(t, localcluster.Config{})
	f.changeHandset(directory.HandsetChange{Name: "0042", DisplayName: new("Ann O'Neil, Jr.")})
	var names map[string]string
	require.NoError(t, f.newClient(f.enrollHandset("bob", "")).Call(t.Context(), http.MethodGet, "/v1/display-names?name=0042&name=bob&name=x", nil, &names))
	assert.Equal(t, map[string]string{"0042": "Ann O'Neil, Jr."}, names)
}
