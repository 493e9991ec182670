package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
)

const initialSlack = 100 * time.Millisecond

// episodeTotals counts bytes over the whole silence, and datagrams until the last useful instant.
type episodeTotals struct {
	byteCount, answerCount, requestCount int
	lastCopySlack, lastAttemptSlack      time.Duration
}

func runSilence(situation Situation, budget Budget, duration time.Duration) (totals episodeTotals) {
	var episode Episode
	start := clock.Time(time.Hour)
	situation.RoundTrip, situation.RoundTime = 110*time.Millisecond, 50*time.Millisecond
	for now := start; now.Sub(start) < duration; now = episode.NextAttempt {
		situation.Slack = initialSlack - now.Sub(start)
		attempt := episode.PlanAttempt(now, situation, &budget)
		totals.lastAttemptSlack = situation.Slack
		if situation.Slack >= 0 {
			totals.answerCount += attempt.ProbeCount + attempt.ExtraCopyCount + int(min(attempt.FrameCount, 1))
			totals.requestCount += attempt.RequestCount
		}
		if situation.Slack >= 0 && attempt.FrameCount > 0 {
			totals.lastCopySlack = situation.Slack
		}
	}
	totals.byteCount = budget.spentBytes
	return totals
}

func TestEitherBudgetOutlastsALongRunOfLossesAndALongOutage(t *testing.T) {
	for _, budget := range []Budget{{}, {Class: Dropping}} {
		totals := runSilence(Situation{IsRequest: true}, budget, time.Second)
		require.GreaterOrEqual(t, totals.answerCount, 30)
		require.GreaterOrEqual(t, totals.requestCount, 13)
		require.Less(t, totals.lastCopySlack, 15*time.Millisecond)
	}
}

func TestLongStallQueuesFewerBytesThanItsAudioAndIsProbedThroughout(t *testing.T) {
	const stall = 2 * time.Second
	totals := runSilence(Situation{}, Budget{}, stall)
	require.Less(t, totals.byteCount, 25*(copyHeaderSize+4*frameSize))
	require.Less(t, totals.lastAttemptSlack, -stall/2)
}

func TestQueueingLinkStillGetsATrainButOnlyProbesAfterIt(t *testing.T) {
	const stall = 2 * time.Second
	totals := runSilence(Situation{}, Budget{Class: QueueingBlind}, stall)
	require.GreaterOrEqual(t, totals.answerCount, 20)
	require.Positive(t, totals.lastCopySlack)
	require.Less(t, totals.byteCount, 5000, "bytes that delay the frames behind them by 50 ms at 100 kB/s")
}

func TestLowerIntensityTakesFewerDatagramsButStillCopies(t *testing.T) {
	for intensity, maxCount := range map[Intensity]int{Reduced: 16, Minimal: 2} {
		totals := runSilence(Situation{Intensity: intensity}, Budget{}, time.Second)
		require.LessOrEqual(t, totals.answerCount+totals.requestCount, maxCount)
		require.Positive(t, totals.lastCopySlack)
	}
}

func TestMinimalIntensityEscalatesOnceInALongSilence(t *testing.T) {
	var episode Episode
	var probeCounts []int
	for range 4 {
		situation := Situation{Intensity: Minimal, Slack: -time.Duration(episode.NextAttempt)}
		probeCounts = append(probeCounts, episode.PlanAttempt(episode.NextAttempt, situation, &Budget{}).ProbeCount)
	}
	require.Equal(t, []int{0, 12, 1, 1}, probeCounts)
}

func TestProofLiftsTheBoundOncePerRoundTrip(t *testing.T) {
	var episode Episode
	now, budget := clock.Time(time.Hour), Budget{spentBytes: (&Budget{}).getRemainingBytes()}
	situation := Situation{Slack: -time.Second, RoundTrip: 100 * time.Millisecond}
	require.Zero(t, episode.PlanAttempt(now, situation, &budget).FrameCount)
	for _, expected := range []uint32{allFrames, 0, allFrames} {
		episode.ProveLoss(now, &budget)
		require.Equal(t, expected, episode.PlanAttempt(now, situation, &budget).FrameCount)
		now = now.Add(situation.RoundTrip / 2)
	}
}

func TestLateTimersStartTheFinalPhaseEarlier(t *testing.T) {
	punctual, late := Situation{Slack: initialSlack}, Situation{Slack: initialSlack, TimerLateness: 40 * time.Millisecond}
	require.Less(t, late.GetTimeUntilFinalPhase(), punctual.GetTimeUntilFinalPhase())
}

func TestLinkWithLongRunsOfLossesGetsLongerAttempts(t *testing.T) {
	countAnswers := func(runLength int) int {
		return runSilence(Situation{LossRunLength: runLength}, Budget{Class: Dropping}, time.Second).answerCount
	}
	require.Equal(t, countAnswers(0), countAnswers(ordinaryRunLength))
	require.Greater(t, countAnswers(maxRunLength), countAnswers(0)*3/2)
	require.Equal(t, countAnswers(maxRunLength), countAnswers(1000))
}

func TestMinimalIntensityAsksForProbesAtOnceOnlyAfterALoss(t *testing.T) {
	for runLength, expected := range []int{0, minimalProbeCount} {
		situation := Situation{Intensity: Minimal, IsRequest: true, LossRunLength: runLength}
		attempt := new(Episode).PlanAttempt(0, situation, &Budget{})
		require.Equal(t, expected, attempt.ProbeCount)
		require.Equal(t, 1, attempt.RequestCount)
	}
}

func TestOnlyTimelyRequestToAStandbyAsksForFramesWithoutASurplus(t *testing.T) {
	var episode Episode
	budget := Budget{Class: QueueingDownlink, spentBytes: budgetSizes[QueueingDownlink].surplus}
	situation := Situation{Slack: finalPhase + finalInterval, RoundTrip: 110 * time.Millisecond, Intensity: Minimal, IsRequest: true, IsPrecaution: true}
	require.Positive(t, episode.PlanAttempt(clock.Time(time.Hour), situation, &budget).FrameCount)
}

// A probe that passes between two outages saves nothing, since its request follows during the second.
func TestAttemptsOfTwoGroupsHaveCopiesThroughoutALongOutageOfADroppingLink(t *testing.T) {
	budget, episodes := Budget{Class: Dropping}, [2]Episode{}
	start := clock.Time(time.Hour)
	for now := start; now.Sub(start) < initialSlack+300*time.Millisecond; now = now.Add(time.Millisecond) {
		situation := Situation{
			Slack: initialSlack - now.Sub(start), RoundTrip: 110 * time.Millisecond, RoundTime: 50 * time.Millisecond, IsRequest: true,
		}
		for index := range episodes {
			if now >= episodes[index].NextAttempt {
				require.Positive(t, episodes[index].PlanAttempt(now, situation, &budget).FrameCount, situation.Slack)
			}
		}
	}
}
