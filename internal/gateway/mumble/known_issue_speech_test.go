package mumble

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/client"
	"ringtalk/internal/testing/clustertest"
	"ringtalk/internal/testing/gatewaytest"
	"ringtalk/internal/testing/knownissue"
)

// The burst arrives at 1.5 times its rate, as a gateway sends buffered speech, so 3 s of it wait at its end.
func TestAppGetsNoFrameAfterTheNextGrant(t *testing.T) {
	f := startFixture(t)
	app := f.connectApp()
	clustertest.AcquireFloor(t, f.crew, "north", f.events)
	startedAt := time.Now()
	for index, frame := range createFrames('c', 450) {
		time.Sleep(time.Until(startedAt.Add(time.Duration(index) * client.FrameDuration * 2 / 3)))
		_ = f.crew.SendFrame("north", frame) // Only the frames that the app gets are compared.
	}
	f.crew.Release("north")
	f.waitForEvent(client.EventFloorEnded)
	clustertest.AcquireFloor(t, f.crew, "north", f.events)
	framesAtGrant, _ := app.listFrames("crew")
	f.crew.Release("north")
	var frames [][]byte
	gatewaytest.WaitUntil(t, "the app has the end of the burst", func() (hasEnded bool) {
		frames, hasEnded = app.listFrames("crew")
		return hasEnded
	})
	knownissue.ExpectFailure(t, "inv-mumble-p1", func(t knownissue.T) { assert.Zero(t, len(frames)-len(framesAtGrant)) })
}
