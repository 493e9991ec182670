package quality

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"ringtalk/internal/base/quality"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/method"
	"ringtalk/internal/network/transport"
)

// connectionsMethod takes the name of a handset.
const connectionsMethod method.Name[string, []Connection] = "connections"

const (
	// A server remembers at least the latest historyGenerationSize handsets, and at most twice as many.
	historyGenerationSize = 1 << 15
	maxConnectionCount    = 8
	// connectionTimeout is the time without a registration request after which a new Connection starts.
	connectionTimeout = 45 * time.Second
)

// Connection is a period in which a handset was registered with one server, from one address.
type Connection struct {
	Server  string         `json:"server"`
	Address netip.AddrPort `json:"address"`
	// Transport is udp, tunnel, browser, or unknown for a handset that sends no reports.
	Transport   string    `json:"transport"`
	FirstSeenAt time.Time `json:"first_seen_at"`
	LastSeenAt  time.Time `json:"last_seen_at"`
	// The counts are those that the handset reported in this period. They cover all of its sessions.
	DatagramsReceived uint64 `json:"datagrams_received"`
	DatagramsMissing  uint64 `json:"datagrams_missing"`
	BurstCount        uint64 `json:"burst_count"`
	MissedBurstCount  uint64 `json:"missed_burst_count"`
}

type handsetHistory struct {
	// intervalIDs has the latest counted intervals, of all runs and gateways of the handset.
	intervalIDs [16]uint64
	// connections starts with the one that was seen last.
	connections []Connection
}

// historyTable discards the histories that were not used for a whole generation.
type historyTable struct{ current, previous map[wire.ID]*handsetHistory }

func (t *historyTable) getOrCreate(handset wire.ID) *handsetHistory {
	if t.current[handset] == nil {
		history := cmp.Or(t.previous[handset], &handsetHistory{})
		if len(t.current) == historyGenerationSize {
			t.current, t.previous = map[wire.ID]*handsetHistory{}, t.current
		}
		t.current[handset] = history
	}
	return t.current[handset]
}

func (h *handsetHistory) observeConnection(session *transport.Session, report *wire.QualityReport, now time.Time) {
	latest := Connection{Address: session.RemoteAddress(), Transport: "udp", FirstSeenAt: now}
	switch {
	case session.Peer().IsDelegated:
		latest.Transport = "browser"
	case report == nil:
		latest.Transport = "unknown"
	case report.UsesTunnel:
		latest.Transport = "tunnel"
	}
	index := slices.IndexFunc(h.connections, func(known Connection) bool {
		isSamePath := known.Address == latest.Address && known.Transport == latest.Transport
		return isSamePath && now.Sub(known.LastSeenAt) < connectionTimeout
	})
	if index >= 0 {
		latest = h.connections[index]
		h.connections = slices.Delete(h.connections, index, index+1)
	}
	latest.LastSeenAt = now
	h.connections = slices.Insert(h.connections[:min(len(h.connections), maxConnectionCount-1)], 0, latest)
}

func (h *handsetHistory) addInterval(id uint64, counters quality.Counters) (isNew bool) {
	if slices.Contains(h.intervalIDs[:], id) {
		return false
	}
	copy(h.intervalIDs[1:], h.intervalIDs[:])
	h.intervalIDs[0] = id
	if len(h.connections) > 0 {
		latest := &h.connections[0]
		latest.DatagramsReceived += counters[quality.DatagramsReceived]
		latest.DatagramsMissing += counters[quality.DatagramsMissing]
		latest.BurstCount += counters[quality.Bursts]
		latest.MissedBurstCount += counters[quality.MissedBursts]
	}
	return true
}

func (s *Service) listConnections(handset string) ([]Connection, error) {
	id := wire.HandsetID(handset)
	return cmp.Or(s.histories.current[id], s.histories.previous[id], &handsetHistory{}).connections, nil
}

// FetchConnections asks the live replicas of a handset's record for its connections, the latest first.
func (s *Service) FetchConnections(handset string, done func([]Connection)) {
	servers := s.Overlay.LocateRange(wire.HandsetID(handset).Range(s.Overlay.RangeCount())).ListVoters()
	servers = slices.DeleteFunc(servers, func(server wire.ID) bool { return !s.Overlay.IsAlive(server) })
	connectionsMethod.CallAll(s.Methods, servers, handset, func(results map[wire.ID][]Connection) {
		var connections []Connection
		for _, server := range servers {
			for _, connection := range results[server] {
				connection.Server = s.Overlay.GetServerName(server)
				connections = append(connections, connection)
			}
		}
		slices.SortStableFunc(connections, func(a, b Connection) int { return b.LastSeenAt.Compare(a.LastSeenAt) })
		done(connections)
	})
}
