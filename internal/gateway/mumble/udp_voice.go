package mumble

import (
	"errors"
	"net"
	"time"

	"golang.org/x/time/rate"

	"ringtalk/internal/gateway/floorproxy"
)

const (
	// udpPeriod is how long after its login a client that is not forced to use TCP may send its voice over UDP.
	// Nothing that a server sends can shorten it.
	udpPeriod = 30 * time.Second
	// maxPingSize is that of an encrypted ping. Any longer datagram is taken as voice.
	maxPingSize = 14
	// udpWarningInterval separates two warnings to one client.
	udpWarningInterval = 3 * time.Second
	// maxUDPSearchRate bounds the datagrams per second whose client is looked up.
	maxUDPSearchRate = 200
)

func (g *Gateway) watchForUDPVoice(c *connection, user *account) (stop func()) {
	g.recentLogins.Store(c, user)
	timer := time.AfterFunc(udpPeriod, func() { g.recentLogins.Delete(c) })
	return func() {
		timer.Stop()
		g.recentLogins.Delete(c)
	}
}

// detectUDPVoice tells a talker that the speech is lost. The gateway neither decrypts nor answers datagrams, because
// their cipher, OCB2, is broken. It therefore knows only their source address.
func (g *Gateway) detectUDPVoice() {
	buffer, searches := make([]byte, maxPingSize+1), rate.NewLimiter(maxUDPSearchRate, maxUDPSearchRate)
	for {
		size, source, err := g.udpSocket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if size <= maxPingSize || !searches.Allow() {
			continue
		}
		g.recentLogins.Range(func(key, value any) bool {
			if c, user := key.(*connection), value.(*account); c.source.Addr() == source.Addr().Unmap() {
				user.update(func() {
					if user.session != nil && user.session.connection == c {
						user.session.warnAboutUDP()
					}
				})
			}
			return true
		})
	}
}

func (s *session) warnAboutUDP() {
	if !s.uplink.receivedAt.IsZero() || time.Since(s.udpWarningAt) < udpWarningInterval {
		return
	}
	s.udpWarningAt = time.Now()
	s.logger.Warn("voice from the client's address arrived over UDP, and is discarded", "source", s.connection.source)
	s.refuseAction("Nobody heard speech that your address sent over UDP. Turn on Force TCP in the app's settings.")
}

// refuseAction has a tone as well, because the screen may be locked.
func (s *session) refuseAction(text string) {
	s.playTone(floorproxy.ToneRefused)
	s.sendText(text)
}
