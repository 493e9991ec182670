package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
)

func TestBackgroundJobsTakeHalfOfTheLoopOrAQuarterIfItIsBusy(t *testing.T) {
	const jobCount, jobDuration = 20, 10 * time.Millisecond
	for isBusy, expectedPeriod := range map[bool]time.Duration{false: 2 * jobDuration, true: 4 * jobDuration} {
		scheduler := clock.NewScheduler(1)
		queue, now, doneCount := newBackgroundQueue(scheduler), scheduler.Now(), 0
		queue.isBusy = func() bool { return isBusy }
		for range jobCount {
			queue.add(backgroundJob{run: func() { now, doneCount = now.Add(jobDuration), doneCount+1 }})
		}
		for doneCount < jobCount {
			now = max(now, scheduler.NextDeadline())
			previousCount := doneCount
			scheduler.Advance(now)
			require.LessOrEqual(t, doneCount, previousCount+1)
		}
		require.InDelta(t, (jobCount-1)*expectedPeriod+jobDuration, now.Sub(1), float64(time.Millisecond))
	}
}

func TestSmallCommandOvertakesBulkCommands(t *testing.T) {
	const bulkCount = 20
	c, leader, follower, _ := startRange(t)
	doneCount := 0
	leader.computer.Call(func() {
		for range bulkCount {
			leader.Store(0, testModule, make([]byte, maxBulkBytesInFlight/2), func(_ []byte, err error) {
				require.NoError(t, err)
				doneCount++
			})
		}
	})
	require.LessOrEqual(t, c.mustStore(follower, 0), uint64(5))
	c.waitUntil(RequestTimeout, func() bool { return doneCount == bulkCount })
	require.Zero(t, leader.background.bytesInFlight)
}

func TestSlowLargeResponseIsNotComputedAgain(t *testing.T) {
	c, leader, follower, _ := startRange(t)
	c.proposeCommands(1, 2<<20)
	c.network.RunFor(3 * time.Second)
	sentBefore := leader.computer.Counters().BytesSent
	exported, err := c.runCall(follower, func(o *outcome) { follower.ExportRange(0, o.setResult) })
	require.NoError(t, err)
	c.network.RunFor(3 * time.Second)
	require.Less(t, leader.computer.Counters().BytesSent-sentBefore, int64(len(exported))*3/2)
}

func TestImportKeepsLeaderAndTerm(t *testing.T) {
	c, leader, _, _ := startRange(t)
	exported, err := c.runCall(leader, func(o *outcome) { leader.ExportRange(0, o.setResult) })
	require.NoError(t, err)
	term := c.sumTerms()
	_, err = c.runCall(leader, func(o *outcome) { leader.ImportRange(0, exported, o.setError) })
	require.NoError(t, err)
	c.network.RunFor(3 * time.Second)
	require.Equal(t, term, c.sumTerms())
}

func TestBusyServerCombinesItsWrites(t *testing.T) {
	const commandCount, commandInterval = 200, 3 * time.Millisecond
	c, leader, _, _ := startRange(t)
	leader.SetBusyCheck(func() bool { return true })
	initialSyncCount, doneCount := leader.writer.syncCount, 0
	for range commandCount {
		leader.computer.Call(func() {
			leader.Store(0, testModule, []byte{1}, func(_ []byte, err error) {
				require.NoError(t, err)
				doneCount++
			})
		})
		c.network.RunFor(commandInterval)
	}
	c.network.RunFor(2*testSiteDelay + 2*busyWriteInterval)
	require.Equal(t, commandCount, doneCount)
	maxSyncCount := uint64(commandCount*commandInterval/busyWriteInterval) + 2
	require.LessOrEqual(t, leader.writer.syncCount-initialSyncCount, maxSyncCount)
}

func TestImportWaitsBehindBulkCommandsForLongerThanAnOrdinaryRequest(t *testing.T) {
	c, leader, follower, _ := startRange(t)
	exported, _ := encodeLargeSnapshot(leader.GetRange(0), 100<<10)
	// Each job takes a second and queues another, so every arrival waits for two thirds of backupTimeout.
	var addJob func()
	addJob = func() {
		leader.background.add(backgroundJob{byteCount: maxBulkBytesInFlight, run: func() {
			addJob()
			leader.env.Scheduler.AfterFunc(time.Second, func() { leader.background.release(maxBulkBytesInFlight) })
		}})
	}
	for range int(backupTimeout.Seconds() * 2 / 3) {
		leader.computer.Call(addJob)
	}
	result := &outcome{}
	follower.computer.Call(func() { follower.ImportRange(0, exported, result.setError) })
	c.waitUntil(2*time.Minute, func() bool { return result.isDone })
	require.NoError(t, result.err)
}

func TestImportSendsNoSnapshotToTheSlowerFollower(t *testing.T) {
	c, leader, _, slower := startRange(t)
	exported, _ := encodeLargeSnapshot(leader.GetRange(0), maxCatchUpLogBytes*3/2)
	slower.diskLatency = 300 * time.Millisecond
	result := &outcome{}
	leader.computer.Call(func() { leader.ImportRange(0, exported, result.setError) })
	for range 100 {
		leader.computer.Call(func() { leader.GetRange(0).Propose(testModule, nil, nil) })
		c.network.RunFor(50 * time.Millisecond)
	}
	c.waitForConvergence(time.Minute)
	require.True(t, result.isDone && result.err == nil, result.err)
	require.Zero(t, leader.stats.SnapshotsSent)
}

func TestBackgroundReadIsSkippedAfterItsSenderHasGivenUp(t *testing.T) {
	c, leader, _, _ := startRange(t)
	readCount, result := 0, &outcome{}
	leader.computer.Call(func() {
		now := leader.env.Scheduler.Now()
		leader.background.resumeAt = now.Add(2 * time.Second)
		leader.GetRange(0).readLinearizably(func() []byte { readCount++; return nil }, true, now.Add(time.Second), result.setResult)
	})
	c.waitUntil(time.Minute, func() bool { return result.isDone })
	require.ErrorIs(t, result.err, errDeadlinePassed)
	require.Zero(t, readCount)
}
