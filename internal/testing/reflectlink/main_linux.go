// Command reflectlink impairs the real packets between a browser and servers on one host. It needs CAP_NET_ADMIN, and
// a network namespace that has only the loopback interface, as after `unshare --net`.
//
// It creates a TUN device with the address 192.0.2.1/24, and returns each packet with its addresses swapped. A
// connection to any other address of that network thus reaches this host. Each such address has its own link.
package main

import (
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"ringtalk/internal/network/netem"
)

const deviceName = "lossylink"

// linkKey names one direction of one link.
type linkKey struct {
	hostNumber byte
	direction  netem.Direction
}

func main() {
	var profile netem.Profile
	flag.DurationVar(&profile.Delay, "delay", 33*time.Millisecond, "one-way delay")
	flag.DurationVar(&profile.Jitter, "jitter", 20*time.Millisecond, "maximum extra delay")
	flag.Float64Var(&profile.LossPercent, "loss-percent", 2, "share of lost packets")
	flag.Float64Var(&profile.LossBurst, "loss-burst", 2, "mean number of consecutive lost packets")
	maxServerPort := flag.Int("max-server-port", 32767, "highest port of a server; clients have higher ones")
	flag.Parse()
	device, err := openDevice()
	if err == nil {
		fmt.Println("ready")
		err = reflectPackets(device, profile, *maxServerPort)
	}
	log.Fatal(err)
}

func openDevice() (*os.File, error) {
	if interfaces, err := net.Interfaces(); err != nil || len(interfaces) != 1 {
		refusal := fmt.Errorf("this network namespace has %d interfaces, expected only loopback", len(interfaces))
		return nil, errors.Join(refusal, err)
	}
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request, _ := unix.NewIfreq(deviceName) // The name is short enough.
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return nil, fmt.Errorf("create the device %s: %w", deviceName, err)
	}
	// Without a default route, a browser offers no address for WebRTC until it may use the microphone.
	for _, arguments := range [][]string{
		{"address", "add", "192.0.2.1/24"}, {"link", "set", "up", "txqueuelen", "10000"}, {"route", "add", "default"},
	} {
		if output, err := exec.Command("ip", append(arguments, "dev", deviceName)...).CombinedOutput(); err != nil {
			return nil, fmt.Errorf("ip %v: %w: %s", arguments, err, output)
		}
	}
	return os.NewFile(uintptr(descriptor), deviceName), nil
}

func reflectPackets(device *os.File, profile netem.Profile, maxServerPort int) error {
	const ipv4FirstByte, sourceOffset, destinationOffset, portOffset = 0x45, 12, 16, 20
	links, buffer := map[linkKey]*netem.Link{}, make([]byte, 1<<16)
	for {
		size, err := device.Read(buffer)
		if err != nil {
			return err
		}
		if size < portOffset+4 || buffer[0] != ipv4FirstByte {
			continue
		}
		packet := slices.Clone(buffer[:size])
		// The checksums do not depend on the order of the addresses.
		copy(packet[sourceOffset:], buffer[destinationOffset:portOffset])
		copy(packet[destinationOffset:], buffer[sourceOffset:destinationOffset])
		key := linkKey{hostNumber: buffer[portOffset-1], direction: netem.Uplink}
		if int(binary.BigEndian.Uint16(packet[portOffset:])) <= maxServerPort {
			key.direction = netem.Downlink
		}
		if links[key] == nil {
			links[key] = netem.NewLink(profile, uint64(time.Now().UnixNano()))
		}
		if delivery := links[key].Transmit(); delivery.Count > 0 {
			time.AfterFunc(delivery.Delays[0], func() { _, _ = device.Write(packet) }) // A failure is a loss.
		}
	}
}
