//go:build !linux

package localcluster

import (
	"errors"
	"os/exec"
)

func startPinned(command *exec.Cmd, _, coreCount int) error {
	if coreCount > 0 {
		return errors.New("pinning a server to cores requires Linux")
	}
	return command.Start()
}
