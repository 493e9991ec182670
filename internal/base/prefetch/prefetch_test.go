package prefetch

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPrefetchAcceptsAnyAddressAndDoesNotAllocate(t *testing.T) {
	object := &[100]byte{1}
	require.Zero(t, testing.AllocsPerRun(1, func() {
		LoadObject(object)
		LoadObject[[100]byte](nil)
		LoadPrefix(object, 0)
		LoadPrefix(object, 1<<20)
		LoadDynamic(object)
		LoadDynamic((*int)(nil))
		LoadDynamic(nil)
		LoadDynamic(1)
	}))
	require.Equal(t, [100]byte{1}, *object)
}
