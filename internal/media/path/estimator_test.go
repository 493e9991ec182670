package path

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/wire"
)

func TestSilenceOfAllPeersIsAttributedToTheLink(t *testing.T) {
	f := newFixture(t)
	for range 2 * failedRequestCount {
		f.sendRequest(f.east, f.north)
	}
	f.RunFor(time.Second)
	assert.Equal(t, Probing, f.east.State())
	assert.Equal(t, Probing, f.north.State())
	assert.True(t, f.link.IsStalled())
}

func TestPeerFailsWhenAnotherAnswersALaterRequest(t *testing.T) {
	f := newFixture(t)
	f.failPeer(f.east, f.north)
	assert.Equal(t, Failed, f.east.State())
	assert.Equal(t, Healthy, f.north.State())
	assert.False(t, f.link.IsStalled())

	f.completeRequest(f.east)
	assert.Equal(t, Healthy, f.east.State(), "an answer settles the earlier requests")
}

func TestAnswerToAnEarlierRequestDoesNotCountAgainstAPeer(t *testing.T) {
	f := newFixture(t)
	earlier := f.sendRequest(f.north)
	f.RunFor(time.Millisecond)
	for range failedRequestCount {
		f.sendRequest(f.east)
	}
	f.north.Confirm(earlier)
	f.RunFor(time.Second)
	assert.Equal(t, Probing, f.east.State())
}

func TestCopiesOfARequestCountOnce(t *testing.T) {
	f := newFixture(t)
	key := f.sendRequest(f.east)
	for range failedRequestCount {
		f.east.Expect(key, 0)
	}
	f.completeRequest(f.north)
	f.RunFor(time.Second)
	assert.Equal(t, Probing, f.east.State())
}

func TestLateAnswerDegradesAPeerUntilALaterTimelyOne(t *testing.T) {
	f := newFixture(t)
	late := f.sendRequest(f.east)
	f.completeRequest(f.north)
	f.RunFor(2 * overtakeMargin)
	assert.InDelta(t, 2*overtakeMargin, f.east.Confirm(late), float64(time.Millisecond))
	assert.Equal(t, Degraded, f.east.State())

	f.completeRequest(f.east)
	assert.Equal(t, Degraded, f.east.State(), "degradedDuration has not passed")
	f.RunFor(degradedDuration)
	f.completeRequest(f.east)
	assert.Equal(t, Healthy, f.east.State())
}

func TestPeerWithoutASessionHasFailed(t *testing.T) {
	f := newFixture(t)
	assert.Equal(t, Failed, f.link.Acquire(wire.ServerID("west")).State())
}

func TestTimeoutStaysBoundedOnASlowPath(t *testing.T) {
	f := newFixture(t)
	assert.GreaterOrEqual(t, f.east.Timeout(), testRoundTrip+minTimeoutMargin)
	for range 2 * delaySampleWindow {
		key := f.sendRequest(f.east)
		f.RunFor(time.Second)
		f.east.Confirm(key)
	}
	assert.Equal(t, f.east.MinRoundTrip()+maxTimeoutMargin, f.east.Timeout())
}
