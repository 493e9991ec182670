package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
)

func TestDeviceCannotFetchAnEarlierBurstThatEveryServerDatedLate(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	f.changeGroup(directory.GroupChange{Members: directory.NewMembers("later")})
	f.stepServerClocks(time.Hour)
	f.RunFor(5 * time.Second)
	press := f.storeBurst(f.members[0])
	f.stepServerClocks(-time.Hour)
	f.RunFor(5 * time.Second)
	later := f.AddHandset(sim.HandsetConfig{Name: "later"})
	f.RunFor(5 * time.Second)
	_, err := f.download(later, press.Token)
	knownissue.ExpectFailure(t, "K16", func(t knownissue.T) { assert.Error(t, err) })
}
