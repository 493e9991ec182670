package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/testing/simnet"
)

// connectOutdatedServer adds a server that dials f.server and has the revision of no stamp.
func (f *fixture) connectOutdatedServer() *testNode {
	outdated := f.addNode(simnet.HostConfig{Name: "outdated"}, identity.KindServer)
	outdated.SetStampCheck(func(*Session, Stamp) bool { return false })
	outdated.Dial(f.server.host.Address(), wire.ID{})
	f.RunFor(time.Second)
	return outdated
}

func TestFirstDatagramOfAnAcceptedSessionHasTheStamp(t *testing.T) {
	f := newFixture(t, 1)
	f.server.RaiseStamp(Stamp{1})
	f.server.OnEstablished(func(session *Session) { session.Send(kindText, []byte("first")) })
	outdated := f.connectOutdatedServer()
	assert.Empty(t, outdated.texts)
	assert.Equal(t, 1, outdated.countDrops(DropUnauthorized))
}

func TestCoalescedDatagramTakesNoMessageOfALaterStamp(t *testing.T) {
	f := newFixture(t, 1)
	outdated := f.connectOutdatedServer()
	for range flushBurst + 1 {
		f.server.session.Send(kindText, []byte("earlier"))
		f.RunFor(time.Microsecond)
	}
	require.NotNil(t, f.server.session.buffer)
	f.server.RaiseStamp(Stamp{1})
	f.server.session.Send(kindText, []byte("later"))
	f.RunFor(time.Second)
	assert.Len(t, outdated.texts, flushBurst+1)
	assert.NotContains(t, outdated.texts, "later")
}
