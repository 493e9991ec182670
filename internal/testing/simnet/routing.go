package simnet

import (
	"fmt"
	"net/netip"
	"time"

	"ringtalk/internal/base/machine"
	"ringtalk/internal/network/netem"
)

// Packet is a datagram as Network.Filter sees it.
type Packet struct {
	Source      *Host
	Destination *Host
	// Datagram may be modified by the filter, and is valid only during the call.
	Datagram []byte
}

type route struct{ source, destination *Host }

// Block drops what source sends to destination, until as many Unblock calls or a Heal call.
func (n *Network) Block(source, destination *Host) { n.blockCounts[route{source, destination}]++ }

// IsBlocked reports whether Block drops what source sends to destination.
func (n *Network) IsBlocked(source, destination *Host) bool {
	return n.blockCounts[route{source, destination}] > 0
}

// Unblock reverses one Block call.
func (n *Network) Unblock(source, destination *Host) {
	key := route{source, destination}
	if n.blockCounts[key]--; n.blockCounts[key] <= 0 {
		delete(n.blockCounts, key)
	}
}

// Partition blocks both directions between each host of left and each other host of right.
func (n *Network) Partition(left, right []*Host) {
	for _, leftHost := range left {
		for _, rightHost := range right {
			if leftHost != rightHost {
				n.Block(leftHost, rightHost)
				n.Block(rightHost, leftHost)
			}
		}
	}
}

// Heal reverses every Block and Partition call.
func (n *Network) Heal() { clear(n.blockCounts) }

// Inject delivers a copy of datagram after delay, without applying links, blocks or the filter.
func (n *Network) Inject(source, destination netip.AddrPort, datagram []byte, delay time.Duration) {
	if host := n.hostsByAddress[destination]; host != nil {
		host.shard.queue.push(queueEntry{
			time: n.now + delay, host: host, event: host.shard.copyDatagram(source, destination, datagram),
		})
	}
}

func (n *Network) allocateAddress() netip.AddrPort {
	n.addressCount++
	octets := [4]byte{10, byte(n.addressCount >> 16), byte(n.addressCount >> 8), byte(n.addressCount)}
	return netip.AddrPortFrom(netip.AddrFrom4(octets), hostPort)
}

func (n *Network) routeDatagram(source *Host, address netip.AddrPort, datagram []byte) {
	if len(datagram) > machine.MaxDatagramSize {
		panic(fmt.Sprintf("host %s sent %d bytes; MaxDatagramSize is %d",
			source.Name(), len(datagram), machine.MaxDatagramSize))
	}
	source.counters.PacketsSent++
	source.counters.BytesSent += int64(len(datagram))
	const fnvPrime = 0x100000001b3
	local := source.shard
	local.fingerprint = (local.fingerprint ^ uint64(local.now) ^ uint64(source.index)<<40 ^ uint64(len(datagram))<<20) *
		fnvPrime

	source.chargeHandshake(datagram)
	limitWait, isWithinLimit := source.PacketLimit.Transmit(local.now)
	tunnelWait, fitsTunnel := source.Tunnel.transmit(local.now)
	delay := n.BaseDelay + max(source.chargeCost(1), limitWait+tunnelWait)
	if !isWithinLimit || !fitsTunnel {
		return
	}
	destination := n.findDestination(address)
	if destination == nil || n.blockCounts[route{source, destination}] > 0 {
		if source.Access != nil {
			source.passUplink(address, len(datagram)) // It still uses the radio and opens the NAT.
		}
		return
	}
	if n.Filter != nil {
		datagram = append([]byte(nil), datagram...)
		if !n.Filter(Packet{source, destination, datagram}) {
			return
		}
	}
	if source.config.Site != destination.config.Site {
		delay += n.SiteDelay
	}
	upstream, sourceAddress := source.passUplink(address, len(datagram))
	for _, uplinkDelay := range upstream.Delays[:upstream.Count] {
		linkTime := local.now + delay + uplinkDelay
		if destination.shard == local {
			destination.passDownlink(sourceAddress, address, datagram, linkTime)
		} else {
			local.outbox = append(local.outbox, queueEntry{
				time: linkTime, host: destination, event: local.copyDatagram(sourceAddress, address, datagram),
			})
		}
	}
}

// passDownlink schedules the arrivals of a datagram that reaches the host's link at linkTime.
func (h *Host) passDownlink(source, destination netip.AddrPort, datagram []byte, linkTime time.Duration) {
	if h.Access == nil && h.PacketLimit.PacketsPerSecond == 0 {
		h.scheduleArrivals(h.Downlink.Transmit(), source, destination, datagram, linkTime)
		return
	}
	// Both have state, so they must see the datagrams in the order of their linkTime.
	arrival := h.shard.copyDatagram(source, destination, datagram)
	arrival.isAtAccess = true
	h.shard.queue.push(queueEntry{time: linkTime, host: h, event: arrival})
}

func (h *Host) scheduleArrivals(
	downstream netem.Delivery, source, destination netip.AddrPort, datagram []byte, linkTime time.Duration,
) {
	for _, delay := range downstream.Delays[:downstream.Count] {
		h.shard.queue.push(queueEntry{
			time: linkTime + delay, host: h, event: h.shard.copyDatagram(source, destination, datagram),
		})
	}
}

func (s *shard) copyDatagram(source, destination netip.AddrPort, datagram []byte) *event {
	var arrival *event
	if lastIndex := len(s.freeEvents) - 1; lastIndex >= 0 {
		arrival, s.freeEvents = s.freeEvents[lastIndex], s.freeEvents[:lastIndex]
	} else {
		arrival = new(event)
	}
	arrival.source, arrival.destination, arrival.isAtAccess = source, destination, false
	arrival.datagram = append(arrival.datagram[:0], datagram...)
	return arrival
}
