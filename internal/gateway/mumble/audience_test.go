package mumble

import (
	"bytes"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/mumble/protocol"
	"ringtalk/internal/gateway/speechfile"
	"ringtalk/internal/testing/clustertest"
	"ringtalk/internal/testing/gatewaytest"
)

const delayedSpeechRefusal = "your speech was delayed while your channel changed"

func TestPrivateSpeechThatADeadZoneDelaysStaysInItsCall(t *testing.T) {
	f := startCallFixture(t)
	link := f.startLink()
	app := f.connectApp()
	call, frames := f.callApp(app), createFrames(1, 60)
	app.holdKey(frames[:20])
	link.mutex.Lock()
	app.transmit(frames[20:])
	time.Sleep(transmissionTimeout + client.CallAnswerTimeout + time.Second) // No other handset sees the call's timeout.
	link.mutex.Unlock()
	f.waitForRecording(call, frames)
	assert.Empty(t, gatewaytest.FetchPackets(t.Context(), f.crew, "north", "ann"))
}

// In a dead zone a call times out at the gateway, but the user who reconnects still talks for it.
func TestMoveThatNeverReachedTheClientLeavesItsChannelForTheNextSession(t *testing.T) {
	u := uplink{moves: []move{{previous: "south", deliveredAt: new(time.Now())}, {previous: "call", deliveredAt: new(time.Time)}}}
	assert.Equal(t, "call", u.findShownGroup("north"))
	*u.moves[1].deliveredAt = time.Now()
	assert.Equal(t, "north", u.findShownGroup("north"))
	u.groupBeforeLogin = "storm"
	assert.Equal(t, "storm", u.findShownGroup("north"), "the answer to the login is a move too")
}

func TestOutagesWithinABacklogSettleNoMove(t *testing.T) {
	now := time.Now()
	u := uplink{moves: []move{{previous: "call", deliveredAt: new(now)}}}
	receiveSeries := func(hasVoice bool) {
		now = now.Add(2 * backlogTimeout)
		if u.settleMoves(now, now.Add(-2*backlogTimeout)); hasVoice {
			u.receivedAt = now
		}
	}
	for _, hasVoice := range []bool{false, true, true, false, true, false, false} {
		receiveSeries(hasVoice)
		require.Len(t, u.moves, 1)
	}
	receiveSeries(true)
	require.Empty(t, u.moves, "the client has been idle for two pings")
}

func TestTransmissionFollowsOnlyTheMovesOfItsUser(t *testing.T) {
	f := startCallFixture(t)
	_, err := f.admin.ChangeHandset(t.Context(), directory.HandsetChange{Name: "ann", Profile: &directory.Profile{Dispatcher: "crew"}})
	require.NoError(t, err)
	app := f.connectApp()
	app.writeBytes([]byte{0, 1, 0, 0, 0, 5, 0x0a, 3, 0, 0, 0}) // Mumla's signal that it uses TCP.
	north, south, private := createFrames(1, 20), createFrames(2, 20), createFrames(3, 20)
	app.holdKey(north)
	app.requestChannel("south")
	app.holdKey(south)
	app.sendText("call")
	gatewaytest.WaitUntil(t, "the call has started", func() bool {
		app.sendVoice(protocol.Voice{Opus: []byte{0xf8, 0xff, 0xfe}})
		return strings.Contains(app.texts.String(), "You talk privately with crew.")
	})
	app.transmit(private)
	f.waitForRecording("north", north)
	f.waitForRecording("south", south)
	f.waitForRecording(wire.FormatCallGroup("ann", "crew"), private)
	assert.NotContains(t, app.texts.String(), "Nobody hears you")
}

func TestPressAfterADiscardedTransmissionNeedsNoTerminator(t *testing.T) {
	f := startFixture(t)
	change := directory.GroupChange{Name: "north", MaxBurstMillis: 1000, Members: directory.NewMembers("ann", "crew")}
	require.NoError(t, f.admin.PutGroups(t.Context(), []directory.GroupChange{change}))
	app := f.connectApp()
	gatewaytest.WaitUntil(t, "the hold has reached its limit", func() bool {
		app.sendVoice(protocol.Voice{Opus: []byte{0xf8, 0xff, 0xfe}})
		return strings.Contains(app.texts.String(), "time limit")
	})
	time.Sleep(transmissionTimeout * 7 / 10)
	frames := createFrames(1, 20)
	app.holdKey(frames)
	f.waitForRecording("north", frames)
}

func TestQueuedAnswerReopensItsCallAfterARestart(t *testing.T) {
	f := startCallFixture(t)
	app := f.connectApp()
	call, frames := f.callApp(app), createFrames(1, 20)
	require.NoError(t, f.gateway.Process.Signal(os.Interrupt))
	require.NoError(t, f.gateway.Wait())
	paths, err := filepath.Glob(filepath.Join(f.gateway.stateDirectory, "*.selection"))
	require.NoError(t, err)
	saved := speechfile.EncodeSpeech(map[string][]floorproxy.Burst{call: {{Frames: frames, Priority: client.PriorityNormal}}}, nil)
	require.NoError(t, client.AlarmFile(strings.TrimSuffix(paths[0], ".selection")+".speech").Save(saved))
	time.Sleep(wire.CallPressWindow + time.Second)
	f.restartGateway()
	f.waitForRecording(call, frames)
}

