package server

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
)

func TestOnlyARestartOfAPeerIsStoredWithDelay(t *testing.T) {
	records, member := durableRecords{}, overlay.Member{ID: wire.ServerID("west-1"), Name: "west-1"}
	assert.True(t, records.updateRecord(member), "new member")
	member.Version, member.BootID = 2, 3
	assert.False(t, records.updateRecord(member), "restart")
	member.URL = "https://west.example"
	assert.True(t, records.updateRecord(member), "new URL")
	member.State = overlay.StateLeft
	assert.True(t, records.updateRecord(member), "removal")
	member.LossNumber++
	assert.True(t, records.updateRecord(member), "lost disk")
	assert.False(t, records.updateRecord(member), "change of liveness")
}
