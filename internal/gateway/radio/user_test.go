package radio

import (
	"math"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/gatewaytest"
)

// messageFrameCount is the length of a message: a tone whose frequency identifies it.
const messageFrameCount = 30

func getFrequency(message int) float64 { return float64(300 + 100*message) }

func synthesizeMessage(message, frameCount int) [][]int16 {
	samples := make([]int16, frameCount*frameSampleCount)
	for index := range samples {
		samples[index] = int16(8000 * math.Sin(2*math.Pi*getFrequency(message)*float64(index)/sampleRate))
	}
	return slices.Collect(slices.Chunk(samples, frameSampleCount))
}

// countMessageFrames counts the frames that have most of their energy at the frequency of message.
func countMessageFrames(frames [][]int16, message int) (count int) {
	for _, frame := range frames {
		var sineSum, cosineSum, energy float64
		for index, sample := range frame {
			sine, cosine := math.Sincos(2 * math.Pi * getFrequency(message) * float64(index) / sampleRate)
			value := float64(sample)
			sineSum, cosineSum, energy = sineSum+value*sine, cosineSum+value*cosine, energy+value*value
		}
		if size := float64(len(frame)); energy > 1e6*size && 2*(sineSum*sineSum+cosineSum*cosineSum)/size > 0.7*energy {
			count++
		}
	}
	return count
}

// user operates the handset "truck" through one kind of client.
type user interface {
	start()
	stop()
	// getTalkGroup returns the group of which the user was told last.
	getTalkGroup() string
	selectGroup(group string)
	// speak calls interrupt, unless it is nil, in the middle of the message. It returns the group of which the user had
	// been told while it spoke.
	speak(message int, isEmergency bool, interrupt func()) (group string)
	// countLosses returns how often the user has been told that speech is lost or refused.
	countLosses() int
	withdraw()
	hasSeenAlarmState(state client.AlarmState) bool
}

var userKinds = map[string]func(*fixture) user{
	"radio":     func(f *fixture) user { return &radioUser{fixture: f} },
	"Go client": func(f *fixture) user { return &clientUser{fixture: f} },
}

type radioUser struct{ *fixture }

var talkGroupPattern = regexp.MustCompile(`"talk group changed","group":"([^"]+)"`)

func (u *radioUser) start() { u.startWithConfig(pipeConfig) }

func (u *radioUser) startWithConfig(config string) {
	_ = os.Remove(u.getPath("commands")) // It is absent at the first start.
	u.launchRadio(config)
	gatewaytest.WaitUntil(u, "the radio has created its FIFO", func() bool {
		_, err := os.Stat(u.getPath("commands"))
		return err == nil
	})
}

func (u *radioUser) stop() {
	require.NoError(u, u.process.Process.Signal(os.Interrupt))
	require.NoError(u, u.process.Wait())
}

func (u *radioUser) getTalkGroup() string {
	if matches := talkGroupPattern.FindAllStringSubmatch(u.log.String(), -1); len(matches) > 0 {
		return matches[len(matches)-1][1]
	}
	return "north"
}

// waitUntilRead returns once the radio has read the content of the pipe with descriptor.
func (f *fixture) waitUntilRead(descriptor uintptr) {
	// This is FIONREAD, which the package unix defines under no portable name.
	request := map[string]uint{"linux": 0x541b, "darwin": 0x4004667f}[runtime.GOOS]
	gatewaytest.WaitUntil(f, "the radio has read its input", func() bool {
		size, err := unix.IoctlGetInt(int(descriptor), request)
		require.NoError(f, err)
		return size == 0
	})
}

func (f *fixture) sendCommands(commands ...string) {
	fifo, err := os.OpenFile(f.getPath("commands"), os.O_RDWR, 0)
	require.NoError(f, err)
	defer fifo.Close()
	f.writeDevice(fifo, []byte(strings.Join(commands, "\n")+"\n"))
	f.waitUntilRead(fifo.Fd())
}

// sendAudio returns once the radio has taken frames. Silence follows them.
func (f *fixture) sendAudio(frames [][]int16) {
	f.speakIntoRadio(append(slices.Clone(frames), make([]int16, frameSampleCount), make([]int16, frameSampleCount)))
	f.waitUntilRead(f.microphone.(*os.File).Fd())
}

