package browser_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/presence"
)

func TestSilentPageIsSuspendedOnlyIfItsBrowserAnswers(t *testing.T) {
	t.Parallel()
	cluster, talkerCredentials, listenerCredentials := startCall(t)
	url := cluster.ListURLs()[0]
	frozen := dialGateway(t, url)
	frozen.sendHello(3, frozen.signDelegation(talkerCredentials))
	ignorePing := func(context.Context, []byte) bool { return false }
	uncovered := dialGatewayWithOptions(t, url, &websocket.DialOptions{OnPingReceived: ignorePing})
	uncovered.sendHello(3, uncovered.signDelegation(listenerCredentials))
	for _, page := range []testPage{frozen, uncovered} {
		page.readUntil(`"joined"`)
		page.sendText(`{"type":"mode","mode":"primary"}`)
		go func() {
			for err := error(nil); err == nil; {
				_, _, err = page.socket.Read(page.ctx)
			}
		}()
	}
	waitForStates := func(talker, listener presence.State) {
		require.Eventually(t, func() bool {
			group, _ := cluster.Servers()[0].Admin.ShowGroup(t.Context(), "north")
			hasState := func(name string, state presence.State) bool {
				return slices.ContainsFunc(group.Presence, func(member presence.Member) bool {
					return member.Handset == name && member.State == state && member.ContactAgeMillis != nil &&
						!member.IsSoundUnknown
				})
			}
			return hasState("talker", talker) && hasState("listener", listener)
		}, testTimeout, 100*time.Millisecond, "expected %s and %s", talker, listener)
	}
	waitForStates(presence.Suspended, presence.Offline)
	frozen.sendText(`{"type":"ping"}`)
	uncovered.sendText(`{"type":"ping","output":"sound_off"}`)
	waitForStates(presence.Listening, presence.SoundOff)
}
