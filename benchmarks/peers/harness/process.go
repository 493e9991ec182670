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
)

const serverStartTimeout = 20 * time.Second

// FindFreeAddress returns a loopback address whose TCP and UDP ports were both unused just now.
func FindFreeAddress() (address netip.AddrPort, err error) {
	const attemptLimit = 10
	for range attemptLimit {
		var listener *net.TCPListener
		if listener, err = net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}); err != nil {
			break
		}
		address = listener.Addr().(*net.TCPAddr).AddrPort()
		var socket *net.UDPConn
		socket, err = net.ListenUDP("udp4", net.UDPAddrFromAddrPort(address))
		listener.Close()
		if err == nil {
			return address, socket.Close()
		}
	}
	return netip.AddrPort{}, fmt.Errorf("find a free loopback port: %w", err)
}

// StartServer starts command as a server of the deployment and waits until it accepts TCP
// connections at address. The process is killed when the deployment ends.
func (d *Deployment) StartServer(ctx context.Context, scenario *Scenario, command *exec.Cmd, address netip.AddrPort) error {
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
