package mumble

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/tls"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/mumble/protocol"
	"ringtalk/internal/testing/gatewaytest"
)

// testApp stands in for a Mumble app. It fails the test if a message refers to a user or channel that it does not know.
type testApp struct {
	*fixture
	stream *tls.Conn
	// texts has one line for each text, rejection and removal, and for the login and the end of the connection.
	texts gatewaytest.Buffer
	// readMutex, while a test holds it, stops the app from reading.
	readMutex sync.Mutex

	mutex         sync.Mutex
	channels      map[uint32]string
	users         map[uint32]*protocol.UserState
	nextSequences map[uint32]uint32
	// voice has the packets by the name of their user. onVoice replaces it unless it is nil.
	voice   map[string][]protocol.Voice
	onVoice func(talker string, voice protocol.Voice)
}

func isSilence(frame []byte) bool { return bytes.Equal(frame, floorproxy.SilenceFrame) }

// connectApp returns once ann is listening in north.
func (f *fixture) connectApp() *testApp {
	app := f.startLogin("ann", f.password)
	app.waitForText("logged in")
	app.waitForChannel("north")
	f.waitForPresence("north", "ann", "listening")
	return app
}

func (f *fixture) startLogin(name, password string) *testApp {
	dialer := &net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			if f.receiveBufferSize > 0 {
				assert.NoError(f, syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, f.receiveBufferSize))
			}
		})
	}}
	stream, err := tls.DialWithDialer(dialer, "tcp", cmp.Or(f.linkAddress, f.gateway.address), f.tlsConfig)
	require.NoError(f, err)
	app := &testApp{
		fixture: f, stream: stream, channels: map[uint32]string{}, users: map[uint32]*protocol.UserState{},
		voice: map[string][]protocol.Voice{}, nextSequences: map[uint32]uint32{},
	}
	var goroutines sync.WaitGroup
	goroutines.Go(app.readMessages)
	goroutines.Go(func() {
		for ticks := time.Tick(5 * time.Second); ; {
			select {
			case <-ticks:
				_, _ = stream.Write(protocol.AppendMessage(nil, &protocol.Ping{})) // The test may have ended the connection.
			case <-f.Context().Done():
				return
			}
		}
	})
	f.Cleanup(func() {
		stream.Close()
		if goroutines.Wait(); f.Failed() {
			f.Logf("texts of %s:\n%s", name, &app.texts)
		}
	})
	app.sendMessage(&protocol.Version{Version: new(uint32(protocolVersion))})
	app.sendMessage(&protocol.Authenticate{Username: &name, Password: &password, SupportsOpus: new(true)})
	return app
}

func (a *testApp) readMessages() {
	for reader := bufio.NewReader(a.stream); ; {
		message, err := protocol.ReadMessage(reader)
		if err != nil {
			fmt.Fprintln(&a.texts, "disconnected")
			return
		}
		a.readMutex.Lock()
		a.handleMessage(message)
		a.readMutex.Unlock()
	}
}

func (a *testApp) handleMessage(message any) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch message := message.(type) {
	case *protocol.ServerSync:
		fmt.Fprintln(&a.texts, "logged in")
	case *protocol.Reject:
		fmt.Fprintln(&a.texts, "rejected:", message.GetReason())
	case *protocol.TextMessage:
		fmt.Fprintln(&a.texts, message.GetHtml())
	case *protocol.ChannelState:
		a.channels[message.GetChannel()] = message.GetName()
	case *protocol.ChannelRemove:
		delete(a.channels, message.GetChannel())
		for _, user := range a.users {
			assert.NotEqual(a, message.GetChannel(), user.GetChannel(), "the removed channel has a user")
		}
	case *protocol.UserState:
		if a.users[message.GetUser()] == nil {
			assert.NotEmpty(a, message.GetName())
			a.users[message.GetUser()] = &protocol.UserState{}
		}
		assert.Contains(a, a.channels, message.GetChannel())
		proto.Merge(a.users[message.GetUser()], message)
	case *protocol.UserRemove:
		if delete(a.users, message.GetUser()); message.GetUser() == ownUser {
			fmt.Fprintln(&a.texts, "removed:", message.GetReason())
		}
	case protocol.Datagram:
		voice, err := message.ParseVoice(true)
		if talker := a.users[voice.User].GetName(); err != nil || talker == "" {
			a.Errorf("voice of the unknown user %d, error %v", voice.User, err)
		} else if a.checkSequence(voice); a.onVoice != nil {
			a.onVoice(talker, voice)
		} else {
			a.voice[talker] = append(a.voice[talker], voice)
		}
	}
}

