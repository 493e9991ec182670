package harness

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"ringtalk/internal/deployment/localcluster"
)

const serverStartTimeout = 20 * time.Second

// ReserveAddress reserves a loopback address for UDP and TCP until the deployment ends.
func (d *Deployment) ReserveAddress() (netip.AddrPort, error) {
	reservation, err := localcluster.ReservePorts(1)
	if err != nil {
		return netip.AddrPort{}, err
	}
	d.AddCleanup(reservation.Release)
	return netip.ParseAddrPort(reservation.Address())
}

// StartServer starts command as a server of the deployment and waits until it accepts TCP
// connections at address. The process is killed when the deployment ends.
func (d *Deployment) StartServer(
	ctx context.Context, scenario *Scenario, command *exec.Cmd, address netip.AddrPort,
) error {
	logPath := filepath.Join(scenario.Directory, "server.log")
	logFile, err := os.Create(logPath)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command.Stdout, command.Stderr = logFile, logFile
	if err := d.StartProcess(scenario, command); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, serverStartTimeout)
	defer cancel()
	err = WaitUntil(ctx, func() bool {
		connection, err := net.Dial("tcp4", address.String())
		return err == nil && connection.Close() == nil
	})
	if err != nil {
		output, _ := os.ReadFile(logPath)
		return fmt.Errorf("%s does not listen on %s: %w; its output:\n%s", command.Path, address, err, output)
	}
	return nil
}

// StartProcess is StartServer without the log file and without the wait.
func (d *Deployment) StartProcess(scenario *Scenario, command *exec.Cmd) error {
	command.Dir = scenario.Directory
	if err := command.Start(); err != nil {
		return err
	}
	d.AddCleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	return d.AddServer(scenario, command.Process.Pid)
}
