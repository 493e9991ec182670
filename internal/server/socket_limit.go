package server

import (
	"io/fs"
	"math"
	"os"
	"path"
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	// bytesPerSocket covers a page's WebSocket and handset, and their share of the garbage between two collections.
	bytesPerSocket = 400 << 10
	// socketsPerCore keeps idle sockets to a fifth of the processor time. Admission control limits their calls.
	socketsPerCore = 2500
	// Each WebSocket also has a UDP socket. reservedDescriptors is for the stores and for HTTP requests.
	descriptorsPerSocket = 2
	reservedDescriptors  = 2048
)

// computeSocketLimit returns how many WebSockets of pages and tunnels this process can hold. They get three
// quarters of the memory at most.
func computeSocketLimit() int {
	descriptors := unix.Rlimit{Cur: math.MaxInt32}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptors) // After a failure the other limits apply.
	return int(min(
		uint64(runtime.GOMAXPROCS(0))*socketsPerCore,
		readMemoryLimit(os.DirFS("/"))/4*3/bytesPerSocket,
		(descriptors.Cur-min(reservedDescriptors, descriptors.Cur/2))/descriptorsPerSocket,
	))
}

// readMemoryLimit returns the least of the host's memory and the limits of the process's cgroups, in bytes.
// Outside Linux it is math.MaxUint64.
func readMemoryLimit(root fs.FS) uint64 {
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
