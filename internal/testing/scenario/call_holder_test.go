package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/recording/query"
	"ringtalk/internal/testing/sim"
)

func TestNextHolderOfANameGetsNoCallFromClocksThatWereAhead(t *testing.T) {
	f := startCallFixture(t, sim.Config{ServerCount: 3})
	caller, callee, server := f.members[0], f.members[1], f.Servers[0]
	f.changeHandsets(directory.HandsetChange{Name: callee.Name()})
	f.stepServerClocks(2 * directoryservice.CallExpiryMargin)
	earlier := f.storeCallBurst(caller, callee)
	f.stepServerClocks(-2 * directoryservice.CallExpiryMargin)

	f.changeHandsets(directory.HandsetChange{Name: callee.Name(), Mode: directory.ModeDelete})
	outcomes, _ := awaitCall(f.fixture, server.Call, func(done func([]directory.Outcome, error)) {
		change := directory.HandsetChange{Name: callee.Name(), IssueCode: true}
		server.Node.Directory.ChangeHandsets("test", []directory.HandsetChange{change}, func(outcomes []directory.Outcome) { done(outcomes, nil) })
	})
	_, err := awaitCall(f.fixture, server.Call, func(done func(directory.Approval, error)) {
		server.Node.Directory.RedeemCode(outcomes[0].EnrollmentCode, []byte("key"), done)
	})
	require.NoError(t, err)
	f.RunFor(2 * time.Second)
	later := f.storeCallBurst(caller, callee)

	page, err := f.search(query.Request{Group: f.group.Name})
	require.NoError(t, err)
	require.Len(t, page.Recordings, 2)
	for name, expected := range map[string][]uint64{caller.Name(): {earlier.Token, later.Token}, callee.Name(): {later.Token}} {
		var bursts []*wire.BurstInfo
		for _, entry := range page.Recordings {
			bursts = append(bursts, &wire.BurstInfo{
				Group: entry.Group, Token: entry.Token, GroupVersion: 1, HolderVersions: entry.HolderVersions[:],
			})
		}
		peer := caller.Credentials.Identity
		peer.Name = name
		entitled, err := awaitCall(f.fixture, server.Call, func(done func([]*wire.BurstInfo, error)) {
			server.Node.Recordings.Queries.Access.SelectEntitled(peer, directory.Entitlement{{First: 1, Last: 1}}, bursts, done)
		})
		require.NoError(t, err)
		var tokens []uint64
		for _, info := range entitled {
			tokens = append(tokens, info.Token)
		}
		require.ElementsMatch(t, expected, tokens, name)
	}
}
