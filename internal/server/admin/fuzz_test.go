package admin

import (
	"net/http"
	"net/url"
	"testing"

	"ringtalk/internal/network/httpapi"

	"github.com/stretchr/testify/require"
)

func FuzzParseRecordingFilter(f *testing.F) {
	f.Add("group=north&talker=bo&from=2030-01-02T15:04:05Z&to=2030-01-02T15:04:05.5Z")
	f.Add("groups=north")
	f.Fuzz(func(t *testing.T, query string) {
		_, err := parseRecordingFilter(&request{Request: &http.Request{URL: &url.URL{RawQuery: query}}})
		if err != nil {
			require.Equal(t, http.StatusBadRequest, httpapi.GetStatus(err))
		}
	})
}
