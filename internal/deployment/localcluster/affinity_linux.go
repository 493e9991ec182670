package localcluster

import (
	"errors"
	"fmt"
	"os/exec"
	"runtime"
	"slices"

	"ringtalk/internal/base/affinity"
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
	cores, err := affinity.ListCores()
	if err != nil {
		return err
	}
	if coreCount > len(cores) {
		return fmt.Errorf("cannot pin a server to %d cores: this host has %d", coreCount, len(cores))
	}
	if err := affinity.PinThread(slices.Repeat(cores, 2)[offset%len(cores):][:coreCount]...); err != nil {
		return err
	}
	return errors.Join(command.Start(), affinity.PinThread(cores...))
}
