package sim

import (
	"fmt"
	"net/netip"
	"slices"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/handset"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/testing/history"
	"ringtalk/internal/testing/simnet"
	"ringtalk/internal/testing/user"
)

// HandsetConfig describes a handset.
type HandsetConfig struct {
	Name  string
	Site  int
	Relay handset.RelayConfig
	// Instance is that of handset.Config. The gateways of one page share it.
	Instance uint64
}

// Handset is a simulated handset and its user. Its methods record what they do in the history.
type Handset struct {
	*simnet.Host
	Credentials *identity.Credentials
	// Core is the machine of the latest start.
	Core *handset.Handset
	// OnEvent and OnFrame, if not nil, observe the handset. They run inside its machine.
	OnEvent func(handset.Event)
	OnFrame func(handset.Frame)
	// QueuesFrames turns handset.Config.PlaysAtOnce off, from the next start on.
	QueuesFrames bool
	// PlayedFrames and RelayedFrames count over all groups.
	PlayedFrames, RelayedFrames int
	// SavedAlarms, SavedBursts and SavedReceipts are what the handset keeps across restarts.
	SavedAlarms, SavedBursts, SavedReceipts []byte

	cluster     *Cluster
	relay       handset.RelayConfig
	instance    uint64
	user        *user.User
	memberships []*membership
	bootstrap   []netip.AddrPort
	faultCount  int
	isRevoked   bool
	isClosing   bool
	// knownServers has those that the present run has had as a bootstrap address or in a session.
	knownServers []*Server
	outages      []history.Record
	// storedBursts has each EventBurstStored.
	storedBursts []handset.Event
	playedCounts map[burstID]int
	// calledPeers has the argument of each CallPeer.
	calledPeers []string
}

// membership is a group that the user has asked to join.
type membership struct {
	group       string
	isReceiving bool
}

// AddHandset starts a handset.
func (c *Cluster) AddHandset(config HandsetConfig) *Handset {
	added := c.createHandset(config, identity.RoleCrew)
	c.Handsets = append(c.Handsets, added)
	c.attachAccess(added)
	added.startCore()
	return added
}

func (c *Cluster) createHandset(config HandsetConfig, role identity.Role) *Handset {
	created := &Handset{
		Host:        c.createHost(config.Name, config.Site, c.config.HandsetLink),
		cluster:     c,
		relay:       config.Relay,
		instance:    config.Instance,
		Credentials: c.issueCredentials(identity.Request{Name: config.Name, Kind: identity.KindHandset, Role: role}),
	}
	created.user = user.New(device{created}, history.NewRecorder(config.Name, &c.sink), c.config.FrameBytes)
	created.user.CatchUp, created.user.RecordsAlarms = c.config.CatchUp, c.recordsAlarms
	created.user.Orders, created.user.Calls = device{created}, device{created}
	return created
}

// AddHandsets starts count handsets with generated names, and assigns them to the sites in turn.
func (c *Cluster) AddHandsets(count int, relay handset.RelayConfig) []*Handset {
	var added []*Handset
	for range count {
		index := len(c.Handsets)
		added = append(added,
			c.AddHandset(HandsetConfig{Name: fmt.Sprintf("handset-%d", index), Site: index % c.config.SiteCount, Relay: relay}))
	}
	return added
}

// JoinGroup asks to receive group, also after each restart of the handset.
func (h *Handset) JoinGroup(group *Group) {
	h.user.RecordJoin(h.getHistoryTime(), group.Name, group.IsIncident)
	h.memberships = append(h.memberships, &membership{group: group.Name})
	if !h.isClosing {
		h.Call(func() { requireSuccess(h.Core.Join(group.Name)) })
	}
}

// IsReceiving reports whether the handset runs and has a subscription to each of its groups.
func (h *Handset) IsReceiving() bool {
	isInterrupted := func(joined *membership) bool { return !joined.isReceiving }
	return h.IsRunning() && !slices.ContainsFunc(h.memberships, isInterrupted)
}

// IsHealthy reports whether the handset runs without a fault.
func (h *Handset) IsHealthy() bool { return h.IsRunning() && h.faultCount == 0 }

