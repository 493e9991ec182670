package page

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/coder/websocket"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/gateway/browser"
	"ringtalk/internal/network/pagelink"
)

// The constants of web/src/core/connection/connection.ts and base/clock.ts.
const (
	protocolVersion          = 3
	responseTimeout          = 200 * time.Millisecond
	congestedResponseTimeout = 500 * time.Millisecond
	closeTimeout             = 3 * time.Second
	connectTimeout           = 5 * time.Second
	clockResolution          = 2 * time.Millisecond
	minPongCount             = 5
	maxSingleSampleDelay     = 25 * time.Millisecond
	maxBatchSpread           = 5 * time.Millisecond
	usualBatchFrameCount     = 4
	maxDelayError            = 2 * time.Millisecond
	// driftDivisor is the inverse of the bound on the relative rate error of two clocks.
	driftDivisor = 2500
)

var urgentMessageTypes = []any{"mode", "press", "release", "confirm_end"}

// gatewayMessage has the fields of a gateway's control messages that the page uses.
type gatewayMessage struct {
	Type, Group, Error string
	ID                 int
	// SentAt is the reading of client.Now that a ping carried, in microseconds.
	SentAt              float64
	Now                 int64
	IsBusy, IsCongested bool
	IsStalling          bool
	OffersPlacement     bool
	Sender              browser.Server
	Request             []byte
	Servers             []browser.Server
	Event               browser.EventFields
	Floor               browser.FloorState
	Body                json.RawMessage
}

// connection is one WebSocket to one gateway.
type connection struct {
	page         *Page
	server       browser.Server
	lifetime     context.Context
	cancel       context.CancelFunc
	link         *link
	hasSentHello bool
	// isUrgent and isSecond are flags of the dial.
	isUrgent, isSecond bool
	// heldDelegation is that of the hello, from "locate" until the pool calls sendHello.
	heldDelegation message
	mode           string
	watchedCount   int
	calls          []func(gatewayMessage)

	isAttached, isResponsive, isDraining, isBusy, isCongested, isStalling, isMisplaced bool
	batchFrameCount, pongCount                                                         int
	joinedGroups, activeGroups, hasLargeBatch                                          map[string]bool
	// activityAt is when the gateway last sent anything of each group's bursts, frameAt a frame, and receivedAt
	// anything at all.
	activityAt                                    map[string]client.Time
	frameAt                                       client.Time
	receivedAt, pingedAt, healthyAt, stalledUntil client.Time
	isAwaitingPong                                bool
	unansweredTime, roundTripTime, reportedDelay  time.Duration
	// The gateway's clock minus the local one was between minOffset and maxOffset at measuredAt.
	minOffset, maxOffset time.Duration
	measuredAt           client.Time
}

func dialGateway(page *Page, server browser.Server, query string) *connection {
	c := &connection{
		page: page, server: server, mode: browser.ModeStandby, isResponsive: true, isAwaitingPong: true,
		joinedGroups: map[string]bool{}, activeGroups: map[string]bool{}, activityAt: map[string]client.Time{},
		hasLargeBatch: map[string]bool{}, pingedAt: client.Now(), healthyAt: client.Now(),
	}
	c.lifetime, c.cancel = context.WithCancel(page.lifetime)
	c.link = newLink(c)
	go c.runSocket(server.URL + "/browser/socket" + query)
	return c
}

func (c *connection) close() {
	c.cancel()
	c.page.updateRoutes()
}

func (c *connection) isClosed() bool { return c.lifetime.Err() != nil }

// isUsable is false for a nil connection.
func (c *connection) isUsable() bool {
	return c != nil && c.isAttached && c.isResponsive && !c.isClosed()
}

func (c *connection) sendData(messageType websocket.MessageType, content []byte) {
	if c.hasSentHello && !c.isClosed() {
		c.link.send(pagelink.Message{IsBinary: messageType == websocket.MessageBinary, Content: content})
	}
}

func (c *connection) send(fields message) {
	content, _ := json.Marshal(fields) // The values always encode.
	c.sendData(websocket.MessageText, content)
	isUrgent := slices.Contains(urgentMessageTypes, fields["type"])
	if isUrgent && c.hasSentHello && !c.isClosed() {
		c.link.stream.Expedite()
	}
}

