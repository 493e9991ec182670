package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestAlarmOfACutOffServerThatIsNoHubReachesTheConsoleWithoutItsSender(t *testing.T) {
	f := startRingWithHubs(t)
	console := f.addConsole(0)
	isolated, _ := f.selectOriginAndHubs()
	for _, peer := range slices.DeleteFunc(slices.Clone(f.Servers), func(server *sim.Server) bool { return server == isolated }) {
		f.Block(isolated.Host, peer.Host)
	}
	raiseAtServer(isolated)
	f.RunFor(time.Second)
	knownissue.ExpectFailure(t, "K96", func(t knownissue.T) { assert.Equal(t, 1, countOpenAlarms(console)) })
}

func TestSlowJoinReportsABurstAfterWrongClocksAndARestartOfEveryServer(t *testing.T) {
	events := missBurstWithWrongClocks(t, func(f *recordingFixture) { f.InjectServerFault(workload.ActionKill, f.Servers...).End() })
	knownissue.ExpectFailure(t, "K16", func(t knownissue.T) { assert.Len(t, events, 1) })
}
