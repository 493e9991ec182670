package floorproxy

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
)

// maxEmergencyWaitTicks is how long a press of lower priority may stay open while an emergency waits.
const maxEmergencyWaitTicks = maxJitterFrames + 1

// modelRequest is one press of the user's key. Its frames carry their index in model.frames.
type modelRequest struct {
	priority client.Priority
	alarmID  string
	// isWithdrawn means that its alarm was withdrawn while the key was up.
	isWithdrawn bool
	// lastDelivered is the index of its latest frame that was sent or recorded.
	lastDelivered int
}

func (r *modelRequest) getPriority() client.Priority {
	if r.isWithdrawn {
		return client.PriorityNormal
	}
	return r.priority
}

// modelPress is the open press of the handset.
type modelPress struct {
	id           client.RequestID
	priority     client.Priority
	isHolding    bool
	sentCount    int
	backlogStart int
	backlog      [][]byte
}

// model is a user, a handset whose events arrive late, and the fate of each frame.
type model struct {
	t      *testing.T
	random *rand.Rand
	proxy  *Proxy

	requests []*modelRequest
	// open is the request whose key is down, and speaking the one whose speech the proxy takes. Either may be nil.
	open, speaking *modelRequest
	// frames has the request of each frame that the proxy took, and isDelivered says which were sent or recorded.
	frames         []*modelRequest
	isDelivered    map[int]bool
	discardedCount int
	// emergencyWaitTicks counts the ticks for which a lower press has been open while an emergency was.
	emergencyWaitTicks int

	press     *modelPress
	pressID   client.RequestID
	events    []client.Event
	holdEnd   client.Event
	alarms    []client.Alarm
	isFailing bool
}

func (m *model) startProxy(buffersUntilGrant bool, bursts []Burst) {
	m.open, m.speaking, m.events = nil, nil, nil
	m.proxy = &Proxy{
		Handset: m, BuffersUntilGrant: buffersUntilGrant, PlayTone: func(Tone) {},
		OnSpeechDiscarded: func(frameCount int, _ client.Reason) { m.discardedCount += frameCount },
	}
	m.proxy.SetEndpoint(Endpoint{CanSend: true, CanHear: true, Notifier: m})
	m.proxy.AddBursts(bursts)
}

func (*model) NotifyQueued(int, client.Priority) {}
func (*model) NotifyFloor(client.Event)          {}
func (m *model) NotifyRefused(client.Reason)     { m.releaseKey() }

func (m *model) NotifyRevoked(reason client.Reason) {
	if reason == client.ReasonLeaseExpired {
		m.proxy.ContinueSpeech()
	}
	m.releaseKey()
}

func (m *model) NotifyGranted(client.Priority, time.Duration) {
	require.NotNil(m.t, m.open, "a grant without a request")
	m.speaking = m.open
}

func (m *model) releaseKey() {
	m.open, m.speaking = nil, nil
	m.markWithdrawnRequests()
}

func (m *model) markWithdrawnRequests() {
	for _, request := range m.requests {
		isWithdrawn := func(own client.Alarm) bool { return own.ID == request.alarmID && own.IsWithdrawn }
		request.isWithdrawn = request.isWithdrawn || request != m.open && slices.ContainsFunc(m.alarms, isWithdrawn)
	}
}

func (*model) Profile() client.Profile     { return client.Profile{} }
func (m *model) OwnAlarms() []client.Alarm { return m.alarms }

func (m *model) RaiseAlarm(string) (client.Alarm, error) {
	if len(m.alarms) == 0 || m.alarms[len(m.alarms)-1].State == client.AlarmAcknowledged {
		m.alarms = append(m.alarms, client.Alarm{ID: fmt.Sprint(len(m.alarms))})
	}
	latest := &m.alarms[len(m.alarms)-1]
	latest.IsWithdrawn = false
	if m.open != nil && m.open.priority == client.PriorityEmergency {
		m.open.alarmID = latest.ID
	}
	return *latest, nil
}

