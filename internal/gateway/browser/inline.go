package browser

import (
	"time"

	"ringtalk/client"
	"ringtalk/internal/network/pagelink"
)

// A page's frequent messages go from its link straight to its event loop. Waking the goroutine that reads would cost
// several times as much as handling them.

// maxInlineTextBytes exceeds each of those messages, and bounds the time for which the link's caller parses.
const maxInlineTextBytes = 256

// tryHandleInline is the link's inline handler. It leaves any invalid message to the goroutine that reads.
func (s *session) tryHandleInline(message pagelink.Message) (isTaken bool) {
	var operation func(*client.InlineHandset)
	if message.IsBinary {
		operation, _ = s.prepareFrame(message.Content)
	} else if len(message.Content) <= maxInlineTextBytes {
		if parsed, err := parsePageMessage(message.Content); err == nil {
			operation = s.prepareCommand(parsed)
		}
	}
	if operation == nil {
		return false
	}
	s.page.receivedAt.Store(int64(client.Now()))
	return s.handset.TryPost(operation)
}

// prepareCommand returns nil for a message whose handling may block.
func (s *session) prepareCommand(message pageMessage) func(*client.InlineHandset) {
	group, token, frameCount := message.Group, message.Token, message.FrameCount
	switch {
	case message.Type == "played":
		return func(inline *client.InlineHandset) { inline.ReportPlayed(group, token, frameCount) }
	case message.Type == "confirm_end":
		return func(inline *client.InlineHandset) { inline.ConfirmEnd(group, token) }
	case message.Type == "ping" && message.Output == "" && s.user.isListening.Load() && !s.page.isDelegationDue():
		sentAt, ping := message.SentAt, message.pingFields
		return func(*client.InlineHandset) { s.answerPing(sentAt, ping) }
	case message.Type == "call":
		return s.prepareNameLookup(message)
	}
	return nil
}

func (p *page) isDelegationDue() bool {
	return time.Since(*p.delegationRequestedAt.Load()) >= delegationInterval
}