func (u *radioUser) selectGroup(group string) { u.sendCommands("select " + group) }

func (u *radioUser) speak(message int, isEmergency bool, interrupt func()) string {
	frames := synthesizeMessage(message, messageFrameCount)
	u.sendCommands(map[bool]string{false: actionTalk, true: actionEmergency}[isEmergency])
	u.speakIntoRadio(frames[:len(frames)/2])
	runDuring(interrupt, func() { u.sendAudio(nil) })
	u.sendAudio(frames[len(frames)/2:])
	defer u.sendCommands("release")
	return u.getTalkGroup()
}

// runDuring repeats step until operation, which may be nil, has returned.
func runDuring(operation, step func()) {
	if operation == nil {
		return
	}
	var isDone atomic.Bool
	var group sync.WaitGroup
	group.Go(func() {
		for !isDone.Load() {
			step()
		}
	})
	defer group.Wait()
	defer isDone.Store(true)
	operation()
}

func (u *radioUser) countLosses() int {
	return strings.Count(u.log.String(), "speech is neither sent nor stored")
}

func (u *radioUser) withdraw() { u.sendCommands(actionWithdraw) }

func (u *radioUser) hasSeenAlarmState(state client.AlarmState) bool {
	return strings.Contains(u.log.String(), `"state":"`+string(state)+`"`)
}

type clientUser struct {
	*fixture
	handset   *client.Handset
	profile   *client.Profile
	outcomes  chan client.Event
	lossCount int
}

func (u *clientUser) start() {
	credentials, err := client.LoadCredentials(u.getPath("radio.credentials"))
	require.NoError(u, err)
	credentials.Path = ""
	outcomes := make(chan client.Event, 1000)
	handset, err := client.Connect(client.Config{
		Credentials: credentials, Servers: u.cluster.ListAddressStrings(), AlarmStore: client.AlarmFile(u.getPath("truck.alarms")),
		Selection: client.Selection{Selected: "north", Scanned: []string{"north", "south"}}, Profile: u.profile,
		OnEvent: func(event client.Event) {
			if event.Type == client.EventGranted || event.Type == client.EventRefused {
				outcomes <- event
			}
		},
	})
	require.NoError(u, err)
	u.handset, u.outcomes = handset, outcomes
	go func() { _ = handset.Run(u.Context()) }()
	u.Cleanup(handset.Close)
}

func (u *clientUser) stop() {
	u.profile = new(u.handset.Profile())
	u.handset.Close()
}

func (u *clientUser) getTalkGroup() string { return u.handset.Selection().GetTalkGroup() }

func (u *clientUser) selectGroup(group string) { require.NoError(u, u.handset.SelectGroup(group)) }

func (u *clientUser) speak(message int, isEmergency bool, interrupt func()) (group string) {
	var err error
	if isEmergency {
		group, _, err = u.handset.PressEmergency()
	} else {
		group = u.getTalkGroup()
		_, err = u.handset.Press(group, client.PriorityNormal)
	}
	defer u.handset.Release(group)
	if err != nil || (<-u.outcomes).Type != client.EventGranted {
		u.lossCount++
		return group
	}
	packets, hasLoss := gatewaytest.EncodeFrames(synthesizeMessage(message, messageFrameCount)), false
	// An application may ask for the talk group with each frame.
	isTalkGroup := u.getTalkGroup() == group
	sendFrame := func(packet []byte) {
		err := client.ErrFrameRateTooHigh
		for ; err == client.ErrFrameRateTooHigh; time.Sleep(client.FrameDuration) { //nolint:errorlint // It is not wrapped.
			err = u.handset.SendFrame(group, packet)
		}
		hasLoss = hasLoss || err != nil
	}
	for index, packet := range packets {
		if index == len(packets)/2 && interrupt != nil {
			interrupt()
		}
		sendFrame(packet)
	}
	if hasLoss {
		u.lossCount++
	} else if isTalkGroup {
		require.Equal(u, group, u.getTalkGroup(), "Talk has moved during the press")
	}
	return group
}

func (u *clientUser) countLosses() int { return u.lossCount }

