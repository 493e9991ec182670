package radio

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"ringtalk/client"
	"ringtalk/internal/base/clock"
)

const (
	// A device's failure within startupPeriod is a configuration error. After it, the other keys must keep working.
	startupPeriod  = 2 * time.Second
	reopenInterval = time.Second
	// transmitterRefreshInterval corrects the line after another open of its serial port, which raises RTS and DTR.
	transmitterRefreshInterval = 250 * time.Millisecond
	// maxPipeAdvance bounds how far ahead of real time a pipe is read. It is below preRollTime.
	maxPipeAdvance = 200 * time.Millisecond
)

// startDevices runs each device on its own goroutine until ctx ends.
func (r *radio) startDevices(ctx context.Context, input io.Reader, output io.Writer) {
	supervise := func(name string, run func(context.Context) error) {
		r.devices.Go(func() { r.superviseDevice(ctx, name, run) })
	}
	if r.config.IsPipe { // A read or write of a standard stream cannot be cancelled, so nothing waits for these.
		go func() { r.endPipe("standard input", r.readAudio(ctx, input)) }()
		go func() { r.endPipe("standard output", r.writeAudio(ctx, output)) }()
	} else {
		supervise("capture_device "+r.config.CaptureDevice, r.runCapture)
		hasFailed := false
		supervise("playback_device "+r.config.PlaybackDevice, func(ctx context.Context) error {
			err := r.runPlayback(ctx, hasFailed)
			hasFailed = true
			r.post(func() { r.setPlaybackFailure(true) })
			return err
		})
	}
	for index, key := range r.config.Keys {
		name := fmt.Sprintf("keys[%d] %s", index, key.Device)
		supervise(name, func(ctx context.Context) error { return r.readKey(ctx, name, key) })
	}
	if r.config.CommandFIFO != "" {
		supervise("command_fifo "+r.config.CommandFIFO, r.readCommands)
	}
	if r.config.Transmitter != nil {
		supervise("transmitter "+r.config.Transmitter.Device, r.driveTransmitter)
	}
}

func (r *radio) superviseDevice(ctx context.Context, name string, run func(context.Context) error) {
	var loggedAt time.Time
	for startedAt := time.Now(); ; clock.Sleep(ctx, reopenInterval) {
		runContext, cancel := context.WithCancel(ctx)
		err := run(runContext)
		cancel()
		switch {
		case ctx.Err() != nil:
			return
		case time.Since(startedAt) < startupPeriod:
			r.post(func() { r.beginShutdown(fmt.Errorf("%s: %w", name, err)) })
			return
		case time.Since(loggedAt) > time.Minute:
			loggedAt = time.Now()
			r.logger.Error("a device failed, and is reopened every second", "device", name, "error", err)
		}
	}
}

// endPipe gives the speech of a finished input unlimited time to be sent.
func (r *radio) endPipe(name string, err error) {
	if errors.Is(err, io.EOF) {
		r.postInput(false, func() { r.isEnding = true })
	} else {
		r.post(func() { r.beginShutdown(fmt.Errorf("%s: %w", name, err)) })
	}
}

func (r *radio) runCapture(ctx context.Context) error {
	return runALSAProgram(ctx, "arecord", r.config.CaptureDevice, (*exec.Cmd).StdoutPipe,
		func(ctx context.Context, pipe io.ReadCloser) error { return r.readAudio(ctx, pipe) })
}

// runPlayback uses a device that has failed only after it has taken silence for deviceLatency. The program takes audio
// into its pipe before it has opened the device.
func (r *radio) runPlayback(ctx context.Context, hasFailed bool) error {
	return runALSAProgram(ctx, "aplay", r.config.PlaybackDevice, (*exec.Cmd).StdinPipe,
		func(ctx context.Context, pipe io.WriteCloser) error {
			for remaining := deviceLatency; hasFailed && remaining > 0; remaining -= client.FrameDuration {
				if _, err := pipe.Write(make([]byte, 2*frameSampleCount)); err != nil || !clock.Sleep(ctx, client.FrameDuration) {
					return cmp.Or(err, ctx.Err())
				}
			}
			r.post(func() { r.setPlaybackFailure(false) })
			return r.writeAudio(ctx, pipe)
		})
}

