package localcluster

import (
	"errors"
	"fmt"
	"os/exec"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// startPinned starts command on coreCount of this process's cores, beginning at offset and wrapping
// around. A coreCount of zero leaves it all of them.
func startPinned(command *exec.Cmd, offset, coreCount int) error {
	if coreCount == 0 {
		return command.Start()
	}
	// A child inherits the affinity of the thread that starts it, before it creates threads of its own.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var allowed, selected unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return fmt.Errorf("read the CPU affinity: %w", err)
	}
	var cores []int
	for core := range int(8 * unsafe.Sizeof(allowed)) {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	if coreCount > len(cores) {
		return fmt.Errorf("cannot pin a server to %d cores: this host has %d", coreCount, len(cores))
	}
	for index := range coreCount {
		selected.Set(cores[(offset+index)%len(cores)])
	}
	if err := unix.SchedSetaffinity(0, &selected); err != nil {
		return fmt.Errorf("set the CPU affinity: %w", err)
	}
	return errors.Join(command.Start(), unix.SchedSetaffinity(0, &allowed))
}