func (h *Handset) getHistoryTime() history.Time { return history.ConvertDuration(h.TrueTime()) }

func (h *Handset) canRelay() bool { return h.relay.UplinkBitsPerSecond > 0 }

func (h *Handset) startCore() {
	config := h.cluster.config
	h.bootstrap = h.cluster.sampleBootstrapAddresses(nil)
	h.Core = requireValue(handset.New(h.Boot(), handset.Config{
		Credentials: h.Credentials, Servers: h.bootstrap,
		RefreshServers: h.resolveBootstrapAddresses, Site: h.Site(), Relay: h.relay, Instance: h.instance,
		FramesPerDatagram: config.FramesPerDatagram,
		UseHomeServer:     config.UseHomeServer, PrefetchMissed: config.CatchUp,
		OnEvent: h.handleEvent, OnFrame: h.PlayFrame, PlaysAtOnce: !h.QueuesFrames,
		SavedAlarms: h.SavedAlarms, SaveAlarms: func(state []byte) { h.SavedAlarms = state },
		SavedBursts: h.SavedBursts, SaveBursts: func(state []byte) { h.SavedBursts = state },
		SavedReceipts: h.SavedReceipts, SaveReceipts: func(state []byte) { h.SavedReceipts = state },
	}))
	h.isClosing, h.knownServers = false, nil
	h.addKnownServers(h.bootstrap...)
	h.Core.Machine.(*transport.Endpoint).OnEstablished(func(session *transport.Session) {
		h.addKnownServers(session.RemoteAddress())
	})
	h.Attach(h.Core)
	for _, joined := range h.memberships {
		h.Call(func() { requireSuccess(h.Core.Join(joined.group)) })
	}
}

// resolveBootstrapAddresses simulates an operator who points the handset's server names at other
// servers, but only when the last of the original ones has been removed.
func (h *Handset) resolveBootstrapAddresses() []netip.AddrPort {
	var addresses []netip.AddrPort
	for _, server := range h.cluster.Servers {
		if !server.IsRemoved && slices.Contains(h.bootstrap, server.Address()) {
			return h.bootstrap
		}
		if server.isPermanent() && len(addresses) < len(h.bootstrap) {
			addresses = append(addresses, server.Address())
		}
	}
	h.addKnownServers(addresses...)
	return addresses
}

func (h *Handset) addKnownServers(addresses ...netip.AddrPort) {
	for _, server := range h.cluster.Servers {
		if slices.Contains(addresses, server.Address()) && !slices.Contains(h.knownServers, server) {
			h.knownServers = append(h.knownServers, server)
		}
	}
}

// discardState records that the handset is offline and ends its presses.
func (h *Handset) discardState() {
	h.user.DiscardState()
	for _, joined := range h.memberships {
		joined.isReceiving = false
	}
}

func (h *Handset) findMembership(group string) *membership {
	for _, joined := range h.memberships {
		if joined.group == group {
			return joined
		}
	}
	return nil
}

func (h *Handset) handleEvent(event handset.Event) {
	if h.cluster.config.Log != nil {
		h.cluster.Logger().Debug(string(event.Type), "host", h.Name(),
			"group", event.Group, "token", event.Token, "reason", event.Reason)
	}
	h.user.HandleEvent(h.getHistoryTime(), event)
	h.catchUp(event)
	h.noteStoredBurst(event)
	h.followFallback(event)
	if joined := h.findMembership(event.Group); joined != nil {
		switch event.Type {
		case handset.EventJoined, handset.EventInterrupted, handset.EventJoinRefused:
			joined.isReceiving = event.Type == handset.EventJoined
		}
	}
	if h.OnEvent != nil {
		h.OnEvent(event)
	}
}

// PlayFrame records that the user hears frame.
func (h *Handset) PlayFrame(frame handset.Frame) {
	h.user.PlayFrame(h.getHistoryTime(), frame)
	h.PlayedFrames++
	h.notePlayedFrame(frame)
	if frame.Relayed {
		h.RelayedFrames++
	}
	if h.OnFrame != nil {
		h.OnFrame(frame)
	}
}
