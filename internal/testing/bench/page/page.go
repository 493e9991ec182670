// Package page emulates the browser handset for the load generator. It has the connections, pings, presses
// and playout of web/src/core and web/src/audio, whose constants it repeats, but no codec and no display.
// Unlike a user, it plays all of its groups at once and may press in several.
package page

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"ringtalk/client"
	"ringtalk/internal/gateway/browser"
	"ringtalk/internal/network/eventloop"
	"ringtalk/internal/network/netem"
)

const tickInterval = 20 * time.Millisecond

// Config describes one page load. All fields are required.
type Config struct {
	Loop        *client.Loop
	Credentials *client.Credentials
	// Servers are those that the page remembers, its origin first.
	Servers []browser.Server
	// Placement outlasts the page load, like the page's storage.
	Placement *Placement
	TLS       *tls.Config
	// AlarmSequence is that of the handset's latest alarm in an earlier page load.
	AlarmSequence uint64
	// OpenPort opens a UDP socket on the handset's link.
	OpenPort func() (*eventloop.Port, error)
	// Transmit returns the outcome of one TCP packet on the handset's link.
	Transmit func(direction netem.Direction, server netip.AddrPort, size int, isRetransmission bool) netem.Delivery
	OnEvent  func(client.Event)
	OnFrame  func(client.Frame)
	// OnError reports a failure of the emulation.
	OnError func(error)
}

// Page has the methods of client.InlineHandset that the generator uses. It belongs to the loop's goroutine.
type Page struct {
	pool
	config   Config
	instance uint64
	lifetime context.Context
	abort    context.CancelFunc
	isPaused bool
	// invokedAt is the start of the current callback. It saves clock readings, except for leases and playout.
	invokedAt client.Time
	// deferred has the callbacks that became due during a pause.
	deferred    []func()
	groups      []*group
	lastRequest client.RequestID
	// alarm is the latest one. Its ID is empty before the first emergency.
	alarm client.Alarm
	// unstoredBursts has the holds with frames that no gateway has confirmed as stored.
	unstoredBursts []*press
	downloads      []*download
	knownNames     map[string]bool
	spread         linkSpread
}

// message is a control message to a gateway.
type message map[string]any

// Start loads a page, which connects by itself.
func Start(config Config) *Page {
	p := &Page{config: config, instance: rand.Uint64(), alarm: client.Alarm{Sequence: config.AlarmSequence}}
	p.knownNames, p.spread = map[string]bool{}, linkSpread(initialSpread)
	p.pool = pool{page: p, servers: config.Servers, dialedAt: map[string]client.Time{}, backoff: minBackoff}
	p.isLocating, p.answeredAt = !config.Placement.isKnown, client.Now()
	p.spareDelay = minSpareDialDelay + rand.N(spareDialSpread)
	p.lifetime, p.abort = context.WithCancel(context.Background())
	var ticker *client.Timer
	ticker = p.NewTimer(func() {
		ticker.ResetAfter(tickInterval)
		p.handleTick()
	})
	ticker.ResetAfter(0)
	return p
}

func (p *Page) handleTick() {
	p.maintainConnections()
	p.updateRoutes()
	p.uploadNextBurst()
	for _, pending := range p.downloads {
		pending.sendRequest()
	}
}

func (p *Page) updateRoutes() {
	for _, g := range p.groups {
		if g.press != nil && g.press.isStalled() {
			g.press.target.stalledUntil = p.invokedAt.Add(degradedTimeout)
		}
	}
	p.choosePrimary()
	p.assignModes()
	for _, g := range p.groups {
		g.updateJoinState()
		if g.press != nil {
			g.press.moveTo(p.primary)
			g.press.copyOverdueFrames(p.findBulkConnection())
		}
	}
}

// Invoke runs operation now, after the current pause, or never if the page is closed.
func (p *Page) Invoke(operation func()) {
	if p.isPaused {
		p.deferred = append(p.deferred, operation)
	} else if p.lifetime.Err() == nil {
		p.invokedAt = client.Now()
		operation()
	}
}

// SetPaused freezes the page's scripts, or lets them continue. Its sockets stay open.
func (p *Page) SetPaused(isPaused bool) {
	deferred := p.deferred
	p.isPaused, p.deferred = isPaused, nil
	for _, operation := range deferred {
		p.Invoke(operation)
	}
}

// Now reads the clock.
func (p *Page) Now() client.Time { return client.Now() }

// NewTimer returns a stopped timer that fires only while the page runs.
func (p *Page) NewTimer(callback func()) *client.Timer {
	return p.config.Loop.NewTimer(func() { p.Invoke(callback) })
}

