package browser

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/client"
)

func TestNoKeepaliveIsDueBeforeTheNextBatch(t *testing.T) {
	const now = client.Time(time.Hour)
	for frameCount, expectedMillis := range map[time.Duration]int64{3: 95, 4: 95, 5: 115} {
		burst := activeBurst{writtenAt: now, nextAt: now.Add(frameCount * client.FrameDuration)}
		output := audioOutput{flushedAt: now, bursts: []activeBurst{burst}}
		assert.Equal(t, expectedMillis, output.computeKeepaliveTime(now).Sub(now).Milliseconds())
	}
}
