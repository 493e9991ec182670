package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/recording/receipt"
	"ringtalk/internal/testing/sim"
)

func TestMemberAddedDuringABurstReportsWhatItPlayed(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 6})
	added := f.members[1]
	f.changeGroup(directory.GroupChange{RemovedMembers: []string{added.Name()}})
	f.RunFor(10 * time.Second)
	press, earlierCount := f.members[0].PressButton(f.group, sim.PressConfig{Duration: 25 * time.Second}), added.PlayedFrames
	f.RunFor(2 * time.Second)
	f.changeGroup(directory.GroupChange{Members: []directory.MemberSpec{{Name: added.Name()}}})
	f.RunFor(time.Minute)

	playedCount := added.PlayedFrames - earlierCount
	require.Positive(t, playedCount)
	delivery := f.fetchDelivery(press.Token, added.Name())
	assert.Equal(t, receipt.OutcomeFramesLost, delivery.Outcome)
	assert.EqualValues(t, playedCount, delivery.PlayedFrameCount)
}
