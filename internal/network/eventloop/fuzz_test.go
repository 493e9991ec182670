package eventloop

import (
	"math"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func FuzzReadQuota(f *testing.F) {
	f.Add([]byte("150000 100000"))
	f.Add([]byte("max 100000"))
	f.Fuzz(func(t *testing.T, content []byte) {
		coreCount := readQuota(fstest.MapFS{"cgroup/cpu.max": {Data: content}}, "cgroup").coreCount
		require.True(t, coreCount >= 0 && !math.IsInf(coreCount, 0))
	})
}
