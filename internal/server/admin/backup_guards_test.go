package admin_test

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ringtalk/client"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory/restore"
	"ringtalk/internal/cluster/directory/state"
	"ringtalk/internal/deployment/backup"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/server/admin"
)

func TestRangeThatABackupLacksReplacesNoWorkingOne(t *testing.T) {
	f, ctx, file := startDirectoryFixture(t, localcluster.Config{RangeCount: 1}), t.Context(), &bytes.Buffer{}
	require.NoError(t, f.cluster.PutGroup(ctx, "north"))
	manifest, err := backup.Write(ctx, f.Client, file)
	require.NoError(t, err)
	exported, err := f.ExportRange(ctx, 0)
	require.NoError(t, err)
	snapshot := &wire.RangeSnapshot{}
	require.NoError(t, proto.Unmarshal(exported, snapshot))
	snapshot.FormatVersion, snapshot.Modules = 1, []*wire.RangeModuleState{state.EncodeLostState(0)}
	awaiting := wire.MustMarshal(snapshot)

	manifest.AuditPageCount = 0
	encodedManifest, err := json.Marshal(manifest)
	require.NoError(t, err)
	file.Reset()
	archive := zip.NewWriter(file)
	for name, content := range map[string][]byte{"manifest.json": encodedManifest, "ranges/0": awaiting} {
		entry, err := archive.Create(name)
		require.NoError(t, err)
		_, err = entry.Write(content)
		require.NoError(t, err)
	}
	require.NoError(t, archive.Close())
	partial, err := backup.Open(bytes.NewReader(file.Bytes()), int64(file.Len()))
	require.NoError(t, err)
	_, err = partial.Restore(ctx, f.Client, backup.RestoreOptions{Overwrites: true})
	assert.ErrorContains(t, err, "nothing was changed: the backup lacks the ranges [0]")
	assert.ErrorContains(t, f.ImportRange(ctx, 0, awaiting), "the backup lacks range 0")
	_, err = f.GetGroup(ctx, "north")
	assert.NoError(t, err)
}

func TestCommandOfAnEarlierReleaseIsRefusedOnlyIfItMayLoseState(t *testing.T) {
	f, ctx := startDirectoryFixture(t, localcluster.Config{RangeCount: 1}), t.Context()
	var exported []byte
	exportAsEarlierRelease := func() error { return f.Call(ctx, http.MethodGet, "/v1/ranges/0/snapshot", nil, &exported) }
	require.NoError(t, exportAsEarlierRelease())
	withoutPlan, _, err := new(restore.AccessHistory).CorrectSnapshot(exported, restore.Import{Time: time.Now()})
	require.NoError(t, err)
	assert.ErrorContains(t, f.ImportRange(ctx, 0, withoutPlan), "earlier release")

	require.NoError(t, f.cluster.PutGroup(ctx, "north", "alice"))
	_, err = f.connectHandset(f.enrollHandset("alice", ""), nil).Press("north", client.PriorityEmergency)
	require.NoError(t, err)
	var seen admin.AlarmReference
	f.waitUntil("the alarm", func() bool {
		alarms, _ := f.ListAlarms(ctx, false)
		for _, open := range alarms {
			seen = admin.AlarmReference{Handset: open.Handset, ID: open.ID, Sequence: open.Sequence}
		}
		return len(alarms) > 0
	})
	_, err = f.AcknowledgeAlarm(ctx, seen)
	require.NoError(t, err)
	f.waitUntil("the refusal", func() bool { return httpapi.GetStatus(exportAsEarlierRelease()) == http.StatusConflict })
	_, err = f.ExportRange(ctx, 0)
	assert.NoError(t, err)
}

func TestListsRefuseAMisspelledFilter(t *testing.T) {
	f := startDirectoryFixture(t, localcluster.Config{})
	for _, path := range []string{"handsets?tags=a", "audit?acter=a", "groups?member=true", "alarms?al=true", "recordings?groups=a"} {
		assert.Equal(t, http.StatusBadRequest, httpapi.GetStatus(f.Call(t.Context(), http.MethodGet, "/v1/"+path, nil, nil)), path)
	}
}

func TestRequestWithAnIgnorableParameterChangesNothing(t *testing.T) {
	f := startDirectoryFixture(t, localcluster.Config{})
	ctx, server := t.Context(), f.cluster.Servers()[0].Name
	for _, request := range []string{
		"POST groups/south?dry_run=true", "POST groups/south?step=", "POST groups/south?step=prepare;x", "POST groups/south?wait=1s",
		"PUT servers/" + server + "/drain?step=prepare", "PUT servers/" + server + "/drain?base_version=",
		"GET handsets?tag=a;b", "GET handsets?tag=100%", "GET status?site=north", "GET incidents?name=storm",
		"GET recordings/export?limit=1", "POST enrollment?code=1",
	} {
		method, path, _ := strings.Cut(request, " ")
		err := f.Call(ctx, method, "/v1/"+path, struct{}{}, nil)
		assert.Equal(t, http.StatusBadRequest, httpapi.GetStatus(err), request)
		assert.ErrorContains(t, err, "query", request)
	}
	_, err := f.GetGroup(ctx, "south")
	assert.Equal(t, http.StatusNotFound, httpapi.GetStatus(err))
	status, err := f.GetServerStatus(ctx, server)
	require.NoError(t, err)
	assert.Equal(t, "active", status.State)
}
