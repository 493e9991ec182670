package host

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"
)

const restartDelay = time.Second

// Supervise runs this program as a server for each of configPaths, on an equal share of the cores, and restarts
// one that exits. When ctx ends, it sends SIGTERM to all and waits for their handovers.
func Supervise(ctx context.Context, configPaths []string, logger *slog.Logger) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	coreCount := (runtime.GOMAXPROCS(0) + len(configPaths) - 1) / len(configPaths)
	var group sync.WaitGroup
	for _, path := range configPaths {
		group.Go(func() {
			for ctx.Err() == nil {
				if err := runProcess(ctx, executable, path, coreCount); ctx.Err() == nil {
					logger.Error("a server has exited; restarting it", "config", path, "error", err)
					time.Sleep(restartDelay)
				}
			}
		})
	}
	group.Wait()
	return nil
}

func runProcess(ctx context.Context, executable, configPath string, coreCount int) error {
	command := exec.CommandContext(ctx, executable, "server", "--config", configPath, "--exit-on-stdin-close")
	command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", coreCount))
	command.Stderr = os.Stderr
	// A terminal's SIGINT must reach only the supervisor, because a second signal aborts a handover.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	// Run closes the pipe after the process has exited, and the kernel does if the supervisor is killed.
	if _, err := command.StdinPipe(); err != nil {
		return err
	}
	return command.Run()
}