func (c *connection) sendCall(call message, handleReply func(gatewayMessage)) {
	call["id"], c.calls = len(c.calls), append(c.calls, handleReply)
	c.send(call)
}

func (c *connection) checkLiveness(now client.Time, elapsedTime, pingInterval time.Duration) {
	c.link.advance()
	if c.isAwaitingPong {
		c.unansweredTime += elapsedTime
		timeout := responseTimeout
		if c.isCongested {
			timeout = congestedResponseTimeout
		}
		c.isResponsive = c.unansweredTime <= timeout+2*c.roundTripTime
		if c.unansweredTime > connectTimeout || c.unansweredTime > closeTimeout && c.roundTripTime > 0 {
			c.close()
		}
	}
	if now.Sub(c.pingedAt) >= pingInterval {
		c.sendPing(now, false)
	}
}

func (c *connection) sendPing(now client.Time, isLate bool) {
	c.pingedAt, c.isAwaitingPong, c.reportedDelay = now, true, c.estimateDelay()
	gatewayTime := time.Duration(client.Now()) + (c.minOffset+c.maxOffset)/2
	c.send(message{
		"type": "ping", "sentAt": now / 1000, "linkDelay": c.reportedDelay.Milliseconds(), "isLate": isLate,
		"wallClockOffset": gatewayTime.Milliseconds() - time.Now().UnixMilli(),
	})
}

func (c *connection) receiveMessages(messages []pagelink.Message) {
	c.receivedAt = c.page.invokedAt
	for _, received := range messages {
		var parsed gatewayMessage
		switch {
		case c.isClosed():
		case received.IsBinary:
			c.receiveFrame(received.Content)
		case json.Unmarshal(received.Content, &parsed) == nil:
			c.applyMessage(parsed)
			c.page.updateRoutes()
		}
	}
}

func (c *connection) receiveFrame(content []byte) {
	frame, err := browser.ParseFrame(content)
	if g := c.page.findGroup(frame.Group); g != nil && err == nil {
		if c.batchFrameCount++; c.receivedAt.Sub(c.frameAt) > maxBatchSpread {
			c.batchFrameCount = 1
		}
		c.activityAt[g.name], c.frameAt = c.receivedAt, c.receivedAt
		c.hasLargeBatch[g.name] = c.batchFrameCount > usualBatchFrameCount
		g.acceptFrame(frame, c.convertToLocal(frame.TimeMillis))
	}
}

func (c *connection) applyMessage(received gatewayMessage) {
	switch received.Type {
	case "delegation_request":
		c.sendDelegation(received)
	case "pong":
		c.isStalling = received.IsStalling
		c.applyPong(client.Time(received.SentAt)*1000, convertMillis(received.Now))
	case "reply":
		c.calls[received.ID](received)
	case "servers":
		c.server.Site = received.Servers[0].Site
		c.page.addServers(received.Servers)
	case "placement":
		c.server.Site = cmp.Or(received.Sender.Site, c.server.Site)
		c.page.applyPlacement(c, received.Servers)
	case "draining":
		c.isDraining = true
	case "busy":
		c.isBusy = received.IsBusy
	case "congestion":
		c.isCongested = received.IsCongested
	case "announcement":
		c.activityAt[received.Group] = c.receivedAt
	case "floor":
		c.page.findGroup(received.Floor.Group).handleFloor(c, received.Floor)
	case "event":
		c.applyEvent(received.Event)
	}
}

func (c *connection) sendDelegation(request gatewayMessage) {
	credentials := (*identity.Credentials)(c.page.config.Credentials)
	delegation := message{
		"certificate": credentials.Certificate.Marshal(), "authorityKeys": credentials.AuthorityKeys,
		"signature": credentials.Sign(request.Request),
	}
	switch {
	case c.hasSentHello:
		c.send(message{"type": "delegation", "delegation": delegation})
	case request.OffersPlacement && c.page.isLocating && !c.page.isUserWaiting():
		c.heldDelegation, c.page.answeredAt = delegation, c.page.invokedAt
		locate := message{"type": "locate", "delegation": delegation, "selection": c.page.buildSelection()}
		content, _ := json.Marshal(locate) // The values always encode.
		c.link.send(pagelink.Message{Content: content})
	default:
		c.sendHello(delegation)
	}
}

