package sip

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"testing"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/media/subscription"
	"ringtalk/internal/testing/clustertest"
)

// listPressCounts returns the number of presses of each alarm that testUser's handset repeats or has saved.
func listPressCounts(t *testing.T, gateway *Gateway) (pressCounts []int) {
	account := gateway.handsets[testUser]
	listener := &groupListener{group: "\x00test", onEvent: func(client.Event) {}, cancel: func(error) {}}
	handset, err := account.attachListener(listener)
	require.NoError(t, err)
	defer account.detachListener(listener)
	for _, alarm := range handset.OwnAlarms() {
		pressCounts = append(pressCounts, alarm.PressCount)
	}
	return pressCounts
}

// writeKey sends an INFO request with sequence as its CSeq, and does not wait for the response.
func (c *caller) writeKey(sequence int, key byte) {
	c.sequence, c.branch = sequence, fmt.Sprint("key", sequence)
	c.writeRequest(sip.INFO, fmt.Sprintf("Signal=%c", key))
}

func (s testSocket) waitForPrefix(t *testing.T, prefix string) []byte {
	t.Helper()
	return receiveMatch(t, s.datagrams, func(datagram []byte) bool { return bytes.HasPrefix(datagram, []byte(prefix)) })
}

func TestUnsavedAlarmOutlastsFurtherCalls(t *testing.T) {
	t.Setenv("STATE_DIRECTORY", os.DevNull)
	gateway, _ := startGateway(t, issueCredentials(t), []string{clustertest.ReserveAddress(t)})
	for _, dialed := range []string{"*9north", "*9south", "*9north"} {
		connectCaller(t, gateway, dialed).sendRequest(sip.BYE, "")
	}
	require.Equal(t, []int{2, 1}, listPressCounts(t, gateway))
}

func TestEmergencyCallDuringShutdownIsSaved(t *testing.T) {
	t.Parallel()
	gateway, stop := startGateway(t, issueCredentials(t), []string{clustertest.ReserveAddress(t)})
	gateway.activeCalls.Add(1) // Like a call whose BYE is not answered.
	defer gateway.activeCalls.Done()
	stop()
	<-gateway.callContext.Done()
	phone := newCaller(t, gateway, "*9north")
	require.Equal(t, sip.StatusServiceUnavailable, phone.sendAuthenticated(sip.INVITE, phone.buildOffer()).StatusCode)
	require.Equal(t, []int{1}, listPressCounts(t, gateway))
}

func TestEmergencyNeedsNoReadableCredentialsFileOrValidGroup(t *testing.T) {
	gateway := startIsolatedGateway(t)
	path := gateway.handsets[testUser].credentialsFile
	require.NoError(t, os.Rename(path, path+".moved"))
	for _, dialed := range []string{"*9north", "*9%zz"} {
		phone := newCaller(t, gateway, dialed)
		require.False(t, phone.sendAuthenticated(sip.INVITE, phone.buildOffer()).IsSuccess())
	}
	require.NoError(t, os.Rename(path+".moved", path))
	require.Equal(t, []int{1, 1}, listPressCounts(t, gateway))
}

func TestEmergencyReinviteRaisesAlarm(t *testing.T) {
	gateway := startIsolatedGateway(t)
	phone := connectCaller(t, gateway, "*9north")
	require.Equal(t, sip.StatusOK, phone.sendRequest(sip.INVITE, phone.buildOffer()).StatusCode)
	require.Equal(t, sip.StatusOK, phone.sendRequest(sip.INVITE, phone.buildOffer(), "Priority: emergency").StatusCode)
	require.Equal(t, sip.StatusNotAcceptableHere, phone.sendRequest(sip.INVITE, "v=0", "Priority: emergency").StatusCode)
	require.Equal(t, []int{3}, listPressCounts(t, gateway))
}

func TestEachEmergencyKeyRaisesOnePress(t *testing.T) {
	gateway := startIsolatedGateway(t)
	phone := newCaller(t, gateway, "*9north")
	offer := bytes.Replace([]byte(phone.buildOffer()), []byte("m=application"), []byte("a=recvonly\r\nm=application"), 1)
	require.Equal(t, sip.StatusOK, phone.sendAuthenticated(sip.INVITE, string(offer)).StatusCode)
	const keyCount = 10
	for index := range keyCount {
		phone.writeKey(10+2*index, '9')
		phone.writeKey(11+2*index, '*')
	}
	phone.writeKey(10, '9') // A retransmission.
	phone.writeKey(9, '9')  // A key that later keys overtook.
	phone.sequence = 100
	require.Equal(t, sip.StatusOK, phone.sendRequest(sip.INFO, "").StatusCode)
	require.Equal(t, []int{1 + keyCount + 1}, listPressCounts(t, gateway))

	phone.sequence = 50
	require.Equal(t, sip.StatusInternalServerError, phone.sendRequest(sip.INFO, "Signal=0").StatusCode)

	phone.writeKey(200, '9')
	phone.sequence, phone.branch = 201, rand.Text()
	phone.writeRequest(sip.BYE, "")
	receiveMatch(t, phone.signalling.datagrams, func(datagram []byte) bool { return bytes.Contains(datagram, []byte("200 INFO")) })
	require.Equal(t, []int{1 + keyCount + 2}, listPressCounts(t, gateway))
}

func TestEmergencyCallAboveTheAccountsLimitIsRejectedAfterItsAlarm(t *testing.T) {
	t.Parallel()
	gateway, _ := startGateway(t, issueCredentials(t), []string{clustertest.ReserveAddress(t)})
	account := gateway.handsets[testUser]
	for index := range subscription.MaxGroupsPerHandset {
		listener := &groupListener{group: fmt.Sprint("group-", index), onEvent: func(client.Event) {}, cancel: func(error) {}}
		_, err := account.attachListener(listener)
		require.NoError(t, err)
		t.Cleanup(func() { account.detachListener(listener) })
	}
	phone := newCaller(t, gateway, "*9north")
	require.Equal(t, sip.StatusServiceUnavailable, phone.sendAuthenticated(sip.INVITE, phone.buildOffer()).StatusCode)
	connectCaller(t, gateway, "*9")
	require.NoError(t, account.useHandset(func(handset *client.Handset) error {
		require.Equal(t, "north", handset.OwnAlarms()[0].Group)
		return nil
	}))
}
