package sip

import (
	"strings"
	"testing"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/gateway/sip/mcptt"
)

func TestFloorMessagesStateThePermittedPriority(t *testing.T) {
	network := startNetwork(t)
	require.NoError(t, network.cluster.Servers()[0].Admin.PutGroups(t.Context(), []directory.GroupChange{{
		Name: testGroup, Members: []directory.MemberSpec{{Name: testUser, MaxPriority: 1}, {Name: nativeUser}},
	}}))
	console := newCaller(t, network.gateway, testGroup)
	offer := strings.Replace(console.buildOffer(), "a=fmtp:MCPTT mc_queueing\r\n", "", 1)
	require.Equal(t, sip.StatusOK, console.sendAuthenticated(sip.INVITE, offer).StatusCode)
	network.native.acquireFloor(t, client.PriorityNormal)
	network.native.sendFrames(t, createFrames("native", 10))
	console.waitForFloorMessage(mcptt.FloorTaken)

	emergency := mcptt.NewUint16Field(mcptt.FieldIndicator, mcptt.IndicatorEmergency)
	console.sendFloorMessage(mcptt.FloorRequest, emergency)
	require.EqualValues(t, mcptt.DenyFloorTaken, console.waitForFloorMessage(mcptt.FloorDeny).GetUint16(mcptt.FieldRejectCause))

	network.native.Release(testGroup)
	console.waitForFloorMessage(mcptt.FloorIdle)
	console.sendFloorMessage(mcptt.FloorRequest, emergency)
	granted := console.waitForFloorMessage(mcptt.FloorGranted)
	require.Zero(t, granted.GetUint16(mcptt.FieldPriority))
	require.EqualValues(t, mcptt.IndicatorNormal, granted.GetUint16(mcptt.FieldIndicator))
}
