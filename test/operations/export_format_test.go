package operations_test

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/testing/clustertest"
)

// rewriteAsPreviousRelease encodes the directory as the restore command of f440436 does after a correction.
func rewriteAsPreviousRelease(t *testing.T, snapshot *wire.RangeSnapshot) []byte {
	module := snapshot.Modules[slices.IndexFunc(snapshot.Modules, func(module *wire.RangeModuleState) bool {
		return module.Module == uint32(wire.ModuleDirectory)
	})]
	state := &wire.DirectorySnapshot{}
	require.NoError(t, proto.Unmarshal(module.State, state))
	state.MinorVersion, state.Writes, state.Rollback = 2, nil, nil
	for _, group := range state.Groups {
		group.Restrictions, group.FormerRetentions = nil, nil
	}
	var err error
	module.State, err = proto.Marshal(state)
	require.NoError(t, err)
	rewritten, err := proto.Marshal(snapshot)
	require.NoError(t, err)
	return rewritten
}

func TestImportRefusesAnExportThatThePreviousReleaseHasRewritten(t *testing.T) {
	t.Parallel()
	operator := clustertest.Start(t, localcluster.Config{ServerCount: 1}).Servers()[0].Admin
	changeGroups(t, operator, directory.GroupChange{Name: "north", Members: directory.NewMembers("ann")})
	status, err := operator.GetStatus(newContext(t))
	require.NoError(t, err)
	rangeID := wire.GroupID("north").Range(status.RangeCount)
	exported, err := operator.ExportRange(newContext(t), rangeID)
	require.NoError(t, err)
	snapshot := &wire.RangeSnapshot{}
	require.NoError(t, proto.Unmarshal(exported, snapshot))
	rewritten := rewriteAsPreviousRelease(t, snapshot)

	err = operator.ImportRange(newContext(t), rangeID, rewritten)
	require.Equal(t, http.StatusBadRequest, httpapi.GetStatus(err))
	require.ErrorContains(t, err, "earlier release")
	require.EqualValues(t, 2, snapshot.FormatVersion, "servers of f440436 accept only format version 1")
	require.NoError(t, operator.ImportRange(newContext(t), rangeID, exported))

	snapshot.FormatVersion = 1
	require.NoError(t, operator.ImportRange(newContext(t), rangeID, rewriteAsPreviousRelease(t, snapshot)), "an export of f440436")
}
