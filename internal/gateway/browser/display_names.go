package browser

import (
	"context"
	"encoding/json"
	"net/http"
	"time"
)

const (
	displayNamesPath = "/v1/display-names?"
	// displayNameRetention covers the differences between the links of a burst's listeners. A page keeps an answer for
	// minutes, so a longer one would hide a change from somebody who has just made it.
	displayNameRetention = 150 * time.Millisecond
)

// fetchDisplayNames joins a call for path that another page of this overlay has in progress. Every listener asks
// for a new talker's name at once, and each call would cost four signature operations and a read of a range.
func (s *session) fetchDisplayNames(ctx context.Context, path string) (any, error) {
	gateway := s.page.gateway
	fetch := func() (any, error) { return s.admin.callAPI(ctx, http.MethodGet, path, "", nil) }
	if s.verifiedIdentity.Load() == nil {
		s.verifyIdentity()
	}
	if !s.maySharePublicAnswers() {
		return fetch()
	}
	answer, err, isShared := gateway.displayNameCalls.Do(path, func() (any, error) {
		answer, err := fetch()
		if err == nil {
			gateway.recentNames.Store(path, answer)
			time.AfterFunc(displayNameRetention, func() { gateway.recentNames.Delete(path) })
		}
		return answer, err
	})
	if err != nil && isShared {
		return fetch() // The error may concern only the other page.
	}
	return answer, err
}

func (s *session) maySharePublicAnswers() bool {
	return s.verifiedIdentity.Load() != nil && s.isConnected.Load()
}

// findRecentNames returns the answer that another page has just got to call, or nil. It does not block.
func (s *session) findRecentNames(call pageMessage) json.RawMessage {
	stored, _ := s.page.gateway.recentNames.Load(call.Path)
	names, _ := stored.(json.RawMessage)
	if call.Method != http.MethodGet || len(names) > maxInlineTextBytes || !s.maySharePublicAnswers() {
		return nil
	}
	return names
}
