package replica

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
)

// encodeLargeSnapshot returns a snapshot of r in which the counter's last command is content.
func encodeLargeSnapshot(r *Range, byteCount int) (exported, content []byte) {
	state, content := r.captureSnapshot(), make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	state.modules[0].State = append(state.modules[0].State[:counterStateSize], content...)
	return state.encode(0, 1), content
}

func countImportParts(r *Range) int {
	return len(r.findStateMachine(uint32(wire.ModuleImportParts)).(*importParts).parts)
}

func TestImportAboveTheCommandLimitSurvivesTheRestartOfItsLeader(t *testing.T) {
	c, leader, importer, _ := startRange(t)
	exported, content := encodeLargeSnapshot(leader.GetRange(0), MaxCommandSize+1)
	result := &outcome{}
	importer.computer.Call(func() { importer.ImportRange(0, exported, result.setError) })
	c.waitUntil(time.Minute, func() bool { return countImportParts(importer.GetRange(0)) >= 5 })
	c.powerOffServers(leader)
	c.network.RunFor(2 * time.Second)
	c.bootServers(leader)
	c.waitUntil(2*time.Minute, func() bool { return result.isDone })
	require.NoError(t, result.err)
	c.waitForConvergence(time.Minute)
	for _, server := range c.servers {
		require.True(t, bytes.Equal(content, getCounter(server.GetRange(0)).lastCommand))
		require.Zero(t, countImportParts(server.GetRange(0)))
	}
}

func TestUnfinishedImportChangesNothingAndExpires(t *testing.T) {
	c, leader, importer, _ := startRange(t)
	large, _ := encodeLargeSnapshot(leader.GetRange(0), 5*importPartSize)
	importer.computer.Call(func() { importer.ImportRange(0, large, func(error) {}) })
	c.waitUntil(time.Minute, func() bool { return countImportParts(leader.GetRange(0)) > 0 })
	c.killServers(importer)
	exported, err := c.runCall(leader, func(o *outcome) { leader.ExportRange(0, o.setResult) })
	require.NoError(t, err)
	require.Less(t, len(exported), importPartSize)
	c.network.RunFor(importPartTimeout + 10*time.Second)
	require.Zero(t, countImportParts(leader.GetRange(0)))
	require.Zero(t, leader.GetRange(0).Generation())
}

func TestImportThatLostAPartChangesNothing(t *testing.T) {
	c, leader, importer, _ := startRange(t)
	large, _ := encodeLargeSnapshot(leader.GetRange(0), 5*importPartSize)
	result := &outcome{}
	importer.computer.Call(func() { importer.ImportRange(0, large, result.setError) })
	c.waitUntil(time.Minute, func() bool { return countImportParts(leader.GetRange(0)) > 0 })
	leader.computer.Call(func() { leader.GetRange(0).Propose(wire.ModuleImportParts, nil, nil) })
	c.waitUntil(time.Minute, func() bool { return result.isDone })
	require.ErrorIs(t, result.err, errImportIncomplete)
	require.Zero(t, leader.GetRange(0).Generation())
}