func (m *model) WithdrawAlarms() error {
	if len(m.alarms) > 0 {
		m.alarms[len(m.alarms)-1].IsWithdrawn = true
	}
	m.markWithdrawnRequests()
	return nil
}

func (*model) DescribeAudience(string) client.Audience { return client.Audience{} }

func (m *model) PressForAudience(audience client.Audience, priority client.Priority) (client.RequestID, error) {
	return m.Press(audience.Group, priority)
}

func (m *model) PressForAlarm(group string) (client.RequestID, error) {
	return m.Press(group, client.PriorityEmergency)
}

func (m *model) Press(_ string, priority client.Priority) (client.RequestID, error) {
	require.Nil(m.t, m.press, "two open presses")
	if m.isFailing && m.random.IntN(20) == 0 {
		return 0, client.ErrClosed
	}
	m.pressID++
	m.press = &modelPress{id: m.pressID, priority: priority}
	return m.pressID, nil
}

func (m *model) Release(string) { m.endPress(client.ReasonReleased) }

func (m *model) GetHoldEnd(string) client.Event { return m.holdEnd }

func (m *model) SetBacklog(_ string, firstSequence uint32, frames [][]byte) error {
	if m.press != nil {
		m.press.backlogStart, m.press.backlog = int(firstSequence), frames
	}
	return nil
}

func (m *model) SendFrame(_ string, frame []byte) error {
	if m.press == nil || !m.press.isHolding {
		return client.ErrNotHolder
	}
	m.deliverFrame(frame)
	return nil
}

func (m *model) deliverFrame(frame []byte) {
	if m.press.sentCount++; bytes.Equal(frame, SilenceFrame) {
		return
	}
	index := int(binary.BigEndian.Uint32(frame))
	request := m.frames[index]
	// A withdrawal does not end a hold in progress.
	isWithdrawnInHold := request.isWithdrawn && m.press.priority == client.PriorityEmergency
	if m.isDelivered[index] || index <= request.lastDelivered || m.press.priority != request.getPriority() &&
		!isWithdrawnInHold {
		m.t.Fatalf("frame %d of %+v is repeated, out of order or in the wrong press %d", index, request,
			m.press.priority)
	}
	m.isDelivered[index], request.lastDelivered = true, index
}

func (m *model) endPress(reason client.Reason) {
	ended := m.press
	if ended == nil {
		return
	}
	event := client.Event{Type: client.EventRefused, Request: ended.id, Token: uint64(ended.id), Reason: reason}
	if ended.isHolding {
		for _, frame := range ended.backlog[min(ended.sentCount-ended.backlogStart, len(ended.backlog)):] {
			m.deliverFrame(frame)
		}
		event.Type, event.FrameCount = client.EventFloorEnded, ended.sentCount
		m.holdEnd = event
	}
	m.press, m.events = nil, append(m.events, event, client.Event{Type: client.EventBurstStored, Token: event.Token})
}

func (m *model) grantPress() {
	if m.press == nil || m.press.isHolding {
		return
	}
	// Withdrawn speech must not pre-empt anyone, so only an emergency in effect may be granted as one.
	isInEffect := func(request *modelRequest) bool { return request.getPriority() == client.PriorityEmergency }
	require.True(m.t, m.press.priority != client.PriorityEmergency || slices.ContainsFunc(m.requests, isInEffect))
	m.press.isHolding = true
	m.events = append(m.events, client.Event{
		Type: client.EventGranted, Request: m.press.id, Priority: m.press.priority,
		MaxBurst: time.Duration(1+m.random.IntN(20)) * time.Second,
	})
}

func (m *model) deliverEvents(maxCount int) {
	for ; maxCount > 0 && len(m.events) > 0; maxCount-- {
		event := m.events[0]
		m.events = m.events[1:]
		m.proxy.HandleEvent(event)
	}
}