// Each run has a move, which the client gets at deliveredAt, and a dead zone that delays the uplink. In one run of four
// that also delays the move's acknowledgement.
func TestHeldSpeechNeverGetsAChannelThatTheClientDidNotShow(t *testing.T) {
	random, origin, knownCount := rand.New(rand.NewPCG(1, 2)), time.Now(), 0
	drawTime := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
	const runCount = 5000
	for range runCount {
		capturedAt, deliveredAt := origin.Add(drawTime(20*time.Second)), origin.Add(drawTime(20*time.Second))
		resumedAt := capturedAt.Add(time.Duration(random.IntN(2)) * drawTime(15*time.Second))
		var held *heldSpeech
		for index := range 10 + random.IntN(500) {
			arrivedAt := capturedAt.Add(time.Duration(index) * client.FrameDuration)
			if isDelayed := arrivedAt.Before(resumedAt); isDelayed { // TCP's slow start doubles the packets of each round trip.
				arrivedAt = resumedAt.Add(time.Duration(bits.Len(uint(index/12))) * 60 * time.Millisecond)
			}
			if held == nil {
				held = &heldSpeech{startedAt: arrivedAt}
			} else if arrivedAt.Before(held.arrivedAt) {
				arrivedAt = held.arrivedAt
			}
			if held.addPacket(arrivedAt, []byte{0xf8}); held.isInRealTime() {
				break
			}
		}
		sentAt, acknowledgedAt := deliveredAt.Add(-time.Duration(random.IntN(2))*drawTime(15*time.Second)), deliveredAt
		if random.IntN(4) == 0 && deliveredAt.Before(resumedAt) {
			acknowledgedAt = resumedAt
		}
		moved, expected := move{"earlier", sentAt, new(time.Time), 1}, "earlier"
		if acknowledgedAt.Before(held.arrivedAt) {
			*moved.deliveredAt = acknowledgedAt
		}
		if !acknowledgedAt.After(held.startedAt) {
			held.deliveredOffset = moved.endOffset
		}
		if deliveredAt.Before(capturedAt) {
			expected = "later"
		}
		group, isKnown := held.findGroup([]move{moved}, "later")
		require.True(t, isKnown || resumedAt != capturedAt, "speech without a delay is refused")
		isUnacknowledged := held.deliveredOffset < moved.endOffset && expected == "earlier"
		if isKnown && (isUnacknowledged || deliveredAt.Sub(capturedAt).Abs() > maxArrivalJitter) {
			require.Equal(t, expected, group)
			knownCount++
		}
	}
	require.Greater(t, knownCount, runCount/2)
}

func TestPrivateSpeechStaysInItsCallUntilTheEndOfTheTone(t *testing.T) {
	const call = "_call-ann~crew"
	for delay, expected := range map[time.Duration]string{0: call, 200 * time.Millisecond: call, 600 * time.Millisecond: "north"} {
		deliveredAt := time.Now()
		held := &heldSpeech{startedAt: deliveredAt.Add(delay), deliveredOffset: 1}
		for index := 0; !held.isInRealTime(); index++ {
			held.addPacket(held.startedAt.Add(time.Duration(index)*client.FrameDuration), []byte{0xf8})
		}
		group, isKnown := held.findGroup([]move{{call, deliveredAt, &deliveredAt, 1}}, "north")
		require.Equal(t, []any{expected, true}, []any{group, isKnown}, "speech starts %s after the move", delay)
	}
}

// audienceModel has the channel that the app showed for each transmission, whose label is its index.
type audienceModel struct {
	*fixture
	app            *testApp
	link           *stallingLink
	random         *rand.Rand
	channel, home  string
	groups         []string
	shownChannels  []string
	isRefused      map[int]bool
	incidentNumber int
}

const modelFrameCount = 25

func (m *audienceModel) createFrames() [][]byte {
	if m.shownChannels = append(m.shownChannels, m.channel); !slices.Contains(m.groups, m.channel) {
		m.groups = append(m.groups, m.channel)
	}
	return createFrames(byte(len(m.shownChannels)-1), modelFrameCount)
}

func (m *audienceModel) countStoredFrames(group string, label int) (count int) {
	for _, frame := range gatewaytest.FetchPackets(m.Context(), m.crew, group, "ann") {
		if !isSilence(frame) && int(frame[1]) == label {
			count++
		}
	}
	return count
}

