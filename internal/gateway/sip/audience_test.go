package sip

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/sip/mcptt"
	"ringtalk/internal/testing/gatewaytest"
)

// audienceModel has the group of which the caller had last been told when it sent each frame.
type audienceModel struct {
	*network
	t             *testing.T
	random        *rand.Rand
	console       *caller
	dialed        string
	expected      map[string][]string
	speechCount   int
	incidentCount int
}

func (m *audienceModel) speak(group string) {
	m.speechCount++
	frames := createFrames(fmt.Sprint("speech ", m.speechCount), 15)
	for _, frame := range frames {
		m.expected[group] = append(m.expected[group], string(frame))
	}
	m.console.sendFrames(frames)
}

// release lets the last packet arrive first, because the floor messages use another socket.
func (m *audienceModel) release() {
	m.console.sendFrames(slices.Repeat([][]byte{floorproxy.SilenceFrame}, 5))
	m.console.sendFloorMessage(mcptt.FloorRelease)
}

func (m *audienceModel) acquireFloor() {
	gatewaytest.WaitUntil(m.t, "the call's previous speech is sent", func() (isIdle bool) {
		isIdle = true
		for _, attached := range m.gateway.handsets[testUser].listBridges() {
			attached.updateState(func() { isIdle = isIdle && (attached.hasEnded || attached.proxy.IsIdle()) })
		}
		return isIdle
	})
	for len(m.console.control.datagrams) > 0 {
		<-m.console.control.datagrams
	}
	m.console.requestFloorUntilGranted()
}

// waitForMove stands for the caller's hearing of the tone.
func (m *audienceModel) waitForMove(group string) {
	gatewaytest.WaitUntil(m.t, "the call is in "+group, func() (hasMoved bool) {
		for _, attached := range m.gateway.handsets[testUser].listBridges() {
			attached.updateState(func() { hasMoved = hasMoved || !attached.hasEnded && attached.proxy.Group == group })
		}
		return hasMoved
	})
}

func (m *audienceModel) talk(group string) {
	m.acquireFloor()
	m.speak(group)
	m.release()
}

func (m *audienceModel) redial() {
	require.Equal(m.t, sip.StatusOK, m.console.sendRequest(sip.BYE, "").StatusCode)
	m.dialed = []string{testGroup, "south"}[m.random.IntN(2)]
	m.console = connectCaller(m.t, m.gateway, m.dialed)
	m.talk(m.dialed)
}

func (m *audienceModel) talkAcrossIncident() {
	m.incidentCount++
	incident, admin := fmt.Sprint("storm-", m.incidentCount), m.cluster.Servers()[0].Admin
	m.acquireFloor()
	m.speak(m.dialed)
	_, err := admin.OpenIncident(m.t.Context(), directory.IncidentSpec{Name: incident, Groups: []string{testGroup}}, time.Millisecond)
	require.NoError(m.t, err)
	m.speak(m.dialed)
	m.release()
	m.waitForMove(incident)
	m.talk(incident)
	m.waitUntilStored(incident)
	require.NoError(m.t, admin.CloseIncident(m.t.Context(), incident))
	m.waitForMove(m.dialed)
}

// talkAcrossCut speaks an emergency just after the cut, and again after the tone.
func (m *audienceModel) talkAcrossCut() {
	servers := m.cluster.Servers()
	m.acquireFloor()
	m.speak(m.dialed)
	m.setPaused(m.t, servers[1:], true)
	m.console.requestEmergency()
	m.console.sendFrames(slices.Repeat([][]byte{floorproxy.SilenceFrame}, 5))
	m.speak(m.dialed)
	fallback := wire.FormatServerFallbackGroup(servers[0].Name)
	m.waitForMove(fallback)
	m.speak(fallback)
	m.release()
	m.acquireFloor()
	m.release()
	m.console.sendRequest(sip.INFO, "Signal=0")
	m.setPaused(m.t, servers[1:], false)
	m.waitForMove(m.dialed)
	m.waitUntilStored(m.dialed)
}

func (m *audienceModel) waitUntilStored(group string) {
	require.EventuallyWithT(m.t, func(collect *assert.CollectT) {
		var stored []string
		for _, frame := range gatewaytest.FetchPackets(m.t.Context(), m.native.Handset, group, testUser) {
			if strings.Contains(string(frame), "speech") {
				stored = append(stored, string(frame))
			}
		}
		assert.ElementsMatch(collect, m.expected[group], stored, group)
	}, 3*testTimeout, 10*client.FrameDuration)
}

func TestRandomSpeechIsStoredOnceInTheGroupThatItsCallerWasTold(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			m := &audienceModel{
				network: startNetwork(t, followIncidents), t: t, random: rand.New(rand.NewPCG(seed, 0)), dialed: testGroup,
				expected: map[string][]string{testGroup: nil, "south": nil},
			}
			require.NoError(t, m.cluster.PutGroup(t.Context(), "south", testUser, nativeUser))
			m.console = connectCaller(t, m.gateway, testGroup)
			steps := []func(){m.redial, m.redial, m.redial, m.talkAcrossIncident, m.talkAcrossIncident, m.talkAcrossCut}
			for _, index := range m.random.Perm(len(steps)) {
				steps[index]()
			}
			for group := range m.expected {
				m.waitUntilStored(group)
			}
		})
	}
}