func (m *model) requestFloor(priority client.Priority) {
	previous, previousBurst := m.open, m.proxy.request
	isReplaced := previous == nil ||
		priority > previous.priority && (priority == client.PriorityEmergency || !m.proxy.isHolding(previousBurst))
	if isReplaced {
		m.releaseKey()
		m.open = &modelRequest{priority: priority, lastDelivered: -1}
		m.requests = append(m.requests, m.open)
	}
	m.proxy.RequestFloor(priority)
	if m.open == nil && m.proxy.request != nil { // A full queue has refused the replacement.
		m.proxy.ReleaseFloor()
	} else if isReplaced && m.open != nil && m.proxy.request.isBuffered {
		m.speaking = m.open
	}
}

func (m *model) speak(frameCount int) {
	for ; frameCount > 0 && m.speaking != nil; frameCount-- {
		m.frames = append(m.frames, m.speaking)
		m.proxy.HandleFrame(binary.BigEndian.AppendUint32(nil, uint32(len(m.frames)-1)))
	}
}

func (m *model) tick() {
	m.proxy.Tick()
	isWaiting := m.open != nil && m.open.priority == client.PriorityEmergency ||
		slices.ContainsFunc(m.proxy.ListBursts(),
			func(queued Burst) bool { return queued.Priority == client.PriorityEmergency })
	if !isWaiting || m.press == nil || m.press.priority == client.PriorityEmergency {
		m.emergencyWaitTicks = 0
	} else if m.emergencyWaitTicks++; m.emergencyWaitTicks > maxEmergencyWaitTicks {
		m.t.Fatalf("an emergency waits behind a press of priority %d", m.press.priority)
	}
}

// replaceProxy passes the speech through its stored form, as a restart does. Pending events are never delivered.
func (m *model) replaceProxy() {
	m.releaseKey()
	content, err := json.Marshal(m.proxy.Close())
	require.NoError(m.t, err)
	var bursts []Burst
	require.NoError(m.t, json.Unmarshal(content, &bursts))
	m.startProxy(m.proxy.BuffersUntilGrant, bursts)
}

func (m *model) runStep() {
	refusals := []client.Reason{
		client.ReasonNoQuorum, client.ReasonLeaseExpired, client.ReasonOverloaded, client.ReasonQueueFull,
		client.ReasonNoQuorum, client.ReasonNoQuorum, client.ReasonReceiveOnly,
	}
	switch choice := m.random.IntN(100); {
	case choice < 14:
		m.requestFloor(client.PriorityNormal + client.Priority(m.random.IntN(3)))
	case choice < 22:
		m.releaseKey()
		m.proxy.ReleaseFloor()
	case choice < 26:
		m.proxy.WithdrawAlarms()
	case choice < 27 && len(m.alarms) > 0:
		m.alarms[len(m.alarms)-1].State = client.AlarmAcknowledged
	case choice < 37:
		m.grantPress()
	case choice < 42 && m.press != nil && m.press.isHolding:
		m.endPress([]client.Reason{client.ReasonPreempted, client.ReasonLeaseExpired,
			client.ReasonRevoked}[m.random.IntN(3)])
	case choice < 42:
		m.endPress(refusals[m.random.IntN(len(refusals))])
	case choice < 44:
		m.replaceProxy()
	case choice < 50:
		m.speak(m.random.IntN(1 << m.random.IntN(11))) // The end of a stall.
	case choice < 75:
		m.deliverEvents(1 + m.random.IntN(3))
	default:
		for range m.random.IntN(1 << m.random.IntN(9)) {
			m.speak(m.random.IntN(3))
			m.tick()
		}
	}
}

