package browser

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"unicode/utf8"

	"github.com/coder/websocket"
)

// A large message crosses the page's link in fragments, one at a time and of the size that the page selects. As a
// whole it would delay pings and audio until the page regards the connection as failed.

// maxUnreadReplyBytes bounds the fragments that one page has not read yet. It holds the largest reply.
const maxUnreadReplyBytes = 48 << 20

// An update of the alarms above maxWholeUpdateBytes is read like a reply with alarmUpdateID, which no call has.
const (
	maxWholeUpdateBytes = 8 << 10
	alarmUpdateID       = -1
)

type fragmentFields struct {
	// FragmentSize belongs to a call and to "read_reply". With zero, the reply is one message.
	FragmentSize uint32 `json:"fragmentSize"`
	// Text and IsLast belong to "fragment".
	Text   string `json:"text"`
	IsLast bool   `json:"isLast"`
}

// unreadReplies has the remainders of encoded replies by call ID. It is safe for concurrent use.
type unreadReplies struct {
	mutex      sync.Mutex
	remainders map[int][]byte
}

func (r *unreadReplies) addReply(id int, content []byte) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	byteCount := len(content)
	for _, remainder := range r.remainders {
		byteCount += cap(remainder)
	}
	if byteCount > maxUnreadReplyBytes || len(r.remainders) >= maxConcurrentCalls {
		return fmt.Errorf("the page's unread replies exceed %d bytes or %d calls", maxUnreadReplyBytes, maxConcurrentCalls)
	}
	if r.remainders == nil {
		r.remainders = map[int][]byte{}
	}
	r.remainders[id] = content
	return nil
}

func (r *unreadReplies) hasReply(id int) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.remainders[id] != nil
}

// takeFragment removes size bytes from a reply, or up to three more to end at a character's boundary.
func (r *unreadReplies) takeFragment(id int, size uint32) (fragment []byte, isLast bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	remainder := r.remainders[id]
	end := int(min(uint64(size), uint64(len(remainder))))
	for end < len(remainder) && !utf8.RuneStart(remainder[end]) {
		end++
	}
	if end == len(remainder) {
		delete(r.remainders, id)
		return remainder, true
	}
	r.remainders[id] = remainder[end:]
	return remainder[:end], false
}

// sendCallResult sends the reply to call, or its first fragment.
func (s *session) sendCallResult(call pageMessage, body any) error {
	content, err := json.Marshal(gatewayMessage{"type": "reply", "id": call.ID, "body": body})
	if err != nil {
		return err
	}
	if call.FragmentSize == 0 || uint64(len(content)) <= uint64(call.FragmentSize) {
		s.page.socket.Send(websocket.MessageText, content)
		return nil
	}
	if err := s.replies.addReply(call.ID, content); err != nil {
		return err
	}
	s.sendReplyFragment(call.ID, call.FragmentSize)
	return nil
}

func (s *session) sendReplyFragment(id int, size uint32) {
	if id == alarmUpdateID { // The next update must not overtake the last fragment.
		s.alarmUpdateMutex.Lock()
		defer s.alarmUpdateMutex.Unlock()
	}
	fragment, isLast := s.replies.takeFragment(id, size)
	s.page.sendMessage(gatewayMessage{"type": "reply", "id": id, "fragment": string(fragment), "isLast": isLast})
	if isLast && id == alarmUpdateID {
		s.page.gateway.alarms.requestRound()
	}
}

func (s *session) hasUnreadAlarmUpdate() bool {
	s.alarmUpdateMutex.Lock()
	defer s.alarmUpdateMutex.Unlock()
	return s.replies.hasReply(alarmUpdateID)
}

func (m *encodedMessage) isLarge() bool { return m.plainSize > maxWholeUpdateBytes }

// sendAlarmUpdate does not modify update. The caller sends no further large update while this one is unread.
func (s *session) sendAlarmUpdate(update *encodedMessage) {
	content, isLarge := update.content, update.isLarge()
	if isLarge && len(content) <= maxWholeUpdateBytes {
		// The page reads a message without effect instead, so that a surge still sends one update per round trip.
		s.page.socket.Queue(websocket.MessageText, content)
		content = keepaliveMessage
	}
	if isLarge && s.replies.addReply(alarmUpdateID, content) == nil {
		s.page.sendMessage(gatewayMessage{"type": "large_message", "id": alarmUpdateID})
	} else {
		s.page.socket.Send(websocket.MessageText, content)
	}
}

// receiveFragment confirms a fragment, and executes the page's message after its last one.
func (s *session) receiveFragment(ctx context.Context, fragment pageMessage) error {
	limit := maxMessageSize
	if s.isAuthenticated.Load() {
		limit = maxAuthenticatedMessageSize
	}
	if s.partialMessage = append(s.partialMessage, fragment.Text...); len(s.partialMessage) > limit {
		return fmt.Errorf("the fragments of a message exceed %d bytes", limit)
	}
	s.page.sendReply(fragment.ID, nil, nil)
	if !fragment.IsLast {
		return nil
	}
	message, err := parsePageMessage(s.partialMessage)
	if s.partialMessage = nil; err != nil {
		return err
	}
	if message.Type == "fragment" {
		return errors.New("a fragmented message must not be a fragment")
	}
	return s.handleMessage(ctx, message)
}
