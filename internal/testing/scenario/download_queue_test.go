package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/testing/sim"
)

func TestDownloadsOfUnavailableBurstsBlockNoOther(t *testing.T) {
	const blockedCount = 12
	f := startRecordedGroup(t, sim.Config{ServerCount: 6})
	talker, listener := f.members[0], f.members[1]
	unavailable := f.storeBurst(talker)
	storageServers := f.listStorageServers(unavailable)
	for _, server := range storageServers {
		server.Recordings.SetFull(true)
	}
	available := f.storeBurst(talker)
	f.flushCaches()
	for _, server := range storageServers {
		server.Recordings.SetFull(false)
		server.Recordings.SetFailure(assert.AnError)
	}
	finishedCount := 0
	for range blockedCount {
		listener.Call(func() {
			listener.Core.Recordings().Download(f.group.Name, unavailable.Token, func(_ *wire.BurstInfo, _ [][]byte, err error) {
				assert.NoError(t, err)
				finishedCount++
			})
		})
	}
	f.RunFor(20 * time.Second)
	require.Zero(t, finishedCount)
	f.requireDownload(listener, available)

	for _, server := range storageServers {
		server.Recordings.SetFailure(nil)
	}
	require.True(t, f.RunUntil(func() bool { return finishedCount == blockedCount }, time.Minute))
}

func TestLongRefusedDownloadDoesNotStarveBehindLaterOnes(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 6})
	talker, listener := f.members[0], f.members[1]
	earlier := f.storeBurst(talker)
	earlierServers := f.listStorageServers(earlier)
	for _, server := range earlierServers {
		server.Recordings.SetFull(true)
	}
	later := f.storeBurst(talker)
	f.flushCaches()
	for _, server := range append(f.listStorageServers(later), earlierServers...) {
		server.Recordings.SetFull(false)
		server.Recordings.SetFailure(assert.AnError)
	}
	var finishedTokens []uint64
	startDownload := func(token uint64) {
		listener.Call(func() {
			listener.Core.Recordings().Download(f.group.Name, token, func(_ *wire.BurstInfo, _ [][]byte, err error) {
				if err == nil {
					finishedTokens = append(finishedTokens, token)
				}
			})
		})
	}
	startDownload(earlier.Token)
	f.RunFor(2 * time.Minute)
	for range 3 {
		startDownload(later.Token)
	}
	f.RunFor(10 * time.Second)
	require.Empty(t, finishedTokens)

	for _, server := range earlierServers {
		server.Recordings.SetFailure(nil)
	}
	f.RunFor(20 * time.Second)
	require.Equal(t, []uint64{earlier.Token}, finishedTokens)
}
