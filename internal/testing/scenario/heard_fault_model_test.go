package scenario

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset"
	"ringtalk/internal/recording/archive"
	"ringtalk/internal/recording/receipt"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

var faultModelSeedCount = flag.Int("heard-fault-seeds", 12, "random sequences of TestAnswersAgreeWithThePlayoutUnderFaults")

const (
	// answerDeadline is how long a handset and the servers must have worked before an answer must be known.
	answerDeadline = 15 * time.Second
	// A handset without a subscription takes up to idleReconnectionDelay to notice that its servers have restarted.
	idleReconnectionDelay = 30 * time.Second
	// playoutMargin is how long after its release a burst may still be played and counted.
	playoutMargin = time.Second
)

// observedListener has one listener of a faultModel. Its times count from the start of the model.
type observedListener struct {
	*sim.Handset
	fault               *sim.Fault
	isRunning, isJoined bool
	// changeAt is when its condition next changes. Until switchesUntil, it leaves and joins about every second.
	changeAt, switchesUntil time.Duration
	workingSince, joinedAt  time.Duration
	runIndex                int
}

// observedPlayout is what became of one burst at one listener.
type observedPlayout struct {
	countsByRun map[int]int
	// hasCrashed says that the listener crashed during the burst, and hasChanged that it stopped or left near it.
	hasCrashed, hasChanged bool
	// noticedCount is that of the latest EventBurstMissed, or nil. It counts the frames of the run with noticeRunIndex.
	noticedCount   *int
	noticeRunIndex int
	// finalOutcome is that of the first answer without MayChange.
	finalOutcome receipt.Outcome
}

func (p *observedPlayout) countFrames() (frameCount int) {
	for _, count := range p.countsByRun {
		frameCount += count
	}
	return frameCount
}

type observedBurst struct {
	press          *sim.Press
	endedAt        time.Duration
	playouts       map[string]*observedPlayout
	hasServerFault bool
}

// faultModel compares answers with the playout while listeners change groups, lose coverage and crash, and servers fail.
type faultModel struct {
	*recordingFixture
	random      *rand.Rand
	now         time.Duration
	listeners   []*observedListener
	bursts      []*observedBurst
	replicas    []*sim.Server
	serverFault []*sim.Fault
	// serverChangeAt is when the next fault of servers begins or ends.
	serverChangeAt, serversWorkingSince time.Duration
	// outageEndedAt is when all replicas were last down, or long ago.
	outageEndedAt time.Duration
	hasFaults     bool
	definiteCount int
}

func (m *faultModel) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(m.random.Int64N(int64(limit)))
}

func (m *faultModel) findPlayout(token uint64, listener *observedListener) *observedPlayout {
	for _, burst := range m.bursts {
		if burst.press.Token == token {
			return burst.playouts[listener.Name()]
		}
	}
	return &observedPlayout{countsByRun: map[int]int{}} // The talker never learned of that grant.
}

func (m *faultModel) addListener(device *sim.Handset) {
	l := &observedListener{Handset: device, isRunning: true, isJoined: true}
	device.OnFrame = func(frame handset.Frame) { m.findPlayout(frame.Token, l).countsByRun[l.runIndex]++ }
	device.OnEvent = func(event handset.Event) {
		if event.Type == handset.EventBurstMissed {
			playout := m.findPlayout(event.Token, l)
			playout.noticedCount, playout.noticeRunIndex = &event.PlayedFrameCount, l.runIndex
		}
	}
	m.listeners = append(m.listeners, l)
}

func (m *faultModel) changeListener(l *observedListener) {
	l.changeAt = m.now + m.drawDuration(m.drawDuration(70*time.Second)+time.Second)
	choice, isCrash := m.random.IntN(8), false
	switch {
	case l.fault != nil:
		if l.fault.End(); !l.isRunning {
			l.isRunning, l.isJoined, l.runIndex = true, true, l.runIndex+1
		}
		l.fault, l.workingSince = nil, m.now
	case !m.hasFaults:
	case m.now < l.switchesUntil || choice < 3:
		if l.isJoined = !l.isJoined; l.isJoined {
			l.joinedAt = m.now
			l.Call(func() { require.NoError(m.t, l.Core.Join(m.group.Name)) })
		} else {
			l.Call(func() { l.Core.Leave(m.group.Name) })
		}
		if choice == 0 && m.now > l.switchesUntil {
			l.switchesUntil = m.now + m.drawDuration(40*time.Second)
		}
		if m.now < l.switchesUntil {
			l.changeAt = m.now + m.drawDuration(1500*time.Millisecond)
		}
	case choice < 6:
		l.fault = m.InjectHandsetFault([]workload.Action{sim.ActionDisconnect, sim.ActionDisconnect, sim.ActionBlockUplink}[choice-3], l.Handset)
	default:
		isCrash = choice == 6
		l.fault, l.isRunning = m.InjectHandsetFault([]workload.Action{workload.ActionKill, workload.ActionDrain}[choice-6], l.Handset), false
		l.changeAt += 3 * time.Second
	}
	for _, burst := range m.bursts {
		if burst.endedAt == 0 || m.now < burst.endedAt+playoutMargin {
			burst.playouts[l.Name()].hasCrashed = burst.playouts[l.Name()].hasCrashed || isCrash
		}
		burst.playouts[l.Name()].hasChanged = burst.playouts[l.Name()].hasChanged || !l.isRunning
	}
}

