package radio

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const serialPollInterval = 10 * time.Millisecond

var (
	serialInputs  = map[string]int{"cts": unix.TIOCM_CTS, "dsr": unix.TIOCM_DSR, "dcd": unix.TIOCM_CD, "ri": unix.TIOCM_RI}
	serialOutputs = map[string]int{"rts": unix.TIOCM_RTS, "dtr": unix.TIOCM_DTR}
	// cm108Inputs has the masks for the first byte of an input report.
	cm108Inputs  = map[string]int{"volume_up": 1, "volume_down": 2, "mute_playback": 4, "mute_capture": 8}
	cm108Outputs = map[string]int{"gpio1": 1, "gpio2": 2, "gpio3": 4, "gpio4": 8}
)

// lineReader blocks until it has the next state of an input, which may equal the previous one.
type lineReader func(device *os.File) (isActive bool, err error)

type lineWriter func(device *os.File, isActive bool) error

// evdevEvent is Linux's struct input_event.
type evdevEvent struct {
	Time       unix.Timeval
	Type, Code uint16
	Value      int32
}

const (
	evdevSyncType, evdevKeyType = 0, 1
	// evdevDroppedCode is SYN_DROPPED, with which the kernel reports that it has discarded events.
	evdevDroppedCode = 3
	// evdevKeyBitmapSize covers the codes up to KEY_MAX, and evdevGetKeys is EVIOCGKEY for that size.
	evdevKeyBitmapSize = 96
	evdevGetKeys       = 2<<30 | evdevKeyBitmapSize<<16 | 'E'<<8 | 0x18
)

// newEvdevReader asks for the state of the key at first and after discarded events. Without an answer, the key is up.
func newEvdevReader(code uint16) lineReader {
	isFirst := true
	return func(device *os.File) (isActive bool, err error) {
		if isFirst {
			if isFirst = false; queryEvdevKey(device, code) {
				return true, nil
			}
		}
		for {
			var event evdevEvent
			switch err := binary.Read(device, binary.NativeEndian, &event); {
			case err != nil || event.Type == evdevKeyType && event.Code == code:
				return event.Value != 0, err
			case event.Type == evdevSyncType && event.Code == evdevDroppedCode:
				return queryEvdevKey(device, code), nil
			}
		}
	}
}

func queryEvdevKey(device *os.File, code uint16) (isDown bool) {
	var bitmap [evdevKeyBitmapSize]byte
	_ = controlDevice(device, func(descriptor int) error { // An error leaves the bitmap empty.
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), evdevGetKeys, uintptr(unsafe.Pointer(&bitmap)))
		return errno
	})
	return int(code/8) < len(bitmap) && bitmap[code/8]>>(code%8)&1 != 0
}

func newLineReader(line Line) (lineReader, error) {
	switch line.Driver {
	case "evdev":
		code, err := strconv.ParseUint(line.Signal, 10, 16)
		if err != nil {
			return nil, fmt.Errorf("signal is %q, expected a decimal key code", line.Signal)
		}
		return newEvdevReader(uint16(code)), nil
	case "serial":
		mask, err := findSignal(serialInputs, line.Signal)
		return func(device *os.File) (isActive bool, err error) {
			time.Sleep(serialPollInterval)
			err = controlDevice(device, func(descriptor int) error {
				state, err := unix.IoctlGetInt(descriptor, unix.TIOCMGET)
				isActive = state&mask != 0
				return err
			})
			return isActive, err
		}, err
	case "cm108":
		mask, err := findSignal(cm108Inputs, line.Signal)
		return func(device *os.File) (bool, error) {
			var report [4]byte
			_, err := device.Read(report[:])
			return int(report[0])&mask != 0, err
		}, err
	case "svxlink":
		return func(device *os.File) (bool, error) {
			var state [1]byte
			_, err := device.Read(state[:])
			return state[0] == 'T', err
		}, nil
	}
	return nil, fmt.Errorf("driver is %q, expected evdev, serial, cm108 or svxlink", line.Driver)
}

func newLineWriter(line Line) (lineWriter, error) {
	switch line.Driver {
	case "serial":
		mask, err := findSignal(serialOutputs, line.Signal)
		return func(device *os.File, isActive bool) error {
			request := uint(unix.TIOCMBIC)
			if isActive {
				request = unix.TIOCMBIS
			}
			return controlDevice(device, func(descriptor int) error {
				return unix.IoctlSetPointerInt(descriptor, request, mask)
			})
		}, err
	case "cm108", "svxlink":
		activeMessage, inactiveMessage, err := buildMessages(line)
		return func(device *os.File, isActive bool) error {
			message := inactiveMessage
			if isActive {
				message = activeMessage
			}
			_, err := device.Write(message)
			return err
		}, err
	}
	return nil, fmt.Errorf("driver is %q, expected serial, cm108 or svxlink", line.Driver)
}

// buildMessages returns what the driver cm108 or svxlink writes for each state.
func buildMessages(line Line) (activeMessage, inactiveMessage []byte, err error) {
	if line.Driver == "svxlink" {
		return []byte("O"), []byte("Z"), nil
	}
	mask, err := findSignal(cm108Outputs, line.Signal)
	// The bytes are the report number, the mode, the GPIO levels, the GPIO directions and the S/PDIF settings.
	return []byte{0, 0, byte(mask), byte(mask), 0}, []byte{0, 0, 0, byte(mask), 0}, err
}

// startWatchdog starts a shell that unkeys line if this process ends before stop. The kernel does that only for a serial
// port.
func startWatchdog(line Line) (stop func(), err error) {
	if line.Driver == "serial" {
		return func() {}, nil
	}
	activeMessage, message, _ := buildMessages(line) // LoadConfig has reported the error.
	if line.IsInverted {
		message = activeMessage
	}
	var format strings.Builder
	for _, value := range message {
		fmt.Fprintf(&format, `\%03o`, value)
	}
	command := exec.Command("/bin/sh", "-c", `trap '' TERM; read -r line; test -e "$1" && printf "$0" 1<>"$1"`, format.String(), line.Device)
	command.SysProcAttr = &unix.SysProcAttr{Setpgid: true}
	if _, err = command.StdinPipe(); err == nil {
		err = command.Start()
	}
	return func() {
		_ = command.Process.Kill()
		_ = command.Wait() // It reports that signal.
	}, err
}

func findSignal(masks map[string]int, signal string) (int, error) {
	if masks[signal] == 0 {
		return 0, fmt.Errorf("signal is %q, expected one of %q", signal, slices.Sorted(maps.Keys(masks)))
	}
	return masks[signal], nil
}

func controlDevice(device *os.File, control func(descriptor int) error) (controlErr error) {
	connection, err := device.SyscallConn()
	if err == nil {
		err = connection.Control(func(descriptor uintptr) { controlErr = control(int(descriptor)) })
	}
	return errors.Join(err, controlErr)
}

// openDevice refuses a regular file, which a transmitter would overwrite.
func openDevice(path string) (*os.File, error) {
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s is a regular file, expected a device or a FIFO", path)
	}
	return os.OpenFile(path, os.O_RDWR|unix.O_NOCTTY|unix.O_NONBLOCK, 0)
}
