package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset/recordingclient"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
)

func TestLostRecordingReadsAsLostUntilTheEndOfItsRaisedRetention(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	f.changeGroup(directory.GroupChange{Retention: new(directory.NewRetention(2 * time.Minute))})
	press := f.storeBurst(f.members[0])
	f.raiseRetention()
	f.eraseEveryStore()
	_, err := f.download(f.members[1], press.Token)
	require.ErrorIs(t, err, recordingclient.ErrRecordingLost)

	f.RunFor(3 * time.Minute)
	_, err = f.download(f.members[1], press.Token)
	knownissue.ExpectFailure(t, "inv-lost-or-expired", func(t knownissue.T) { assert.ErrorIs(t, err, recordingclient.ErrRecordingLost) })
}
