package auditlog_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/audit"
)

func TestLongPageIsSentOnceUnlessTheArchivistsDiffer(t *testing.T) {
	const sharedCount, detailSize = 300, 200
	f := startAuditFixture(t)
	f.RunFor(5 * time.Second)
	archivists, _ := f.splitServers()
	importEntries := func(archivistIndex int, entries []audit.Entry) {
		server, isDone := archivists[archivistIndex], false
		server.Call(func() { server.Node.Audit.Archive.Import(entries, func(err error) { isDone = err == nil }) })
		require.True(t, f.RunUntil(func() bool { return isDone }, time.Second))
	}
	var entries []audit.Entry
	for index := range sharedCount {
		entries = append(entries, audit.Entry{Time: f.WallClock(), Actor: "dana", Detail: fmt.Sprintf("%0*d", detailSize, index)})
	}
	importEntries(0, entries)
	f.RunFor(10 * time.Second)
	countSentBytes := func() (byteCount int) {
		for _, server := range f.Servers {
			byteCount += int(server.Node.Endpoint.Stats().BytesSent)
		}
		return byteCount
	}
	sentBefore := countSentBytes()
	require.Len(t, f.listDetails(audit.Filter{Actor: "dana"}), sharedCount)
	assert.Less(t, countSentBytes()-sentBefore, sharedCount*detailSize*5/2, "JSON nearly doubles the size of one page")

	// The read precedes the transfer of each of these entries.
	for index := range archivists {
		importEntries(index, []audit.Entry{{Time: f.WallClock(), Actor: "dana", Detail: fmt.Sprint("only on ", index)}})
	}
	assert.Len(t, f.listDetails(audit.Filter{Actor: "dana"}), sharedCount+len(archivists))
}
