package browser

import (
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
)

func TestReplyFragmentsAreValidTextAndBounded(t *testing.T) {
	const content = `{"name":"Grüße 🚒"}`
	for size := uint32(1); size <= uint32(len(content)); size++ {
		var replies unreadReplies
		require.NoError(t, replies.addReply(1, []byte(content)))
		received := ""
		for isLast := false; !isLast; {
			var fragment []byte
			fragment, isLast = replies.takeFragment(1, size)
			require.True(t, utf8.Valid(fragment), "size %d", size)
			received += string(fragment)
		}
		require.Equal(t, content, received)
		require.Empty(t, replies.remainders)
	}
	var replies unreadReplies
	require.NoError(t, replies.addReply(1, make([]byte, maxUnreadReplyBytes)))
	require.ErrorContains(t, replies.addReply(2, []byte(content)), "unread replies exceed")
}