// runALSAProgram returns when program or transfer has ended. The programs spare the binary a dependency on cgo.
func runALSAProgram[Pipe any](
	ctx context.Context, program, device string,
	openPipe func(*exec.Cmd) (Pipe, error), transfer func(context.Context, Pipe) error,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	command := exec.CommandContext(ctx, program, "--quiet", "--file-type=raw", "--format=S16_LE", "--channels=1",
		"--rate="+strconv.Itoa(sampleRate), "--buffer-time=120000", "--period-time=20000", "--device="+device)
	var diagnostics truncatedBuffer
	command.Stderr = &diagnostics
	pipe, err := openPipe(command)
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return fmt.Errorf("%w (Debian package alsa-utils)", err)
	}
	transferResult := make(chan error, 1)
	go func() { transferResult <- transfer(ctx, pipe) }()
	err = command.Wait()
	cancel()
	return fmt.Errorf("%s: %w: %s", program, cmp.Or(err, <-transferResult), bytes.TrimSpace(diagnostics))
}

// truncatedBuffer keeps the end of what is written to it.
type truncatedBuffer []byte

func (b *truncatedBuffer) Write(text []byte) (int, error) {
	const maxSize = 500
	*b = append(*b, text...)
	*b = (*b)[max(len(*b)-maxSize, 0):]
	return len(text), nil
}

// readAudio paces a pipe, so that a file can be its input. A sound card has its own clock.
func (r *radio) readAudio(ctx context.Context, input io.Reader) error {
	for dueAt := time.Now(); ctx.Err() == nil; dueAt = dueAt.Add(client.FrameDuration) {
		encoded, frame := make([]byte, 2*frameSampleCount), make([]int16, frameSampleCount)
		if _, err := io.ReadFull(input, encoded); err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
			return err
		}
		_, _ = binary.Decode(encoded, binary.LittleEndian, frame) // The sizes match.
		if r.config.IsPipe {
			if earliest := time.Now().Add(-maxPipeAdvance); dueAt.Before(earliest) {
				dueAt = earliest
			}
			time.Sleep(time.Until(dueAt))
		}
		r.postInput(false, func() { r.handleCapturedFrame(frame) })
	}
	return ctx.Err()
}

func (r *radio) writeAudio(ctx context.Context, output io.Writer) error {
	for {
		select {
		case frame := <-r.playbackFrames:
			if err := binary.Write(output, binary.LittleEndian, frame.samples); err != nil {
				r.post(func() { r.reportUnheard(frame.marks) })
				return err
			}
			if len(frame.marks) > 0 {
				r.post(func() { r.handleWrittenMarks(frame.marks) })
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// readKey releases the key of a device that fails.
func (r *radio) readKey(ctx context.Context, name string, key Key) error {
	readState, _ := newLineReader(key.Line) // LoadConfig has reported the error.
	device, err := openDevice(key.Device)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { device.Close() })
	for wasDown := false; err == nil; {
		var isActive bool
		isActive, err = readState(device)
		if isDown := err == nil && isActive != key.IsInverted; isDown != wasDown {
			wasDown = isDown
			r.postInput(isDown && key.Action == actionEmergency, func() { r.handleKey(name, key.Action, isDown) })
		}
	}
	return err
}

func (r *radio) readCommands(ctx context.Context) error {
	if err := unix.Mkfifo(r.config.CommandFIFO, 0o600); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	fifo, err := openDevice(r.config.CommandFIFO)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { fifo.Close() })
	lines := bufio.NewScanner(fifo)
	for lines.Scan() {
		command := lines.Text()
		r.postInput(strings.TrimSpace(command) == actionEmergency, func() { r.handleCommand(command) })
	}
	return cmp.Or(lines.Err(), io.EOF)
}

// driveTransmitter leaves the transmitter unkeyed.
func (r *radio) driveTransmitter(ctx context.Context) error {
	line := *r.config.Transmitter
	writeState, _ := newLineWriter(line) // LoadConfig has reported the error.
	device, err := openDevice(line.Device)
	if err != nil {
		return err
	}
	defer device.Close()
	if stopWatchdog, err := startWatchdog(line); err == nil {
		defer stopWatchdog()
	} else {
		r.logger.Warn("nothing unkeys the transmitter if the radio is killed", "error", err)
	}
	defer r.isTransmitterReady.Store(false)
	for refresh := time.Tick(transmitterRefreshInterval); ; {
		isRunning := ctx.Err() == nil
		_ = device.SetWriteDeadline(time.Now().Add(reopenInterval)) // Not every device supports a deadline.
		if err := writeState(device, (isRunning && r.isKeyed.Load()) != line.IsInverted); err != nil || !isRunning {
			return err
		}
		r.isTransmitterReady.Store(true)
		select {
		case <-r.keyingChanged:
		case <-refresh:
		case <-ctx.Done():
		}
	}
}