func (c *connection) sendHello(delegation message) {
	page := c.page
	c.hasSentHello, c.heldDelegation, c.unansweredTime, page.isLocating = true, nil, 0, false
	c.send(message{
		"type": "hello", "statesOutput": true,
		"version": protocolVersion, "sentAt": client.Now() / 1000, "delegation": delegation,
		"instance": formatToken(page.instance), "selection": page.buildSelection(), "lastTokens": page.listLastTokens(),
	})
	if page.alarm.ID != "" {
		c.send(message{"type": "alarm", "alarm": page.alarm})
	}
}

func (c *connection) applyEvent(event browser.EventFields) {
	switch event.Type {
	case client.EventConnected, client.EventDisconnected:
		c.isAttached = event.Type == client.EventConnected
	case client.EventJoined:
		c.joinedGroups[event.Group] = true
	case client.EventInterrupted, client.EventJoinRefused:
		delete(c.joinedGroups, event.Group)
	case client.EventBurstStarted:
		c.activeGroups[event.Group], c.activityAt[event.Group] = true, c.receivedAt
	case client.EventBurstEnded:
		delete(c.activeGroups, event.Group)
	case client.EventAlarmChanged:
		if event.Alarm.ID == c.page.alarm.ID && c.page.alarm.State != client.AlarmAcknowledged {
			c.page.alarm = *event.Alarm
		}
	case client.EventBurstStored, client.EventBurstNotStored:
		c.page.handleStorageOutcome(event)
	}
	if g := c.page.findGroup(event.Group); g != nil {
		g.handleEvent(c, event)
	}
}

func (c *connection) applyPong(sentAt, gatewayTime client.Time) {
	now := client.Now()
	roundTripTime, drift := now.Sub(sentAt), c.computeDrift(now)
	margin := clockResolution + roundTripTime/driftDivisor
	minOffset, maxOffset := gatewayTime.Sub(now)-margin, gatewayTime.Sub(sentAt)+margin
	if c.roundTripTime > 0 {
		minOffset, maxOffset = max(minOffset, c.minOffset-drift), min(maxOffset, c.maxOffset+drift)
		roundTripTime = c.roundTripTime + (roundTripTime-c.roundTripTime)/4
	}
	c.minOffset, c.maxOffset, c.measuredAt, c.roundTripTime = minOffset, maxOffset, now, roundTripTime
	c.isAwaitingPong, c.unansweredTime, c.isResponsive = false, 0, true
	c.pongCount++
	isUncertain := c.pongCount < minPongCount && c.estimateDelay() > maxSingleSampleDelay
	if isUncertain || (c.estimateDelay()-c.reportedDelay).Abs() > maxDelayError {
		c.sendPing(now, false)
	}
}

func convertMillis(millis int64) client.Time {
	return client.Time(time.Duration(millis) * time.Millisecond)
}

func (c *connection) computeDrift(localTime client.Time) time.Duration {
	return localTime.Sub(c.measuredAt).Abs() / driftDivisor
}

// estimateDelay returns half of the least round trip.
func (c *connection) estimateDelay() time.Duration {
	return max((c.maxOffset-c.minOffset)/2-clockResolution, 0)
}

// convertToLocal returns the earliest local time at which the gateway's clock can read gatewayMillis.
func (c *connection) convertToLocal(gatewayMillis int64) client.Time {
	localTime := convertMillis(gatewayMillis).Add(-c.maxOffset)
	return localTime.Add(-c.computeDrift(localTime))
}

// convertToGateway returns the lowest reading that the gateway's clock can have at localTime, in milliseconds.
func (c *connection) convertToGateway(localTime client.Time) int64 {
	return time.Duration(localTime.Add(c.minOffset - c.computeDrift(localTime))).Milliseconds()
}
