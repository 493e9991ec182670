package radio

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"time"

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

const evdevKeyType = 1

func newLineReader(line Line) (lineReader, error) {
	switch line.Driver {
	case "evdev":
		code, err := strconv.ParseUint(line.Signal, 10, 16)
		if err != nil {
			return nil, fmt.Errorf("signal is %q, expected a decimal key code", line.Signal)
		}
		return func(device *os.File) (isActive bool, err error) {
			var event evdevEvent
			for err == nil && (event.Type != evdevKeyType || event.Code != uint16(code)) {
				err = binary.Read(device, binary.NativeEndian, &event)
			}
			return event.Value != 0, err
		}, nil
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
	case "cm108":
		mask, err := findSignal(cm108Outputs, line.Signal)
		// The bytes are the report number, the mode, the GPIO levels, the GPIO directions and the S/PDIF settings.
		return newMessageWriter([]byte{0, 0, byte(mask), byte(mask), 0}, []byte{0, 0, 0, byte(mask), 0}), err
	case "svxlink":
		return newMessageWriter([]byte("O"), []byte("Z")), nil
	}
	return nil, fmt.Errorf("driver is %q, expected serial, cm108 or svxlink", line.Driver)
}

func newMessageWriter(activeMessage, inactiveMessage []byte) lineWriter {
	return func(device *os.File, isActive bool) error {
		message := inactiveMessage
		if isActive {
			message = activeMessage
		}
		_, err := device.Write(message)
		return err
	}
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