// waitForOutcome returns when the latest transmission is stored, or the app has more than refusalCount refusals.
func (m *audienceModel) waitForOutcome(refusalCount int) {
	label := len(m.shownChannels) - 1
	gatewaytest.WaitUntil(m, fmt.Sprint("transmission ", label, " is stored in ", m.shownChannels[label]), func() bool {
		m.isRefused[label] = m.countRefusals() > refusalCount
		return m.isRefused[label] || m.countStoredFrames(m.shownChannels[label], label) >= modelFrameCount
	})
}

func (m *audienceModel) countRefusals() int {
	return strings.Count(m.app.texts.String(), delayedSpeechRefusal)
}

func (m *audienceModel) talk() {
	if refusalCount := m.countRefusals(); m.random.IntN(3) == 0 {
		m.app.holdKey(m.createFrames())
		m.waitForOutcome(refusalCount)
	} else {
		m.app.transmit(m.createFrames())
		m.waitForOutcome(refusalCount)
	}
}

func (m *audienceModel) selectGroup() {
	m.home = []string{"north", "south"}[m.random.IntN(2)]
	m.app.requestChannel(m.home)
	m.expectChannel(m.home)
	m.waitForPresence(m.home, "ann", "listening")
}

func (m *audienceModel) expectChannel(group string) {
	m.channel = group
	m.app.reactToMove(group)
}

func (m *audienceModel) answerCall() {
	m.channel = m.callApp(m.app)
	m.talk()
	m.app = m.reconnectApp(m.app)
	m.talk()
	m.selectGroup()
}

func (m *audienceModel) readBackOrder() {
	_, err := m.crew.PressOrder(m.channel)
	require.NoError(m, err)
	m.waitForEvent(client.EventGranted)
	gatewaytest.PlayInRealTime(createFrames('o', 15), func(frame []byte) { _ = m.crew.SendFrame(m.channel, frame) })
	m.crew.Release(m.channel)
	m.waitForEvent(client.EventBurstStored)
	m.talk()
	m.selectGroup()
}

// talkAcrossIncident opens an incident during a transmission, or before one in a dead zone.
func (m *audienceModel) talkAcrossIncident() {
	m.incidentNumber++
	incident, frames, refusalCount := fmt.Sprint("storm-", m.incidentNumber), m.createFrames(), m.countRefusals()
	openIncident := func() {
		_, err := m.admin.OpenIncident(m.Context(), directory.IncidentSpec{Name: incident, Groups: []string{"north"}}, time.Second)
		assert.NoError(m, err)
	}
	if m.random.IntN(2) == 0 {
		m.link.mutex.Lock()
		openIncident()
		m.app.transmit(frames)
		m.link.mutex.Unlock()
	} else {
		m.app.holdKey(frames[:10])
		var opening sync.WaitGroup
		opening.Go(openIncident)
		m.app.transmit(frames[10:])
		opening.Wait()
	}
	m.waitForOutcome(refusalCount)
	m.expectChannel(incident)
	m.talk()
	require.NoError(m, m.admin.CloseIncident(m.Context(), incident))
	m.expectChannel(m.home)
}

// talkAcrossRestart leaves speech queued behind crew.
func (m *audienceModel) talkAcrossRestart() {
	clustertest.AcquireFloor(m, m.crew, m.channel, m.events)
	m.app.transmit(m.createFrames())
	gatewaytest.WaitUntil(m, "the speech is saved", func() bool {
		saved, _ := speechfile.DecodeSpeech(m.gateway.loadStateFile(".speech"))
		return len(saved[m.channel]) == 1 && len(saved[m.channel][0].Frames) == modelFrameCount &&
			bytes.Contains(m.gateway.loadStateFile(".selection"), []byte(`"selected":"`+m.channel))
	})
	require.NoError(m, m.gateway.Process.Kill())
	_ = m.gateway.Wait()
	m.restartGateway()
	m.crew.Release(m.channel)
	m.app = m.startLogin("ann", m.password)
	m.app.waitForText("logged in")
	m.expectChannel(m.home)
	m.waitForOutcome(0)
}

func TestRandomSpeechReachesOnlyTheChannelThatTheAppShowed(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			m := &audienceModel{
				fixture: startCallFixture(t), random: rand.New(rand.NewPCG(seed, 0)), channel: "north", home: "north",
				groups: []string{"north", "south"}, isRefused: map[int]bool{},
			}
			m.link = m.startLink()
			m.app = m.connectApp()
			steps := slices.Repeat([]func(){m.talk, m.selectGroup, m.answerCall, m.readBackOrder, m.talkAcrossIncident, m.talkAcrossRestart}, 2)
			for _, index := range m.random.Perm(len(steps)) {
				steps[index]()
			}
			for label, shown := range m.shownChannels {
				for _, group := range m.groups {
					expected := 0
					if group == shown && !m.isRefused[label] {
						expected = modelFrameCount
					}
					assert.Equal(t, expected, m.countStoredFrames(group, label), "transmission %d for %s, in %s", label, shown, group)
				}
			}
		})
	}
}
