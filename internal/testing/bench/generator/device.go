package generator

import (
	"net/netip"
	"time"

	"ringtalk/client"
	"ringtalk/internal/gateway/browser"
	"ringtalk/internal/handset/testhook"
	"ringtalk/internal/network/eventloop"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/bench/page"
)

// device is one run of a handset's program: a client.InlineHandset or a page.Page.
type device interface {
	Invoke(operation func())
	Now() client.Time
	NewTimer(callback func()) *client.Timer
	Join(group string) error
	Press(group string, priority client.Priority) (client.RequestID, error)
	SendFrame(group string, payload []byte) error
	Release(group string)
	FetchRecording(group string, token uint64, done func(client.Recording, error)) (cancel func())
	IsCatchingUp() bool
	NotifyNetworkChange()
	SetPaused(isPaused bool)
	Close(done func())
	Abort()
}

type udpDevice struct {
	*client.InlineHandset
	parts testhook.Parts
}

func (d *udpDevice) SetPaused(isPaused bool) {
	if isPaused {
		d.parts.Port.Pause()
	} else {
		d.parts.Port.Resume()
	}
}

func (h *simulatedHandset) startUDPDevice(config client.Config) (*udpDevice, error) {
	added, parts, err := client.TestHooks().AddHandset(h.shard.loop, config, h.buildPortConfig(0))
	if err != nil {
		return nil, err
	}
	h.registerAddress(parts.Port.Address())
	return &udpDevice{added, parts}, nil
}

func (h *simulatedHandset) startDevice() (_ device, err error) {
	if !h.plan.IsPage {
		h.udp, err = h.startUDPDevice(h.buildConfig())
		h.user.Orders, h.user.Calls = orderDevice{h}, callDevice{h}
		return h.udp, err
	}
	config := &h.shard.generator.config
	// The pages of one origin have their standbys on all servers of another site, as after a gateway's random list.
	servers := []browser.Server{{URL: config.ServerURLs[h.index%len(config.ServerURLs)]}}
	standbyIndex := h.index + 1 + h.index/len(config.ServerURLs)*config.Plan.Workload.Sites
	for _, url := range selectBootstrap(config.ServerURLs, standbyIndex) {
		servers = append(servers, browser.Server{URL: url})
	}
	return page.Start(page.Config{
		Loop: h.shard.loop, Credentials: h.credentials,
		Servers: servers, Placement: &h.placement, TLS: config.TLS, AlarmSequence: h.user.AlarmCount,
		Transmit: h.transmitTCPPacket, OnEvent: h.handleEvent, OnFrame: h.handleFrame,
		OpenPort: h.openPagePort, OnError: h.shard.recordFailure,
	}), nil
}

// selectBootstrap returns the servers that the handset with handsetIndex is configured with.
func selectBootstrap[Server any](servers []Server, handsetIndex int) (selected []Server) {
	for offset := range min(bootstrapCount, len(servers)) {
		selected = append(selected, servers[(handsetIndex+offset)%len(servers)])
	}
	return selected
}

// openPagePort is page.Config.OpenPort. The port has one peer, so it needs no further address behind a symmetric NAT.
func (h *simulatedHandset) openPagePort() (*eventloop.Port, error) {
	var binding netem.Binding
	config, link := h.buildPortConfig(0), h.link
	config.Impairment.Inbound = func(source netip.AddrPort, size int) netem.Delivery {
		return h.impairInbound(source, binding, size)
	}
	config.Impairment.Outbound = func(destination netip.AddrPort, size int) (delivery netem.Delivery, _ *eventloop.Port) {
		delivery, binding = link.access.Send(link.uplink, time.Duration(client.Now()), destination, size)
		return h.finishDelivery(delivery, destination), nil
	}
	return client.TestHooks().Listen(h.shard.loop, config)
}

// transmitTCPPacket is page.Config.Transmit. A retransmission can meet an outage, but no per-packet loss.
func (h *simulatedHandset) transmitTCPPacket(
	direction netem.Direction, server netip.AddrPort, size int, isRetransmission bool,
) netem.Delivery {
	link := h.link.uplink
	if direction == netem.Downlink {
		link = h.link.downlink
	}
	if isRetransmission {
		link = &netem.Link{Profile: netem.Profile{Delay: link.Profile.Delay + link.Profile.Jitter/2}}
	}
	return h.finishDelivery(h.link.access.Transmit(direction, link, time.Duration(client.Now()), size), server)
}
