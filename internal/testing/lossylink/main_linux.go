// Command lossylink runs a program, such as a browser, behind a link that delays and drops its real packets:
//
//	lossylink [flags] PROGRAM ARGUMENT...
//
// The program gets a network namespace of its own, in which 127.0.0.1 is the loopback address of the caller's. That
// one must have no other interface, as after `unshare --net`, because the link exposes its loopback services.
// Each of the program's ports has its own runs of losses. It needs root.
package main

import (
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"ringtalk/internal/network/netem"
)

const (
	deviceName = "lossylink"
	// The offsets of the ports in a TCP or UDP packet whose IPv4 header has no options.
	ipv4FirstByte         = 0x45
	sourcePortOffset      = 20
	destinationPortOffset = 22
)

func main() {
	var profile netem.Profile
	flag.DurationVar(&profile.Delay, "delay", 0, "one-way delay")
	flag.DurationVar(&profile.Jitter, "jitter", 0, "maximum extra delay")
	flag.Float64Var(&profile.LossPercent, "loss-percent", 0, "share of lost packets")
	flag.Float64Var(&profile.LossBurst, "loss-burst", 1, "mean number of consecutive lost packets")
	flag.Parse()
	if err := runProgram(profile, flag.Args()); err != nil {
		log.Fatal(err)
	}
}

func runProgram(profile netem.Profile, commandLine []string) error {
	if len(commandLine) == 0 {
		return errors.New("usage: lossylink [flags] PROGRAM [ARGUMENT]")
	}
	if interfaces, err := net.Interfaces(); err != nil || len(interfaces) != 1 {
		refusal := fmt.Errorf("this network namespace has %d interfaces, expected only loopback", len(interfaces))
		return errors.Join(refusal, err)
	}
	outer, err := openDevice("192.0.2.1/24")
	if err != nil {
		return err
	}
	runtime.LockOSThread() // The new namespace is that of this thread and its children.
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf("create a network namespace: %w", err)
	}
	inner, err := openDevice("192.0.2.2/24", []string{"route", "add", "default"})
	if err != nil {
		return err
	}
	go func() { log.Fatal(forwardPackets(inner, outer, profile, sourcePortOffset)) }()
	go func() { log.Fatal(forwardPackets(outer, inner, profile, destinationPortOffset)) }()
	program := exec.Command(commandLine[0], commandLine[1:]...)
	program.Stdin, program.Stdout, program.Stderr = os.Stdin, os.Stdout, os.Stderr
	program.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return program.Run()
}

// openDevice creates a TUN device with address. furtherCommands are arguments of ip(8).
func openDevice(address string, furtherCommands ...[]string) (*os.File, error) {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request, _ := unix.NewIfreq(deviceName) // The name is short enough.
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return nil, fmt.Errorf("create the device %s: %w", deviceName, err)
	}
	for _, arguments := range append([][]string{{"address", "add", address}, {"link", "set", "up"}}, furtherCommands...) {
		if output, err := exec.Command("ip", append(arguments, "dev", deviceName)...).CombinedOutput(); err != nil {
			return nil, fmt.Errorf("ip %v: %w: %s", arguments, err, output)
		}
	}
	err = os.WriteFile("/proc/sys/net/ipv4/conf/"+deviceName+"/route_localnet", []byte("1"), 0)
	return os.NewFile(uintptr(descriptor), deviceName), err
}

// forwardPackets impairs one direction. The program's port is at portOffset in each packet.
func forwardPackets(source, destination *os.File, profile netem.Profile, portOffset int) error {
	links, buffer := map[uint16]*netem.Link{}, make([]byte, 1<<16)
	for {
		size, err := source.Read(buffer)
		if err != nil {
			return err
		}
		if size < portOffset+2 || buffer[0] != ipv4FirstByte {
			continue
		}
		packet, port := slices.Clone(buffer[:size]), binary.BigEndian.Uint16(buffer[portOffset:])
		if links[port] == nil {
			links[port] = netem.NewLink(profile, rand.Uint64())
		}
		if delivery := links[port].Transmit(); delivery.Count > 0 {
			time.AfterFunc(delivery.Delays[0], func() { _, _ = destination.Write(packet) }) // A failure is a loss.
		}
	}
}
