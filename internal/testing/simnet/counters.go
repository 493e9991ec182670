package simnet

// Counters are the totals of one host over all of its boots, since the last ResetCounters.
type Counters struct {
	PacketsSent, BytesSent, PacketsReceived, BytesReceived int64
	// PacketsDropped counts the datagrams that found the receive buffer of a busy host full.
	PacketsDropped int64
}

// Add adds other to c.
func (c *Counters) Add(other Counters) {
	c.PacketsSent += other.PacketsSent
	c.BytesSent += other.BytesSent
	c.PacketsReceived += other.PacketsReceived
	c.BytesReceived += other.BytesReceived
	c.PacketsDropped += other.PacketsDropped
}

// CountPackets returns the number of packets in both directions.
func (c Counters) CountPackets() int64 { return c.PacketsSent + c.PacketsReceived }

// ResetCounters sets the counters of every host to zero.
func (n *Network) ResetCounters() {
	for _, host := range n.hosts {
		host.counters = Counters{}
	}
}
