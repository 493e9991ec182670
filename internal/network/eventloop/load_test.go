package eventloop

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestWorkerCountFollowsTheOutput(t *testing.T) {
	for _, c := range []struct {
		current       int
		loop, workers float64
		expected      int
	}{
		{0, 0.35, 0, 0},
		{0, 0.45, 0, 2},
		{0, 1, 0, 4},
		{7, 0.4, 0.1, 2},
		{2, 0.4, 0.1, 2},
		{1, 0.2, 0.1, 1},
		{1, 0.5, 1, 4},
		{2, 0.5, 2, 7},
		{2, 0.15, 0.05, 0},
	} {
		assert.Equal(t, c.expected, selectWorkerCount(c.current, c.loop, c.workers), "%+v", c)
	}
}
