package wsconn

import (
	"bufio"
	"container/list"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
)

// evictionGracePeriod lets a socket complete its handshake although further ones compete for its slot.
const evictionGracePeriod = time.Second

// Kind says what a WebSocket carries.
type Kind string

// The kinds of WebSockets.
const (
	KindPage   Kind = "page"
	KindTunnel Kind = "tunnel"
)

// Reason says why a WebSocket was refused.
type Reason string

// The reasons for a refusal.
const (
	ReasonLimit    Reason = "limit"
	ReasonLoad     Reason = "load"
	ReasonDraining Reason = "draining"
)

// Refusal is the key of Stats.RefusalCounts.
type Refusal struct {
	Kind   Kind
	Reason Reason
}

// Stats describes the WebSockets of a server.
type Stats struct {
	Limit         int
	OpenCounts    map[Kind]int
	RefusalCounts map[Refusal]uint64
}

// Acceptor accepts, limits and counts the WebSockets of one server. At the limit, a new socket replaces the oldest
// that has not authenticated. It is safe for concurrent use.
type Acceptor struct {
	mutex      sync.Mutex
	stats      Stats
	writeCount atomic.Uint64
	// unauthenticated has *Socket values, oldest first.
	unauthenticated list.List
}

// NewAcceptor returns an acceptor of at most limit simultaneous WebSockets.
func NewAcceptor(limit int) *Acceptor {
	return &Acceptor{stats: Stats{
		Limit: limit, OpenCounts: map[Kind]int{KindPage: 0, KindTunnel: 0},
		RefusalCounts: map[Refusal]uint64{
			{KindPage, ReasonLimit}: 0, {KindPage, ReasonLoad}: 0, {KindPage, ReasonDraining}: 0,
			{KindTunnel, ReasonLimit}: 0,
		},
	}}
}

// Stats returns the current counts.
func (a *Acceptor) Stats() Stats {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return Stats{a.stats.Limit, maps.Clone(a.stats.OpenCounts), maps.Clone(a.stats.RefusalCounts)}
}

// GetUsage returns the number of authenticated WebSockets, and that of all writes so far.
func (a *Acceptor) GetUsage() (openCount int, writeCount uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.stats.Limit - a.countFreeSlots() - a.unauthenticated.Len(), a.writeCount.Load()
}

// IsNearLimit reports whether at most a tenth of the limit is free or unauthenticated.
func (a *Acceptor) IsNearLimit() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.countFreeSlots()+a.unauthenticated.Len() <= a.stats.Limit/10
}

func (a *Acceptor) countFreeSlots() int {
	return a.stats.Limit - a.stats.OpenCounts[KindPage] - a.stats.OpenCounts[KindTunnel]
}

// acquireSlot returns false if every slot is authenticated or within evictionGracePeriod.
func (a *Acceptor) acquireSlot(socket *Socket) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if oldest := a.unauthenticated.Front(); oldest != nil && a.countFreeSlots() <= 0 {
		if evicted := oldest.Value.(*Socket); time.Since(evicted.slot.acceptedAt) >= evictionGracePeriod {
			a.releaseSlotLocked(evicted)
			go evicted.Abort() // It waits for the socket's reader.
		}
	}
	if socket.slot.isHeld = a.countFreeSlots() > 0; socket.slot.isHeld {
		a.stats.OpenCounts[socket.slot.kind]++
	}
	return socket.slot.isHeld
}

func (a *Acceptor) releaseSlot(socket *Socket) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.releaseSlotLocked(socket)
}

func (a *Acceptor) releaseSlotLocked(socket *Socket) {
	if a.protectSlotLocked(socket); socket.slot.isHeld {
		socket.slot.isHeld = false
		a.stats.OpenCounts[socket.slot.kind]--
	}
}

func (a *Acceptor) protectSlotLocked(socket *Socket) {
	if socket.slot.element != nil {
		a.unauthenticated.Remove(socket.slot.element)
		socket.slot.element = nil
	}
}

// slot is a socket's share of the limit. Acceptor.mutex guards it.
type slot struct {
	kind       Kind
	isHeld     bool
	acceptedAt time.Time
	// element is nil unless the socket is in Acceptor.unauthenticated.
	element *list.Element
}

// Refuse counts a refusal and answers the request, whose sender then tries another server.
func (a *Acceptor) Refuse(w http.ResponseWriter, kind Kind, reason Reason) {
	a.mutex.Lock()
	a.stats.RefusalCounts[Refusal{kind, reason}]++
	a.mutex.Unlock()
	w.Header().Set("Connection", "close")
	message := fmt.Sprintf("this server accepts no further %s (%s); use another server", kind, reason)
	http.Error(w, message, http.StatusServiceUnavailable)
}

// Accept upgrades a request that arrived on a listener of NewListener. After an error it has written the response.
func (a *Acceptor) Accept(w http.ResponseWriter, r *http.Request, kind Kind) (*Socket, error) {
	socket := &Socket{acceptor: a, slot: slot{kind: kind}}
	if !a.acquireSlot(socket) {
		a.Refuse(w, kind, ReasonLimit)
		return nil, errors.New("the limit of WebSockets is reached")
	}
	var options websocket.AcceptOptions
	if kind == KindPage {
		// Pages that any server of the overlay served connect here. Allowing every origin is safe
		// because authority comes only from the signature in the hello, never from a cookie.
		options.OriginPatterns = []string{"*"}
	}
	var err error
	if socket.reader, err = websocket.Accept(hijacker{w, socket}, r, &options); err != nil {
		a.releaseSlot(socket)
		return nil, err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	socket.slot.acceptedAt, socket.slot.element = time.Now(), a.unauthenticated.PushBack(socket)
	return socket, nil
}

// hijacker gives socket the connection that the WebSocket library takes over.
type hijacker struct {
	http.ResponseWriter
	socket *Socket
}

func (h hijacker) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	connection, buffers, err := http.NewResponseController(h.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	stream, isStream := findStream(connection)
	if !isStream {
		err := fmt.Errorf("the connection is a %T, expected a Stream", connection)
		return nil, nil, errors.Join(err, connection.Close())
	}
	stream.SetNonBlocking()
	stream.releaseSlot()
	h.socket.connection, h.socket.stream = connection, stream
	return connection, buffers, nil
}
