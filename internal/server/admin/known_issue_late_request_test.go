package admin_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/server/admin"
	"ringtalk/internal/testing/knownissue"
)

func TestLateRequestWithoutAStepUndoesNoLaterChange(t *testing.T) {
	f := startDirectoryFixture(t, localcluster.Config{})
	ctx := t.Context()
	deliver := f.startDelayingProxy().holdRequest(func(client *admin.Client) error {
		return client.Call(ctx, http.MethodPost, "/v1/groups/north", map[string]int{"queue_limit": 4}, nil)
	})
	require.NoError(t, f.Call(ctx, http.MethodPost, "/v1/groups/north", map[string]int{"queue_limit": 8}, nil))
	deliver()
	var group directory.GroupInfo
	require.NoError(t, f.Call(ctx, http.MethodGet, "/v1/groups/north", nil, &group))
	knownissue.ExpectFailure(t, "late-script", func(t knownissue.T) { assert.EqualValues(t, 8, group.QueueLimit) })
}
