package browser

import (
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"time"
)

const (
	displayNamesPath = "/v1/display-names?"
	// displayNameLifetime covers the requests of all listeners of a burst.
	displayNameLifetime = 2 * time.Second
	// maxSharedPathLength admits any request for one name.
	maxSharedPathLength = 512
)

// fetchDisplayNames shares the admin API's answer for path among the pages of this overlay. Every listener asks
// for a new talker's name at once, and each call would cost four signature operations and a read of a range.
func (s *session) fetchDisplayNames(ctx context.Context, path string) (json.RawMessage, error) {
	fetch := func() (json.RawMessage, error) { return s.admin.callAPI(ctx, http.MethodGet, path, "", nil) }
	if s.verifiedIdentity.Load() == nil {
		s.verifyIdentity()
	}
	if s.verifiedIdentity.Load() == nil || !s.isConnected.Load() || len(path) > maxSharedPathLength {
		return fetch()
	}
	answers := &s.page.gateway.displayNames
	shared, isOfOtherCall := answers.LoadOrStore(path, sync.OnceValues(fetch))
	if !isOfOtherCall {
		time.AfterFunc(displayNameLifetime, func() { answers.Delete(path) })
	}
	answer, err := shared.(func() (json.RawMessage, error))()
	if err != nil && isOfOtherCall {
		return fetch() // The error may concern only the other page.
	}
	return answer, err
}
