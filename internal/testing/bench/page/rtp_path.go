package page

import (
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/srtp/v3"
	"github.com/pion/stun/v4"

	"ringtalk/client"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/network/eventloop"
	"ringtalk/internal/network/pagelink"
	"ringtalk/internal/network/rtpconn"
)

// The intervals of Chromium. It tests a new path often, and a stable one to keep the peer's consent.
const (
	connectingCheckInterval = 50 * time.Millisecond
	newCheckInterval        = 900 * time.Millisecond
	stableCheckInterval     = 2500 * time.Millisecond
	newCheckCount           = 4
	// connectingCheckLimit ends the attempts after 15 s without an answer.
	connectingCheckLimit = 300
	meanReportInterval   = 5 * time.Second
)

// getCertificate returns the one of all pages. Generating keys would cost only the generator, not the servers.
var getCertificate = sync.OnceValues(rtpconn.NewCertificate)

// rtpPath is the browser's WebRTC under web/src/core/link/rtp_path.ts, on a real UDP socket. It is the machine of its
// port, and continues while the page's scripts are frozen.
type rtpPath struct {
	page      *Page
	offer     rtpconn.Offer
	gateway   netip.AddrPort
	port      *eventloop.Port
	handler   pathHandler
	handshake *rtpconn.Handshake
	// channel and reportContext are nil until the handshake is complete.
	channel                            *rtpconn.Channel
	reportContext                      *srtp.Context
	slots                              pagelink.SlotQueue
	slotPhase                          time.Duration
	slotTimer, checkTimer, reportTimer *client.Timer
	checkCount, answerCount            int
	isClosed                           bool
}

// pathHandler receives the events of an rtpPath.
type pathHandler struct {
	OnOpen func()
	// OnPayload must not retain payload.
	OnPayload func(payload []byte)
}

// openRTPPath starts to connect, and returns the fingerprint of the page's certificate too.
func openRTPPath(page *Page, offer rtpconn.Offer, handler pathHandler) (*rtpPath, string, error) {
	certificate, err := getCertificate()
	if err != nil {
		return nil, "", err
	}
	address, err := netip.ParseAddr(offer.Address)
	if err != nil {
		return nil, "", err
	}
	p := &rtpPath{page: page, offer: offer, gateway: netip.AddrPortFrom(address, offer.Port), handler: handler}
	if p.port, err = page.config.OpenPort(); err != nil {
		return nil, "", err
	}
	p.port.Attach(p)
	loop := page.config.Loop
	p.slotPhase = rand.N(time.Duration(pagelink.SlotInterval.ConvertToTime()))
	p.slotTimer = loop.NewTimer(p.sendSlot)
	p.checkTimer, p.reportTimer = loop.NewTimer(p.sendCheck), loop.NewTimer(p.sendReport)
	// Post fails only at the end of the run.
	p.handshake = rtpconn.StartHandshake(rtpconn.HandshakeConfig{
		Certificate: certificate, PeerFingerprint: offer.Fingerprint,
		Send: func(datagram []byte) { _ = loop.Post(func() { p.port.SendDatagram(p.gateway, datagram) }) },
		Done: func(channel *rtpconn.Channel, err error) { _ = loop.Post(func() { p.finishHandshake(channel, err) }) },
	})
	p.sendCheck()
	return p, certificate.Fingerprint, nil
}

func (p *rtpPath) finishHandshake(channel *rtpconn.Channel, err error) {
	if err == nil {
		keys := channel.Keys
		p.reportContext, err = srtp.CreateContext(keys.LocalMasterKey, keys.LocalMasterSalt, srtp.ProtectionProfileAeadAes128Gcm)
	}
	if err != nil || p.isClosed {
		p.close()
		return
	}
	p.channel = channel
	p.sendReport()
	p.handler.OnOpen()
}

func (p *rtpPath) close() {
	p.isClosed = true
	p.port.Close()
	p.slotTimer.Stop()
	p.checkTimer.Stop()
	p.reportTimer.Stop()
	_ = p.handshake.Close() // It always succeeds.
}

func (p *rtpPath) sendCheck() {
	request := stun.MustBuild(stun.TransactionID, stun.BindingRequest, stun.NewUsername(p.offer.User+":page"),
		stun.NewShortTermIntegrity(p.offer.Password), stun.Fingerprint)
	p.port.SendDatagram(p.gateway, request.Raw)
	switch p.checkCount++; {
	case p.answerCount >= newCheckCount:
		p.checkTimer.ResetAfter(stableCheckInterval)
	case p.answerCount > 0:
		p.checkTimer.ResetAfter(newCheckInterval)
	case p.checkCount < connectingCheckLimit:
		p.checkTimer.ResetAfter(connectingCheckInterval)
	}
}

func (p *rtpPath) sendReport() {
	report, _ := (&rtcp.SenderReport{SSRC: rtpconn.SourceID}).Marshal() // It has no part that could be too long.
	if sealed, err := p.reportContext.EncryptRTCP(nil, report, nil); err == nil {
		p.port.SendDatagram(p.gateway, sealed)
	}
	p.reportTimer.ResetAfter(meanReportInterval/2 + rand.N(meanReportInterval))
}

func (p *rtpPath) sendDatagram(datagram []byte) {
	wasEmpty := p.slots.IsEmpty()
	if p.slots.Add(datagram); wasEmpty && !p.isClosed {
		p.awaitSlot()
	}
}

func (p *rtpPath) awaitSlot() {
	now, interval := client.Now(), time.Duration(pagelink.SlotInterval.ConvertToTime())
	p.slotTimer.ResetAt(now.Add(interval - (time.Duration(now)+p.slotPhase)%interval))
}

func (p *rtpPath) sendSlot() {
	if p.port.SendDatagram(p.gateway, p.channel.Seal(nil, p.slots.Take())); !p.slots.IsEmpty() {
		p.awaitSlot()
	}
}

// HandleDatagram implements machine.Machine.
func (p *rtpPath) HandleDatagram(_ clock.Time, _ netip.AddrPort, datagram []byte) {
	switch {
	case stun.IsMessage(datagram):
		p.answerCount++
	case rtpconn.IsHandshake(datagram):
		p.handshake.HandleDatagram(datagram)
	case p.channel != nil:
		if payload := p.channel.Open(datagram); payload != nil {
			p.handler.OnPayload(payload)
		}
	}
}

// Advance implements machine.Machine. The timers are those of the loop.
func (*rtpPath) Advance(clock.Time) {}

// NextDeadline implements machine.Machine.
func (*rtpPath) NextDeadline() clock.Time { return clock.Never }
