// Package bare measures the lower bound for a server that sends each listener its own UDP
// datagram: one thread that copies every datagram to a group with sendmmsg, without encryption.
package bare

import (
	"context"
	"encoding/binary"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"sync/atomic"

	"ringtalk/benchmarks/peers/harness"
)

const (
	// serverVariable is the environment variable that makes this executable run the server.
	serverVariable = "RINGTALK_PEERS_BARE_SERVER"
	// groupIndexSize is the size of a subscription, which is a group index. Frames start with one too.
	groupIndexSize = 4
)

// IsServerProcess reports whether Deploy started this process, which must then call RunServer.
func IsServerProcess() bool { return os.Getenv(serverVariable) != "" }

// PrepareProgram returns this executable, which contains the server.
func PrepareProgram(context.Context, string) (harness.Program, error) {
	path, err := os.Executable()
	return harness.Program{Path: path}, err
}

// Deploy is the harness.DeployFunc of the bare server.
func Deploy(ctx context.Context, scenario *harness.Scenario, deployment *harness.Deployment) error {
	address, err := startServer(scenario, deployment)
	if err != nil {
		return err
	}
	sockets := make([]*net.UDPConn, len(scenario.Clients))
	deployment.SendFrame = scenario.Packetize(func(talkerIndex int, frames []byte) error {
		_, err := sockets[talkerIndex].WriteToUDPAddrPort(frames, address)
		return err
	})
	return scenario.ForEachClient(ctx, func(client *harness.Client) (err error) {
		if sockets[client.Index], err = client.ListenUDP(); err != nil {
			return err
		}
		return subscribeClient(ctx, client, sockets[client.Index], address)
	})
}

// startServer runs this executable again, with a bound UDP socket as file descriptor 3.
func startServer(scenario *harness.Scenario, deployment *harness.Deployment) (netip.AddrPort, error) {
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return netip.AddrPort{}, err
	}
	defer socket.Close()
	socketFile, err := socket.File()
	if err != nil {
		return netip.AddrPort{}, err
	}
	defer socketFile.Close()
	command := exec.Command(scenario.Executable)
	command.Env = append(os.Environ(), serverVariable+"=1")
	command.ExtraFiles = []*os.File{socketFile}
	command.Stderr = os.Stderr
	return socket.LocalAddr().(*net.UDPAddr).AddrPort(), deployment.StartProcess(scenario, command)
}

func subscribeClient(ctx context.Context, client *harness.Client, socket *net.UDPConn, server netip.AddrPort) error {
	var isAcknowledged atomic.Bool
	harness.ReceiveDatagrams(ctx, socket, func(_ netip.AddrPort, datagram []byte) {
		if len(datagram) == groupIndexSize {
			isAcknowledged.Store(true)
		} else {
			client.RecordFrames(datagram)
		}
	})
	if client.IsTalker {
		return nil
	}
	subscription := binary.BigEndian.AppendUint32(nil, uint32(client.GroupIndex))
	if _, err := socket.WriteToUDPAddrPort(subscription, server); err != nil {
		return err
	}
	return harness.WaitUntil(ctx, isAcknowledged.Load)
}
