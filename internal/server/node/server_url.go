package node

import (
	"net/netip"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/network/transport"
)

// serveServerURLs tells handsets the URL of the server that has a UDP address. Other addresses get no response.
func serveServerURLs(endpoint *transport.Endpoint, ring *overlay.Overlay) {
	handleRequest := func(session *transport.Session, payload []byte) {
		address, err := netip.ParseAddrPort(string(payload))
		if err != nil {
			endpoint.CountDrop(transport.DropMalformed)
			return
		}
		for _, member := range ring.Members() {
			if member.Address == address && member.URL != "" && ring.IsAlive(member.ID) {
				session.Send(wire.KindServerURLResponse, []byte(address.String()+" "+member.URL))
				return
			}
		}
	}
	endpoint.Handle(wire.KindServerURLRequest, transport.FromHandsets, handleRequest)
}