func TestRandomSequencesDeliverOrReportEachFrameOnce(t *testing.T) {
	deliveredCount, discardedCount := 0, 0
	for seed := range uint64(1000) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := &model{t: t, random: rand.New(rand.NewPCG(seed, 0)), isDelivered: map[int]bool{}, isFailing: true}
			m.startProxy(seed%2 == 0, nil)
			for range 200 {
				m.runStep()
			}
			m.isFailing = false
			m.releaseKey()
			for tickCount := 0; m.proxy.PrepareEnd() || len(m.events) > 0; tickCount++ {
				require.Less(t, tickCount, 100_000, "the queue does not drain")
				m.grantPress()
				m.deliverEvents(len(m.events))
				m.tick()
			}
			require.Empty(t, m.proxy.Close())
			require.Equal(t, len(m.frames), len(m.isDelivered)+m.discardedCount)
			deliveredCount, discardedCount = deliveredCount+len(m.isDelivered), discardedCount+m.discardedCount
		})
	}
	t.Logf("%d frames were delivered and %d reported", deliveredCount, discardedCount)
}

// Only a permanent refusal, a revocation or a limit may discard speech.
func TestRandomOutagesAndRestartsDiscardNothing(t *testing.T) {
	for seed := range uint64(300) {
		m := &model{t: t, random: rand.New(rand.NewPCG(seed, 1)), isDelivered: map[int]bool{}}
		m.startProxy(true, nil)
		for range maxQueuedFrames/maxBufferedFrames - 1 {
			m.requestFloor(client.PriorityNormal + client.Priority(m.random.IntN(3)))
			m.speak(1 + m.random.IntN(400))
			m.releaseKey()
			m.proxy.ReleaseFloor()
			for range m.random.IntN(100) {
				switch choice := m.random.IntN(100); {
				case choice < 2:
					m.replaceProxy()
				case choice < 4:
					m.proxy.WithdrawAlarms()
				case choice < 8:
					m.endPress([]client.Reason{client.ReasonLeaseExpired, client.ReasonRestored}[choice%2])
				case choice < 14:
					m.grantPress()
				}
				m.deliverEvents(m.random.IntN(3))
				m.tick()
			}
		}
		for m.proxy.PrepareEnd() || len(m.events) > 0 {
			m.grantPress()
			m.deliverEvents(len(m.events))
			m.tick()
		}
		require.Empty(t, m.proxy.Close())
		require.Equal(t, len(m.frames), len(m.isDelivered), "seed %d", seed)
	}
}

func TestOrdinarySpeechLeavesRoomForAnEmergency(t *testing.T) {
	for _, frameCount := range []int{10, maxBufferedFrames} {
		m := &model{t: t, random: rand.New(rand.NewPCG(0, 0)), isDelivered: map[int]bool{}}
		m.startProxy(true, nil)
		for _, priority := range append(slices.Repeat([]client.Priority{client.PriorityNormal}, 40), client.PriorityEmergency) {
			m.proxy.RequestFloor(priority)
			for range frameCount {
				m.proxy.HandleFrame([]byte{1})
			}
			m.proxy.closeRequest(0)
		}
		bursts := m.proxy.ListBursts()
		require.Len(t, bursts, min(40, maxQueuedFrames/frameCount)+1)
		require.Equal(t, client.PriorityEmergency, bursts[len(bursts)-1].Priority)
		require.Len(t, bursts[len(bursts)-1].Frames, frameCount)
		require.Zero(t, m.discardedCount)
	}
}

func TestEarlierSpeechGetsNoStoredToneAfterALoss(t *testing.T) {
	m := &model{t: t, random: rand.New(rand.NewPCG(0, 0)), isDelivered: map[int]bool{}}
	m.startProxy(true, nil)
	var tones []Tone
	m.proxy.PlayTone = func(tone Tone) { tones = append(tones, tone) }
	for _, frame := range [][]byte{{1}, nil} {
		m.proxy.RequestFloor(client.PriorityNormal)
		m.proxy.HandleFrame(frame)
		m.proxy.closeRequest(0)
	}
	for range 2 * maxBufferedFrames {
		m.proxy.Tick()
	}
	require.Equal(t, []Tone{ToneNotStored}, tones)
	require.False(t, m.proxy.queue[0].isWarned)
}
