package sip

import (
	"log/slog"
	"testing"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/server/admin"
	"ringtalk/internal/testing/clustertest"
)

// stalledStore returns from Save only when it is closed.
type stalledStore chan struct{}

func (stalledStore) Load() ([]byte, error) { return nil, nil }

func (s stalledStore) Save([]byte) error {
	<-s
	return nil
}

func TestStalledDiskDelaysNoAlarmOrSpeech(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{ServerCount: 1})
	require.NoError(t, cluster.PutGroup(t.Context(), testGroup, testUser, nativeUser))
	credentials, err := cluster.IssueHandset(testUser, identity.RoleCrew)
	require.NoError(t, err)
	network := &network{cluster: cluster, native: connectNativeHandset(t, cluster)}
	network.gateway = createGateway(t, credentials, cluster.ListAddressStrings(), slog.Default())
	store := make(stalledStore)
	defer close(store)
	network.gateway.handsets[testUser].alarmStore = store
	runGateway(t, network.gateway)

	first := connectCaller(t, network.gateway, "*9south")
	raised := network.waitForAlarm(t, "south", false)
	reference := admin.AlarmReference{Handset: testUser, ID: raised.ID, Sequence: raised.Sequence}
	_, err = cluster.Servers()[0].Admin.AcknowledgeAlarm(t.Context(), reference)
	require.NoError(t, err)
	first.waitForAudioPackets(50)
	first.sendRequest(sip.BYE, "")

	console := connectCaller(t, network.gateway, testGroup)
	console.acquireFloor()
	require.Equal(t, sip.StatusOK, console.sendRequest(sip.INFO, "Signal=9").StatusCode)
	network.waitForAlarm(t, testGroup, false)
	network.requireCompleteUplink(t, console)
}
