package memorylimit

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestMemoryLimitIsTheLeastOfHostAndCgroups(t *testing.T) {
	root := fstest.MapFS{
		"proc/meminfo":     {Data: []byte("MemTotal: 8000 kB\nMemFree: 10 kB\n")},
		"proc/self/cgroup": {Data: []byte("0::/system.slice/ringtalk.service\n")},
		"sys/fs/cgroup/system.slice/ringtalk.service/memory.max": {Data: []byte("max\n")},
	}
	require.EqualValues(t, 8000*1024, Read(root))
	root["sys/fs/cgroup/system.slice/memory.max"] = &fstest.MapFile{Data: []byte("5000\n")}
	require.EqualValues(t, 5000, Read(root))
}