// checkSequence requires that the packets of a transmission do not overlap.
func (a *testApp) checkSequence(voice protocol.Voice) {
	if voice.Sequence < a.nextSequences[voice.User] {
		a.Errorf("user %d has the sequence %d, expected at least %d", voice.User, voice.Sequence, a.nextSequences[voice.User])
	}
	if a.nextSequences[voice.User] = voice.Sequence + sequencePerFrame; voice.IsLast {
		delete(a.nextSequences, voice.User)
	}
}

func (a *testApp) writeBytes(content []byte) {
	_, err := a.stream.Write(content)
	assert.NoError(a, err)
}

func (a *testApp) sendMessage(message proto.Message) {
	a.writeBytes(protocol.AppendMessage(nil, message))
}

func (a *testApp) sendText(html string) { a.sendMessage(&protocol.TextMessage{Html: &html}) }

func (a *testApp) sendVoice(voice protocol.Voice) { a.writeBytes(protocol.AppendVoice(nil, voice)) }

// holdKey leaves the transmission open.
func (a *testApp) holdKey(packets [][]byte) {
	gatewaytest.PlayInRealTime(packets, func(packet []byte) { a.sendVoice(protocol.Voice{Opus: packet}) })
}

func (a *testApp) transmit(packets [][]byte) {
	a.holdKey(packets[:len(packets)-1])
	a.sendVoice(protocol.Voice{Opus: packets[len(packets)-1], IsLast: true})
}

func (a *testApp) waitForText(text string) {
	a.Helper()
	a.texts.WaitForText(a, text)
}

func (a *testApp) listChannels() []string {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.Sorted(maps.Values(a.channels))
}

func (a *testApp) waitForChannel(expected string) {
	a.Helper()
	gatewaytest.WaitUntil(a, "the app is in "+expected, func() bool {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		return a.channels[a.users[ownUser].GetChannel()] == expected
	})
}

// reactToMove waits for a move into expected, and then for a user's reaction time. The gateway dates speech by its
// arrival, so it may assign speech that starts with the move to either channel.
func (a *testApp) reactToMove(expected string) {
	a.Helper()
	a.waitForChannel(expected)
	time.Sleep(time.Second)
}

func (a *testApp) requestChannel(name string) {
	gatewaytest.WaitUntil(a, "the app lists "+name, func() bool { return slices.Contains(a.listChannels(), name) })
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for channel, listed := range a.channels {
		if listed == name {
			a.sendMessage(&protocol.UserState{User: new(ownUser), Channel: &channel})
		}
	}
}

func (a *testApp) clearVoice() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	clear(a.voice)
}

// listFrames omits silence, and reports whether the talker's latest transmission has ended.
func (a *testApp) listFrames(talker string) (frames [][]byte, hasEnded bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, voice := range a.voice[talker] {
		frames, hasEnded = append(frames, voice.Opus), voice.IsLast
	}
	return slices.DeleteFunc(frames, isSilence), hasEnded
}

func (a *testApp) compareVoice(talker string, expected [][]byte) error {
	if actual, hasEnded := a.listFrames(talker); !hasEnded || !slices.EqualFunc(actual, expected, bytes.Equal) {
		return fmt.Errorf("%s sent %x, expected %x; hasEnded is %t", talker, actual, expected, hasEnded)
	}
	return nil
}

func (a *testApp) waitForTone(tone floorproxy.Tone) {
	a.Helper()
	expected := encodeTone(tone)
	gatewaytest.WaitUntil(a, fmt.Sprint("the app plays the tone ", tone), func() bool {
		frames, _ := a.listFrames(gatewayName)
		return bytes.Contains(slices.Concat(frames...), slices.Concat(expected...))
	})
}
