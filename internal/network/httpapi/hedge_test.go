package httpapi

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHedgedRequestPrefersACompleteViewAndAwaitsNoDeadServer(t *testing.T) {
	t.Parallel()
	partial := startServer(t, "partial", 0, http.Header{PartialViewHeader: {"cut off"}})
	for expected, urls := range map[string][]string{
		"complete": {partial, startPausedServer(t, "http"), startServer(t, "complete", 50*time.Millisecond, nil)},
		"partial":  {startPausedServer(t, "http"), startPausedServer(t, "http"), partial},
	} {
		var causes []string
		caller, err := NewCaller(CallerConfig{URLs: urls, OnPartialView: func(cause string) { causes = append(causes, cause) }})
		require.NoError(t, err)
		var name string
		require.NoError(t, caller.GetHedged(t.Context(), "/v1/status", &name, Hedge{Delay: time.Millisecond}))
		require.Equal(t, expected, name)
		require.Equal(t, expected == "partial", len(causes) == 1)
		require.EqualValues(t, 2, caller.preferredIndex.Load())
	}
}
