package transport

import (
	"encoding/binary"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"ringtalk/internal/base/machine"
)

const (
	// A session list is its version, and then address[16] port[2] index[4] per session, big-endian.
	sessionListVersion   = 1
	sessionListEntrySize = 22
	// Each hint causes a handshake, so hints are paced.
	hintsPerRound = 10
	hintInterval  = 10 * time.Millisecond
)

// ExportHandsetSessions returns what ReportLostSessions needs after a restart. It contains no key.
func (e *Endpoint) ExportHandsetSessions() []byte {
	list := []byte{sessionListVersion}
	for _, index := range slices.Sorted(maps.Keys(e.keysByIndex)) {
		if keys := e.keysByIndex[index]; keys == keys.session.newestKeys && keys.session.OutlivesProcess() {
			address := keys.session.address.Addr().As16()
			list = binary.BigEndian.AppendUint16(append(list, address[:]...), keys.session.address.Port())
			list = binary.BigEndian.AppendUint32(list, index)
		}
	}
	return list
}

// OutlivesProcess reports whether the peer is a handset that a restart of this process leaves with a lost session.
func (s *Session) OutlivesProcess() bool {
	return !s.peer.IsServer() && !machine.IsInProcess(s.address)
}

// ReportLostSessions tells the peers in list that their sessions are unknown, so that they repeat
// the handshake now. A silent listener would otherwise not notice until its next refresh.
func (e *Endpoint) ReportLostSessions(list []byte) error {
	if len(list)%sessionListEntrySize != 1 || list[0] != sessionListVersion {
		return fmt.Errorf("a session list of %d bytes is not of format version %d", len(list), sessionListVersion)
	}
	e.sendHints(list[1:])
	return nil
}

func (e *Endpoint) sendHints(entries []byte) {
	e.hasPendingHints = true
	size := min(len(entries), hintsPerRound*sessionListEntrySize)
	e.env.Scheduler.AfterFunc(hintInterval, func() {
		if e.HasHandshakeBacklog() {
			size = 0
		}
		for entry := range slices.Chunk(entries[:size], sessionListEntrySize) {
			address := netip.AddrPortFrom(netip.AddrFrom16([16]byte(entry)).Unmap(),
				binary.BigEndian.Uint16(entry[16:]))
			e.sendDatagram(address, appendPrefix(nil, packetUnknownSession, binary.BigEndian.Uint32(entry[18:])))
		}
		if e.hasPendingHints = size < len(entries); e.hasPendingHints {
			e.sendHints(entries[size:])
		}
	})
}
