package nat

import (
	"os"
	"testing"
)

// requireConversation checks that each of the two members hears the other.
func requireConversation(t *testing.T, first, second *member) {
	t.Helper()
	for _, pair := range [][2]*member{{first, second}, {second, first}} {
		talker, listener := pair[0], pair[1]
		expectedCount := listener.directFrameCount.Load() + 25
		talker.talkUntil(t, func() bool { return listener.directFrameCount.Load() >= expectedCount })
	}
}

func TestServerWithSeveralAddressesAnswersThroughFilteringNAT(t *testing.T) {
	if os.Getenv(isolatedVariable) == "" {
		runIsolated(t)
		return
	}
	// The route to each router has the source 203.0.113.1, which neither handset uses.
	runScript(t, publicScript+"ip address add 198.51.100.1/32 dev lo; ip address add 198.51.100.2/32 dev lo")
	runScript(t, routerScript, "advertised", "2", "")
	runScript(t, routerScript, "other", "3", "")
	cluster, loop := startServers(t, []string{"advertised", "other"}, "198.51.100.1:7000"), startLoop(t)
	requireConversation(t,
		startMember(t, cluster, loop, "advertised", "198.51.100.1:7000"), startMember(t, cluster, loop, "other", "198.51.100.2:7000"))
}
