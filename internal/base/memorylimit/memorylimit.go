// Package memorylimit finds how much memory this process may use.
package memorylimit

import (
	"io/fs"
	"math"
	"path"
	"strconv"
	"strings"
)

// Read returns the least of the host's memory and the limits of the process's cgroups, in bytes.
// Outside Linux it is math.MaxUint64.
func Read(root fs.FS) uint64 {
	limit := uint64(math.MaxUint64)
	applyFile := func(name string, unitBytes uint64) {
		content, _ := fs.ReadFile(root, name) // An absent file sets no limit.
		for word := range strings.FieldsSeq(string(content)) {
			if number, err := strconv.ParseUint(word, 10, 64); err == nil {
				limit = min(limit, number*unitBytes)
				return
			}
		}
	}
	applyFile("proc/meminfo", 1024)
	applyFile("sys/fs/cgroup/memory/memory.limit_in_bytes", 1)
	cgroups, _ := fs.ReadFile(root, "proc/self/cgroup")
	_, cgroup, _ := strings.Cut(string(cgroups), "0::")
	const mount = "sys/fs/cgroup"
	directory := path.Join(mount, strings.TrimSpace(cgroup))
	for ; strings.HasPrefix(directory, mount); directory = path.Dir(directory) {
		applyFile(directory+"/memory.max", 1)
	}
	return limit
}