func (m *faultModel) changeServers() {
	m.serverChangeAt = m.now + 2*time.Second + m.drawDuration(15*time.Second)
	if m.serverFault != nil {
		for _, fault := range m.serverFault {
			fault.End()
		}
		m.serverFault, m.serverChangeAt = nil, m.now+m.drawDuration(100*time.Second)
		return
	}
	replicas := slices.Clone(m.replicas)
	m.random.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	switch choice := m.random.IntN(4); {
	case !m.hasFaults:
	case choice == 0:
		m.serverFault = m.cutLinks(replicas[0], replicas[1])
	default:
		m.serverFault = []*sim.Fault{m.InjectServerFault(workload.ActionKill, replicas[:[]int{1, 1, 3}[choice-1]]...)}
	}
}

func (m *faultModel) startBurst() {
	config := sim.PressConfig{Duration: 300*time.Millisecond + m.drawDuration(3*time.Second)}
	if m.random.IntN(4) == 0 {
		config.Priority, config.IsOrder = handset.PriorityHigh, true
	}
	burst := &observedBurst{playouts: map[string]*observedPlayout{}}
	for _, l := range m.listeners {
		burst.playouts[l.Name()] = &observedPlayout{countsByRun: map[int]int{}}
	}
	burst.press, m.bursts = m.members[0].PressButton(m.group, config), append(m.bursts, burst)
}

func (m *faultModel) advance(duration time.Duration) {
	for range duration / modelStep {
		for _, l := range m.listeners {
			if m.now >= l.changeAt {
				m.changeListener(l)
			}
		}
		if m.now >= m.serverChangeAt {
			m.changeServers()
		}
		if m.hasFaults && (len(m.bursts) == 0 || m.bursts[len(m.bursts)-1].endedAt != 0) && m.random.IntN(40) == 0 {
			m.startBurst()
		}
		m.RunFor(modelStep)
		if m.now += modelStep; m.serverFault != nil || !m.AreServersReady() {
			m.serversWorkingSince = m.now
		}
		if !slices.ContainsFunc(m.replicas, (*sim.Server).IsRunning) {
			m.outageEndedAt = m.now
		}
		for _, burst := range m.bursts {
			m.observeBurst(burst)
		}
	}
}

func (m *faultModel) observeBurst(burst *observedBurst) {
	if burst.endedAt == 0 && burst.press.IsEnded() {
		burst.endedAt = m.now
	}
	for _, l := range m.listeners {
		if burst.endedAt == 0 || m.now < burst.endedAt+playoutMargin {
			burst.hasServerFault = burst.hasServerFault || m.serversWorkingSince == m.now
			burst.playouts[l.Name()].hasChanged = burst.playouts[l.Name()].hasChanged || !l.isRunning || !l.isJoined ||
				m.now-l.workingSince < answerDeadline && l.runIndex > 0 || m.now < l.switchesUntil+answerDeadline
		}
	}
	server, sinceEnd := m.Servers[m.random.IntN(len(m.Servers))], m.now-burst.endedAt
	if burst.endedAt == 0 || burst.press.FrameCount == 0 || sinceEnd == 0 || sinceEnd%(3*time.Second) != 0 || !server.IsHealthy() {
		return
	}
	isDue := map[string]bool{}
	for _, l := range m.listeners {
		workingSince := max(burst.endedAt, l.workingSince, m.serversWorkingSince)
		if !l.isJoined && m.outageEndedAt > burst.endedAt-answerDeadline {
			workingSince = max(workingSince, m.outageEndedAt+idleReconnectionDelay)
		}
		// If no replica has dated the live audio, a join of the next minute may have played it until it reports its tokens.
		if burst.hasServerFault && l.joinedAt < burst.endedAt+time.Minute+answerDeadline {
			workingSince = max(workingSince, l.joinedAt)
		}
		isDue[l.Name()] = l.fault == nil && m.now-workingSince > answerDeadline
	}
	askedAt := m.now
	server.Call(func() {
		server.Node.Recordings.Receipts.FetchDeliveries(m.group.Name, burst.press.Token, func(deliveries []receipt.Delivery, _ error) {
			for _, delivery := range deliveries {
				if playout := burst.playouts[delivery.Handset]; playout != nil {
					m.checkDelivery(burst, playout, delivery, isDue[delivery.Handset] && m.serversWorkingSince < askedAt)
				}
			}
		})
	})
}

