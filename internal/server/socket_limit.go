package server

import (
	"math"
	"os"
	"runtime"

	"golang.org/x/sys/unix"

	"ringtalk/internal/base/memorylimit"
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
		memorylimit.Read(os.DirFS("/"))/4*3/bytesPerSocket,
		(descriptors.Cur-min(reservedDescriptors, descriptors.Cur/2))/descriptorsPerSocket,
	))
}