func (u *clientUser) withdraw() { require.NoError(u, u.handset.WithdrawAlarms()) }

func (u *clientUser) hasSeenAlarmState(state client.AlarmState) bool {
	return slices.ContainsFunc(u.handset.OwnAlarms(), func(own client.Alarm) bool { return own.State == state })
}

// dispatcher is the console "dana", which is a member of north, south and control.
type dispatcher struct {
	*client.Handset
	f        *fixture
	outcomes chan client.Event
}

func (f *fixture) changeHandset(change directory.HandsetChange) {
	_, err := f.cluster.Servers()[0].Admin.ChangeHandset(f.Context(), change)
	require.NoError(f, err)
}

func (f *fixture) startDispatcher() *dispatcher {
	groups := []string{"north", "south", "control"}
	for _, group := range groups {
		require.NoError(f, f.cluster.PutGroup(f.Context(), group, "truck", "crew", "dana"))
	}
	f.changeHandset(directory.HandsetChange{Name: "dana"})
	f.changeHandset(directory.HandsetChange{Name: "dana", Role: "dispatcher"})
	credentials, err := f.cluster.IssueHandset("dana", identity.RoleDispatcher)
	require.NoError(f, err)
	d := &dispatcher{f: f, outcomes: make(chan client.Event, 1000)}
	d.Handset, err = client.Connect(client.Config{
		Credentials: credentials, Servers: f.cluster.ListAddressStrings(), AlarmStore: &client.MemoryAlarmStore{},
		Selection: client.Selection{Scanned: groups, MixesAudio: true},
		OnEvent: func(event client.Event) {
			if event.Type == client.EventGranted || event.Type == client.EventRefused {
				d.outcomes <- event
			}
		},
	})
	require.NoError(f, err)
	go func() { _ = d.Run(f.Context()) }()
	f.Cleanup(d.Close)
	return d
}

// sendBurst repeats the press until it is granted, and returns the token.
func (d *dispatcher) sendBurst(group string, isOrder bool, frameCount int) (token uint64) {
	gatewaytest.WaitUntil(d.f, "the dispatcher has the floor of "+group, func() bool {
		var err error
		if isOrder {
			_, err = d.PressOrder(group)
		} else {
			_, err = d.Press(group, client.PriorityNormal)
		}
		if err != nil {
			return false
		}
		outcome := <-d.outcomes
		token = outcome.Token
		return outcome.Type == client.EventGranted
	})
	// The listener needs only some of the frames.
	gatewaytest.PlayInRealTime(make([]byte, frameCount), func(byte) { _ = d.SendFrame(group, []byte{0xf8}) })
	d.Release(group)
	return token
}

// callUser returns once the talk group of callee is the call.
func (d *dispatcher) callUser(callee user) {
	gatewaytest.WaitUntil(d.f, "the user is in the call", func() bool {
		call, err := d.StartCall(d.f.Context(), "truck")
		if err == nil {
			d.sendBurst(call.Group, false, 25)
		}
		return err == nil && callee.getTalkGroup() == call.Group
	})
}

func (d *dispatcher) fetchSpeech(group string) [][]int16 {
	return gatewaytest.DecodePackets(gatewaytest.FetchPackets(d.f.Context(), d.Handset, group, "truck"))
}

// minMessageFrameCount allows for the frames at which a codec starts or ends a tone.
const minMessageFrameCount = messageFrameCount - 5

// setServersPaused pauses or resumes the servers from firstIndex on.
func (f *fixture) setServersPaused(firstIndex int, isPaused bool) {
	for _, server := range f.cluster.Servers()[firstIndex:] {
		if isPaused {
			require.NoError(f, server.Pause())
		} else {
			require.NoError(f, server.Resume())
		}
	}
}

func (f *fixture) waitForTalkGroup(u user, isExpected func(group string) bool) {
	f.Helper()
	gatewaytest.WaitUntil(f, "the user has the expected talk group", func() bool { return isExpected(u.getTalkGroup()) })
}

func isGroup(expected string) func(string) bool {
	return func(group string) bool { return group == expected }
}

func isFallbackGroup(group string) bool { return strings.HasPrefix(group, "_fallback") }
