package eventloop

import (
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"ringtalk/internal/base/clock"
)

// quotaSearchInterval is how long a new or changed quota can go unnoticed.
const quotaSearchInterval = 10 * time.Second

// cpuQuota is the CPU bandwidth limit of one cgroup. The zero value is no limit.
type cpuQuota struct {
	coreCount float64
	// The first number in the file at usagePath is the CPU time of all of the cgroup's processes, in usageUnit.
	usagePath string
	usageUnit time.Duration
}

// readNumbers returns the integers among the words of a file, and none if it cannot be read.
func readNumbers(root fs.FS, name string) (numbers []int64) {
	content, _ := fs.ReadFile(root, name)
	for word := range strings.FieldsSeq(string(content)) {
		if number, err := strconv.ParseInt(word, 10, 64); err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// readQuota returns the limit of the cgroup at directory, in either version of the interface.
func readQuota(root fs.FS, directory string) cpuQuota {
	limit, quota := readNumbers(root, directory+"/cpu.max"), cpuQuota{0, directory + "/cpu.stat", time.Microsecond}
	if limit == nil {
		limit = append(readNumbers(root, directory+"/cpu.cfs_quota_us"),
			readNumbers(root, directory+"/cpu.cfs_period_us")...)
		quota = cpuQuota{0, directory + "/cpuacct.usage", time.Nanosecond}
	}
	if len(limit) != 2 || slices.Min(limit) <= 0 { // No limit is "max" in version 2, and -1 in version 1.
		return cpuQuota{}
	}
	quota.coreCount = float64(limit[0]) / float64(limit[1])
	return quota
}

// findQuota returns the lowest limit of this process's cgroup and its ancestors.
func findQuota(root fs.FS) (lowest cpuQuota) {
	content, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(content)) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) != 3 || fields[1] != "" && !slices.Contains(strings.Split(fields[1], ","), "cpu") {
			continue
		}
		mount := path.Join("sys/fs/cgroup", fields[1])
		directory := path.Join(mount, path.Clean(fields[2]))
		for ; strings.HasPrefix(directory, mount); directory = path.Dir(directory) {
			quota := readQuota(root, directory)
			if quota.coreCount > 0 && (lowest.coreCount == 0 || quota.coreCount <= lowest.coreCount) {
				lowest = quota
			}
		}
	}
	return lowest
}

// quotaMeter measures the use of the process's CPU quota, which other processes may share. Busy time
// does not show a quota until it has run out, and the kernel then stops the process for up to a period.
type quotaMeter struct {
	root         fs.FS
	quota        cpuQuota
	nextSearchAt clock.Time
	usedTime     time.Duration
}

func (m *quotaMeter) readUsedTime() time.Duration {
	return time.Duration(append(readNumbers(m.root, m.quota.usagePath), 0)[0]) * m.quota.usageUnit
}

// sampleUtilization returns the used share of the quota over elapsed, in which this process ran for processTime.
func (m *quotaMeter) sampleUtilization(now clock.Time, elapsed, processTime time.Duration) float64 {
	if now >= m.nextSearchAt {
		m.nextSearchAt = now.Add(quotaSearchInterval)
		if quota := findQuota(m.root); quota != m.quota {
			m.quota = quota
			m.usedTime = m.readUsedTime()
		}
	}
	if m.quota.coreCount == 0 {
		return 0
	}
	previous := m.usedTime
	m.usedTime = m.readUsedTime()
	return max(m.usedTime-previous, processTime).Seconds() / elapsed.Seconds() / m.quota.coreCount
}
