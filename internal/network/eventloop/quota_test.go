package eventloop

import (
	"fmt"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/assert"
)

func buildCgroups(membership string, files map[string]string) fstest.MapFS {
	root := fstest.MapFS{"proc/self/cgroup": {Data: []byte(membership)}}
	for name, content := range files {
		root["sys/fs/cgroup/"+name] = &fstest.MapFile{Data: []byte(content + "\n")}
	}
	return root
}

func TestFindQuota(t *testing.T) {
	const version1 = "3:cpuset:/\n2:cpu,cpuacct:/docker/1f\n0::/\n"
	const quotaFile, periodFile = "cpu,cpuacct/cpu.cfs_quota_us", "cpu,cpuacct/cpu.cfs_period_us"
	for name, test := range map[string]struct {
		membership string
		files      map[string]string
		coreCount  float64
	}{
		"no cgroups":              {"", nil, 0},
		"no limit":                {"0::/a\n", map[string]string{"a/cpu.max": "max 100000"}, 0},
		"container":               {"0::/\n", map[string]string{"cpu.max": "25000 100000"}, 0.25},
		"parent":                  {"0::/a/b\n", map[string]string{"a/cpu.max": "5000 10000", "a/b/cpu.max": "9000 1000"}, 0.5},
		"version 1":               {version1, map[string]string{quotaFile: "150000", periodFile: "100000"}, 1.5},
		"version 1 without limit": {version1, map[string]string{quotaFile: "-1", periodFile: "100000"}, 0},
	} {
		assert.InDelta(t, test.coreCount, findQuota(buildCgroups(test.membership, test.files)).coreCount, 1e-9, name)
	}
}

func TestQuotaUtilizationIncludesOtherProcesses(t *testing.T) {
	root := buildCgroups("0::/\n", map[string]string{"cpu.max": "50000 100000", "cpu.stat": "usage_usec 7000000"})
	meter := quotaMeter{root: root}
	assert.InDelta(t, 0.2, meter.sampleUtilization(1, time.Second, 100*time.Millisecond), 1e-9)
	root["sys/fs/cgroup/cpu.stat"].Data = []byte("usage_usec 7400000\nuser_usec 1\n")
	assert.InDelta(t, 0.8, meter.sampleUtilization(2, time.Second, 100*time.Millisecond), 1e-9)
}

func TestOnlyBusierNeighborsOnTheOwnCoresCountAsLoad(t *testing.T) {
	for idleTicks, expected := range map[int]float64{60: 0, 20: 0.75, 0: 1} {
		stat := &fstest.MapFile{Data: []byte("cpu  1 0 0 200 0\ncpu0 0 0 0 100 0\ncpu1 1 0 0 100 0\n")}
		meter := neighborMeter{root: fstest.MapFS{"proc/stat": stat}}
		assert.Zero(t, meter.sampleUtilization([]int{1}, time.Second, 300*time.Millisecond))
		stat.Data = fmt.Appendf(nil, "cpu  1 0 0 900 0\ncpu0 0 0 0 200 0\ncpu1 1 0 0 %d 0\n", 100+idleTicks)
		assert.InDelta(t, expected, meter.sampleUtilization([]int{1}, time.Second, 300*time.Millisecond), 1e-9)
	}
}

func TestStealTimeIsNoNeighbor(t *testing.T) {
	stat := &fstest.MapFile{Data: []byte("cpu1 0 0 0 100 0 0 0 100 0 0\n")}
	meter := neighborMeter{root: fstest.MapFS{"proc/stat": stat}}
	meter.sampleUtilization([]int{1}, time.Second, 300*time.Millisecond)
	stat.Data = []byte("cpu1 30 0 0 125 0 0 0 145 0 0\n")
	assert.Zero(t, meter.sampleUtilization([]int{1}, time.Second, 300*time.Millisecond))
	assert.False(t, meter.sharesOnlyCore)
}
