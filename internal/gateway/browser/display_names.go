package browser

import (
	"encoding/json"
	"net/http"
	"net/url"
	"strings"
	"time"

	"ringtalk/client"
)

// Every listener asks for a new talker's name at once. Through the admin API, each call would cost a goroutine,
// two signature operations and a read of a range, so the pages of one loop share a read of the directory.

const (
	displayNamesPath = "/v1/display-names?"
	// displayNameRetention covers the differences between the links of a burst's listeners. A page keeps an answer for
	// minutes, so a longer one would hide a change from somebody who has just made it.
	displayNameRetention = 150 * time.Millisecond
)

// nameLookup is one read of display names. It belongs to a pageLoop's goroutine.
type nameLookup struct {
	// answer is nil during the read, which ends by calling the waiters.
	answer  json.RawMessage
	waiters []func()
}

// prepareNameLookup returns the operation that answers call, or nil if the admin API must. It does not block.
func (s *session) prepareNameLookup(call pageMessage) func(*client.InlineHandset) {
	query, isLookup := strings.CutPrefix(call.Path, displayNamesPath)
	isPermitted := s.verifiedIdentity.Load() != nil && s.isConnected.Load() && s.nameLookupCount.Load() < maxConcurrentCalls
	if !isLookup || call.Method != http.MethodGet || len(query) > maxInlineTextBytes || !isPermitted {
		return nil
	}
	id := call.ID
	return func(*client.InlineHandset) {
		lookup := s.loop.nameLookups[query]
		if lookup == nil {
			lookup = s.loop.startNameLookup(&s.page.gateway.config, query)
		}
		sendAnswer := func() {
			s.nameLookupCount.Add(-1)
			s.page.sendReply(id, lookup.answer, nil)
		}
		if s.nameLookupCount.Add(1); lookup.answer == nil {
			lookup.waiters = append(lookup.waiters, sendAnswer)
		} else {
			sendAnswer()
		}
	}
}

func (l *pageLoop) startNameLookup(config *Config, query string) *nameLookup {
	lookup := &nameLookup{}
	l.nameLookups[query] = lookup
	finish := func(displayNames map[string]string) {
		lookup.answer, _ = json.Marshal(displayNames) // Strings always encode.
		for _, sendAnswer := range lookup.waiters {
			sendAnswer()
		}
		l.NewTimer(func() { delete(l.nameLookups, query) }).ResetAfter(displayNameRetention)
	}
	parameters, _ := url.ParseQuery(query) // Like the admin API, it skips malformed ones.
	fetch := func() {
		config.Node.FetchDisplayNames(parameters["name"], func(displayNames map[string]string) {
			l.GetEventLoop().PostAsync(func() { finish(displayNames) })
		})
	}
	config.Port.Loop().PostAsync(func() { config.Port.Invoke(fetch) })
	return lookup
}
