package httpapi

import (
	"crypto/rand"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
)

// issueCredentials returns the credentials of an operator and a crew member of a new overlay.
func issueCredentials(t testing.TB) (operator, crew *identity.Credentials) {
	t.Helper()
	authority, err := identity.NewAuthority(rand.Reader)
	require.NoError(t, err)
	operator, err = authority.Issue(rand.Reader, time.Now(), identity.Request{Name: "olivia", Kind: identity.KindHandset, Role: identity.RoleOperator})
	require.NoError(t, err)
	crew, err = authority.Issue(rand.Reader, time.Now(), identity.Request{Name: "alice", Kind: identity.KindHandset})
	require.NoError(t, err)
	return operator, crew
}

func TestVerifyToken(t *testing.T) {
	operator, crew := issueCredentials(t)
	otherOverlayOperator, _ := issueCredentials(t)
	wrongKey := *operator
	wrongKey.PrivateKey = crew.PrivateKey
	now := time.Now()
	expiresAt := now.Add(time.Hour)

	token, err := VerifyToken(IssueToken(operator, expiresAt), crew, now)
	require.NoError(t, err)
	assert.Equal(t, operator.Identity, token.Subject)
	for text, expectedText := range map[string]string{
		"": "malformed",
		IssueToken(otherOverlayOperator, expiresAt): "wrong overlay",
		IssueToken(&wrongKey, expiresAt):            `not signed by the key of "olivia"`,
		IssueToken(operator, now.Add(-time.Minute)): "the server's time",
		IssueToken(operator, now.Add(48*time.Hour)): "the server's time",
	} {
		_, err := VerifyToken(text, crew, now)
		assert.ErrorContains(t, err, expectedText)
	}
	afterExpiry := operator.ExpiresAt.Add(time.Second)
	_, err = VerifyToken(IssueToken(operator, afterExpiry.Add(time.Hour)), crew, afterExpiry)
	assert.ErrorIs(t, err, identity.ErrExpired)
}

func TestRequestTokenCoversOneRequest(t *testing.T) {
	operator, _ := issueCredentials(t)
	text := signToken(operator, time.Now().Add(time.Minute), digestRequest("POST", "/v1/groups/north", []byte("{}")))
	token, err := VerifyToken(text, operator, time.Now())
	require.NoError(t, err)
	assert.True(t, token.CoversRequest("POST", "/v1/groups/north", []byte("{}")))
	assert.False(t, token.CoversRequest("DELETE", "/v1/groups/north", []byte("{}")))
	assert.False(t, token.CoversRequest("POST", "/v1/groups/south", []byte("{}")))
	assert.False(t, token.CoversRequest("POST", "/v1/groups/north", []byte("[]")))
}

func TestCallerFailover(t *testing.T) {
	const abortedConnection = 0
	for name, test := range map[string]struct {
		statuses                             []int
		expectedStatus, expectedRequestCount int
	}{
		"aborted connection": {[]int{abortedConnection, 200}, 0, 2},
		"no CA key":          {[]int{501, 501, 501, 200}, 0, 4},
		"minority partition": {[]int{503, 200}, 0, 2},
		"no majority":        {[]int{503, 503, 200}, 503, 2},
		"refusal":            {[]int{409, 200}, 409, 1},
	} {
		t.Run(name, func(t *testing.T) {
			var config CallerConfig
			var requestCount atomic.Int64
			for _, status := range test.statuses {
				server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
					if requestCount.Add(1); status == abortedConnection {
						panic(http.ErrAbortHandler)
					}
					writer.WriteHeader(status)
					_, _ = io.WriteString(writer, "{}")
				}))
				t.Cleanup(server.Close)
				config.URLs = append(config.URLs, server.URL)
			}
			caller, err := NewCaller(config)
			require.NoError(t, err)
			err = caller.Call(t.Context(), http.MethodPost, "/v1/groups/north", nil, nil)
			assert.Equal(t, test.expectedStatus == 0, err == nil)
			assert.Equal(t, test.expectedStatus, GetStatus(err))
			assert.EqualValues(t, test.expectedRequestCount, requestCount.Load())
		})
	}
}

func TestCallerRejectsURLWithoutScheme(t *testing.T) {
	_, err := NewCaller(CallerConfig{URLs: []string{"server-1:7443"}})
	assert.ErrorContains(t, err, `"server-1:7443" is not of the form https://host:port`)
}

func FuzzVerifyToken(f *testing.F) {
	operator, _ := issueCredentials(f)
	f.Add(IssueToken(operator, time.Now().Add(time.Hour)))
	f.Fuzz(func(t *testing.T, text string) {
		if token, err := VerifyToken(text, operator, time.Now()); err == nil {
			require.Equal(t, operator.Identity, token.Subject)
		}
	})
}
