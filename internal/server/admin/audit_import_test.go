package admin_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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

func TestClientReadsLargeAuditEntriesInResponsesOfBoundedSize(t *testing.T) {
	const entryCount, detailSize = 100, 64 << 10
	f, _ := startViewFixture(t)
	var entries []audit.Entry
	for index := range entryCount {
		entries = append(entries, audit.Entry{
			Time: time.Now(), Actor: "importer", Action: "group.update", Target: fmt.Sprint(index), Detail: strings.Repeat("a", detailSize),
		})
	}
	require.NoError(t, f.Call(t.Context(), http.MethodPost, "/v1/audit", entries, nil))
	readCount := 0
	require.NoError(t, f.VisitAudit(t.Context(), audit.Filter{Actor: "importer"}, func(page []audit.Entry) error {
		readCount += len(page)
		assert.Less(t, len(page)*detailSize, 5<<20)
		return nil
	}))
	assert.Equal(t, entryCount, readCount)
}
