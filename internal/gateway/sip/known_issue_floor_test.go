package sip

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/gateway/sip/mcptt"
	"ringtalk/internal/testing/knownissue"
)

func TestConsoleLearnsOfAHoldWithoutFrames(t *testing.T) {
	network := startNetwork(t)
	network.native.acquireFloor(t, client.PriorityNormal)
	console := connectCaller(t, network.gateway, testGroup)
	messages, err := mcptt.ParseMessages(receiveValue(t, console.control.datagrams))
	require.NoError(t, err)
	knownissue.ExpectFailure(t, "clients-206", func(t knownissue.T) { assert.Equal(t, mcptt.FloorTaken, messages[0].Type) })
}
