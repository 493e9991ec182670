package admin_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/server/admin"
)

func TestSecondAttemptOfAnOperationUndoesNothing(t *testing.T) {
	f := startDirectoryFixture(t, localcluster.Config{RangeCount: 2})
	repeatAround := func(attempt func(context.Context) error, changeLater func()) error {
		ctx := httpapi.WithOperationID(t.Context())
		require.NoError(t, attempt(ctx))
		changeLater()
		return attempt(ctx)
	}
	var result admin.ChangeResult
	createDispatcher := func(name string) func(context.Context) error {
		return func(ctx context.Context) (err error) {
			change := directory.HandsetChange{Mode: directory.ModeCreate, Name: name, Role: "dispatcher", IssueCode: true}
			result, err = f.ChangeHandset(ctx, change)
			return err
		}
	}

	assert.NoError(t, repeatAround(createDispatcher("desk"), func() {}))
	_, err := client.Enroll(t.Context(), f.enrollment, result.EnrollmentCode)
	assert.NoError(t, err, "the code of the second attempt")

	err = repeatAround(createDispatcher("deleted"), func() {
		f.changeHandset(directory.HandsetChange{Mode: directory.ModeDelete, Name: "deleted"})
	})
	assert.Equal(t, http.StatusConflict, httpapi.GetStatus(err))

	setRetention := func(ctx context.Context, retention time.Duration) error {
		return f.SetDefaultRetention(ctx, admin.RetentionSetting{Retention: directory.NewRetention(retention)})
	}
	assert.NoError(t, repeatAround(func(ctx context.Context) error { return setRetention(ctx, time.Hour) },
		func() { require.NoError(t, setRetention(t.Context(), 48*time.Hour)) }))
	setting, err := f.GetDefaultRetention(t.Context())
	require.NoError(t, err)
	assert.Equal(t, directory.NewRetention(48*time.Hour), setting.Retention)

	addContractor := func() {
		f.changeHandset(directory.HandsetChange{Name: "contractor", Tags: []string{"acme"}, ExpiresAt: new(time.Now().Add(time.Hour))})
		require.NoError(t, f.cluster.PutGroup(t.Context(), "lines", "contractor"))
	}
	addContractor()
	for _, path := range []string{"/v1/handsets/contractor", "/v1/mutual-aid/acme"} {
		assert.NoError(t, repeatAround(func(ctx context.Context) error { return f.Call(ctx, http.MethodDelete, path, nil, nil) }, addContractor))
		group, err := f.GetGroup(t.Context(), "lines")
		require.NoError(t, err)
		assert.Len(t, group.Members, 1, path)
	}
}
