package browser

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"ringtalk/client"
)

const (
	// A page pings every pingInterval, or every standbyPingInterval in ModeStandby.
	pingInterval        = 4 * time.Second
	standbyPingInterval = 8 * time.Second
	// pingAllowance after an overdue ping the gateway probes the browser, and after as long again it decides.
	pingAllowance     = 750 * time.Millisecond
	userCheckInterval = 500 * time.Millisecond
)

// statesByOutput has the values of pageMessage.Output. A page that plays its audio omits the field.
var statesByOutput = map[string]client.UserState{"sound_off": client.UserSoundOff, "suspended": client.UserSuspended}

// userMonitor derives the state of a page's user from the page's statements and its silence. A browser answers a
// WebSocket ping while the page is frozen, which tells a suspension from a loss of coverage.
type userMonitor struct {
	mutex            sync.Mutex
	stated, reported client.UserState
	isStandby        bool
	// isListening says that neither stated nor reported is another state, so that a usual ping changes nothing.
	isListening atomic.Bool
	// probedAt and answeredAt are the times of the latest WebSocket ping and of its pong.
	probedAt, answeredAt client.Time
}

// changeUser applies change under the monitor's mutex, and reports the resulting state.
func (s *session) changeUser(change func(*userMonitor)) {
	m := &s.user
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change(m)
	receivedAt, interval := client.Time(s.page.receivedAt.Load()), pingInterval
	if m.isStandby {
		interval = standbyPingInterval
	}
	state, overdueTime := m.stated, client.Now().Sub(receivedAt)-interval
	switch {
	case overdueTime < pingAllowance || state == client.UserSuspended:
	case m.probedAt < receivedAt:
		m.probedAt = client.Now()
		go s.probeBrowser()
	case client.Now().Sub(m.probedAt) < pingAllowance:
	case m.answeredAt >= m.probedAt:
		state = client.UserSuspended
	default:
		state = client.UserOffline
	}
	m.isListening.Store(state == client.UserListening)
	if state != m.reported {
		m.reported = state
		s.handset.Post(func(inline *client.InlineHandset) { inline.SetUserState(state) })
	}
}

func (s *session) probeBrowser() {
	ctx, cancel := context.WithTimeout(s.page.gateway.lifetime, readTimeout)
	defer cancel()
	if s.page.socket.Ping(ctx) == nil {
		s.changeUser(func(m *userMonitor) { m.answeredAt = client.Now() })
	}
}

func (s *session) applyOutput(message pageMessage) {
	s.changeUser(func(m *userMonitor) { m.stated = statesByOutput[message.Output] })
}

// checkUsers notices the pages that have gone silent.
func (g *Gateway) checkUsers() {
	for _, s := range g.listSessions() {
		s.changeUser(func(*userMonitor) {})
	}
}