// Join adds name to the scanned groups.
func (p *Page) Join(name string) error {
	p.groups = append(p.groups, newGroup(p, name))
	p.broadcast(message{"type": "selection", "selection": p.buildSelection()})
	return nil
}

func (p *Page) buildSelection() client.Selection {
	selection := client.Selection{MixesAudio: true, IgnoresIncidents: true}
	for _, g := range p.groups {
		selection.Scanned = append(selection.Scanned, g.name)
	}
	return selection
}

func (p *Page) listLastTokens() (lastTokens [][2]string) {
	for _, g := range p.groups {
		if g.hasLastToken {
			lastTokens = append(lastTokens, [2]string{g.name, formatToken(g.lastToken)})
		}
	}
	return lastTokens
}

// requestDisplayName asks for the name that the display would show for a talker or holder.
func (p *Page) requestDisplayName(handset string) {
	if !p.knownNames[handset] && p.primary != nil {
		p.knownNames[handset] = true
		call := message{"type": "call", "method": http.MethodGet, "path": "/v1/display-names?name=" + handset}
		p.primary.sendCall(call, func(gatewayMessage) {})
	}
}

func formatToken(token uint64) string { return strconv.FormatUint(token, 10) }

// findGroup returns nil unless name was passed to Join.
func (p *Page) findGroup(name string) *group {
	if index := slices.IndexFunc(p.groups, func(g *group) bool { return g.name == name }); index >= 0 {
		return p.groups[index]
	}
	return nil
}

// Press requests the floor of a joined group. An emergency also raises an alarm.
func (p *Page) Press(name string, priority client.Priority) (client.RequestID, error) {
	if priority == client.PriorityEmergency {
		p.alarm = client.Alarm{
			ID: fmt.Sprintf("%x", rand.Uint64()), Sequence: p.alarm.Sequence + 1, PressCount: 1,
			Group: name, RaisedAt: time.Now(), State: client.AlarmNotSent,
		}
		p.broadcast(message{"type": "alarm", "alarm": p.alarm})
	}
	g := p.findGroup(name)
	if g.press != nil {
		g.press.end(client.ReasonReleased)
	}
	p.lastRequest++
	g.press = newPress(g, p.lastRequest, priority)
	p.updateRoutes()
	return p.lastRequest, nil
}

// Release ends the press in a group.
func (p *Page) Release(name string) { p.findGroup(name).press.release() }

// SendFrame sends one frame of the hold in a group, captured now.
func (p *Page) SendFrame(name string, payload []byte) error {
	return p.findGroup(name).press.sendFrame(payload)
}

// Close ends the presses, reports that the page is closed, and calls done.
func (p *Page) Close(done func()) {
	for _, g := range p.groups {
		if g.press != nil {
			g.press.end(client.ReasonOffline)
		}
	}
	if p.primary != nil {
		for _, g := range p.groups {
			if g.highestToken != 0 && !g.reportedTokens[g.highestToken] && g.playedCounts[g.highestToken] > 0 {
				g.reportPlayout(g.highestToken)
			}
		}
		p.primary.send(message{"type": "mode", "mode": browser.ModePrimary, "isClosing": true})
	}
	p.NewTimer(done).ResetAfter(responseTimeout) // The releases are still on the link.
}

// Abort closes the sockets and stops all callbacks. Any goroutine may use it.
func (p *Page) Abort() { p.abort() }

// download is a request for a recording, which is repeated until a gateway answers it.
type download struct {
	page       *Page
	group      string
	token      uint64
	done       func(client.Recording, error)
	connection *connection
}

// FetchRecording downloads a burst, and passes the result to done unless cancel is called first.
func (p *Page) FetchRecording(name string, token uint64, done func(client.Recording, error)) (cancel func()) {
	started := &download{page: p, group: name, token: token, done: done}
	p.downloads = append(p.downloads, started)
	return started.remove
}

// IsCatchingUp reports whether a transfer of a recording is pending.
func (p *Page) IsCatchingUp() bool { return len(p.downloads)+len(p.unstoredBursts) > 0 }

func (d *download) remove() {
	d.page.downloads = slices.DeleteFunc(d.page.downloads, func(other *download) bool { return other == d })
}

func (d *download) sendRequest() {
	if d.connection != nil && !d.connection.isClosed() {
		return
	}
	if d.connection = d.page.findBulkConnection(); d.connection != nil {
		call := message{"type": "fetch_recording", "group": d.group, "token": formatToken(d.token)}
		d.connection.sendCall(call, d.finish)
	}
}

func (d *download) finish(reply gatewayMessage) {
	if !slices.Contains(d.page.downloads, d) {
		return
	}
	d.remove()
	var recording client.Recording
	err := json.Unmarshal(reply.Body, &recording)
	if reply.Error != "" {
		err = errors.New(reply.Error)
	}
	d.done(recording, err)
}