func (m *faultModel) checkDelivery(burst *observedBurst, playout *observedPlayout, delivery receipt.Delivery, isDue bool) {
	if m.t.Failed() {
		return
	}
	defer m.logReceiptsAfterFailure(burst.press.Token, delivery)
	playedCount := playout.countFrames()
	context := fmt.Sprintf("at %v, token %d that ended at %v, %+v: %s", m.now, burst.press.Token, burst.endedAt, *playout, delivery.Explanation)
	if delivery.Outcome == receipt.OutcomeUnknown {
		assert.True(m.t, delivery.MayChange, context)
		assert.False(m.t, isDue && !playout.hasCrashed && len(playout.countsByRun) < 2, "the answer is late: %s", context)
		return
	}
	m.definiteCount++
	assert.Equal(m.t, playedCount, delivery.PlayedFrameCount, context)
	assert.Equal(m.t, playedCount >= max(delivery.FrameCount, 1), delivery.Outcome == receipt.OutcomeLive, context)
	if playout.finalOutcome != "" {
		assert.Equal(m.t, playout.finalOutcome, delivery.Outcome, "a final answer has changed: %s", context)
	} else if !delivery.MayChange {
		playout.finalOutcome = delivery.Outcome
	}
}

// logReceiptsAfterFailure prints the stored receipts near a burst, with times that count from its start.
func (m *faultModel) logReceiptsAfterFailure(token uint64, delivery receipt.Delivery) {
	if !m.t.Failed() {
		return
	}
	startMillis, lines := delivery.StartedAt.UnixMilli(), map[string]bool{}
	for _, server := range m.Servers {
		receipts, _ := archive.New(server.Recordings).ListReceipts(&wire.ArchiveCall_Receipts{
			Group: wire.GroupID(m.group.Name).Bytes(), Handset: wire.HandsetID(delivery.Handset).Bytes(), Token: token,
			FromMs: startMillis, ToMs: startMillis + 10_000, IncludesNextStates: true,
		})
		for _, stored := range receipts {
			lines[fmt.Sprintf("%6d %v %d %v", max(stored.ChangedAtMs-startMillis, -99_999), stored.Type, stored.PlayedFrameCount, stored.Join)] = true
		}
	}
	m.t.Log(strings.Join(slices.Sorted(maps.Keys(lines)), "\n"))
}

// checkNoticesAndStatus runs once all faults have ended.
func (m *faultModel) checkNoticesAndStatus(burst *observedBurst) {
	press, heardCount, crashCount := burst.press, 0, 0
	for name, playout := range burst.playouts {
		context := fmt.Sprintf("token %d of %d frames at %s: %+v", press.Token, press.FrameCount, name, *playout)
		switch playedCount := playout.countFrames(); {
		case playout.hasCrashed || len(playout.countsByRun) > 1:
			crashCount++
		case playedCount == press.FrameCount:
			heardCount++
			assert.Nil(m.t, playout.noticedCount, "a whole burst was reported as missed: %s", context)
		case playout.noticedCount != nil:
			assert.Equal(m.t, playout.countsByRun[playout.noticeRunIndex], *playout.noticedCount, context)
		default:
			assert.True(m.t, playout.hasChanged, "a missed burst has no notice: %s", context)
		}
	}
	talker := m.members[0]
	status, err := awaitCall(m.fixture, talker.Call, func(done func(*wire.OrderStatusReply, error)) {
		talker.Core.Recordings().FetchOrderStatus(m.group.Name, press.Token, done)
	})
	if err == nil { // The burst is an order.
		assert.GreaterOrEqual(m.t, int(status.HeardCount), heardCount, "token %d", press.Token)
		assert.LessOrEqual(m.t, int(status.HeardCount), heardCount+crashCount, "token %d", press.Token)
	}
}

func TestAnswersAgreeWithThePlayoutUnderFaults(t *testing.T) {
	// These found a burst without a notice, a count that was not saved after a leave, and a state that an outage had delayed.
	seeds := map[uint64]bool{29: true, 67: true, 80: true}
	for seed := range uint64(*faultModelSeedCount) {
		seeds[seed] = true
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			config := sim.Config{ServerCount: 3 + 3*int(seed%2), Acceleration: sim.Acceleration{StubsCryptography: true}}
			config.UseHomeServer = seed%4 == 3
			m := &faultModel{recordingFixture: startRecordedGroup(t, config), random: rand.New(rand.NewPCG(seed, 1)), hasFaults: true}
			for _, device := range m.members[1:] {
				m.addListener(device)
			}
			m.replicas, m.serverChangeAt, m.outageEndedAt = m.ListReplicas(m.group), m.drawDuration(time.Minute), -time.Hour
			m.advance(3 * time.Minute)
			m.hasFaults = false
			m.advance(100 * time.Second)
			for _, burst := range m.bursts {
				if burst.press.FrameCount > 0 {
					m.checkNoticesAndStatus(burst)
				}
			}
			assert.Positive(t, m.definiteCount)
		})
	}
}
