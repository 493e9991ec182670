package admin_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/network/httpapi"
)

func TestImportedEntryWithoutATimeInUTCIsRefused(t *testing.T) {
	f, _ := startViewFixture(t)
	err := f.ImportAudit(t.Context(), []byte(`[{"time": "9999-12-31T23:00:00-10:00", "action": "group.create"}]`))
	assert.Equal(t, http.StatusBadRequest, httpapi.GetStatus(err))
	_, err = f.ListAudit(t.Context(), audit.Filter{})
	assert.NoError(t, err)
}
