package overlay

import (
	"fmt"
	"net/netip"

	"ringtalk/internal/base/wire"
)

// State is what a server has announced about itself. The values are sent and stored.
type State uint32

// A state that this version does not know has the effect of StateStopping.
const (
	// StateActive accepts replicas, leadership and subscribers.
	StateActive State = iota
	// StateStopping keeps its replicas, and hands over leadership and subscribers for a restart.
	StateStopping
	// StateDraining hands over everything.
	StateDraining
	// StateLeft holds nothing and is no longer part of the ring.
	StateLeft
)

// String returns the name that operators see.
func (s State) String() string {
	if s > StateLeft {
		return fmt.Sprintf("state_%d", uint32(s))
	}
	return [...]string{"active", "stopping", "draining", "left"}[s]
}

// Member is one server in the membership table.
type Member struct {
	// ID is wire.ServerID(Name).
	ID   wire.ID
	Name string
	Site string
	// Address is the server's UDP address. It is invalid for a founder whose address is unknown.
	Address netip.AddrPort
	// URL is the base URL of the server's HTTP listener, or empty.
	URL string
	// BootID changes with every start. It is zero for a founder that has not announced itself.
	BootID uint64
	State  State
	// Version orders the records of one server.
	Version uint64
	// IsFailed means that the server has been unreachable or stalled for the hold-down period.
	// Placement excludes it until it returns.
	IsFailed bool
	// LossNumber is zero unless the server was removed without a drain. A later such loss has a higher number,
	// which is at least the Unix time of the removal.
	LossNumber uint64
	// RepairedLossNumber is the latest loss after which the server has had a second copy of all its recordings.
	RepairedLossNumber uint64
	// AwaitsCopies says that the server has lost recordings which a peer has not replaced yet.
	AwaitsCopies bool
	// DoubleLossAtS is the latest Unix time known to the server at which an erased store found that a record may have
	// lost its other copy too, or zero.
	DoubleLossAtS uint64
	// CertificateIssuedAtS dates, in Unix seconds, the certificate with which the server announced the record.
	// Protocol version 3 sets it only for StateLeft.
	CertificateIssuedAtS int64
	DrainRequest         DrainRequest
	// Capacity is the datagrams per second that the server can carry, or zero if it has announced none.
	Capacity uint32
}

// isPlaceable reports whether the member should hold replicas.
func (m *Member) isPlaceable() bool {
	return !m.State.IsLeaving() && !m.IsFailed
}

const (
	maxMemberFieldSize = 255
	// maxMemberVersion allows for every later increment.
	maxMemberVersion = 1 << 62
)

func encodeMember(entry *memberEntry) *wire.OverlayMember {
	record := &wire.OverlayMember{
		Name: entry.Name, Site: entry.Site, Url: entry.URL, BootId: entry.BootID,
		State: uint32(entry.State), Version: entry.Version, IsReportedFailed: entry.isReportedFailed(),
		LossNumber: entry.LossNumber, RepairedLossNumber: entry.RepairedLossNumber, AwaitsCopies: entry.AwaitsCopies,
		CertificateIssuedAtS: entry.CertificateIssuedAtS, Capacity: entry.Capacity, DoubleLossAtS: entry.DoubleLossAtS,
		DrainRequestVersion: entry.DrainRequest.Version, IsDrainRequested: entry.DrainRequest.IsDraining,
	}
	if entry.Address.IsValid() {
		record.Address, _ = entry.Address.MarshalBinary() // It never fails.
	}
	return record
}

func decodeMember(record *wire.OverlayMember) (member Member, isValid bool) {
	member = Member{
		ID: wire.ServerID(record.Name), Name: record.Name, Site: record.Site, URL: record.Url,
		BootID: record.BootId, State: State(record.State), Version: record.Version,
		LossNumber: record.LossNumber, RepairedLossNumber: record.RepairedLossNumber, AwaitsCopies: record.AwaitsCopies,
		CertificateIssuedAtS: record.CertificateIssuedAtS, Capacity: record.Capacity, DoubleLossAtS: record.DoubleLossAtS,
		DrainRequest: DrainRequest{Version: record.DrainRequestVersion, IsDraining: record.IsDrainRequested},
	}
	if len(record.Address) > 0 && member.Address.UnmarshalBinary(record.Address) != nil {
		return Member{}, false
	}
	longestField := max(len(record.Name), len(record.Site), len(record.Url), len(record.Address))
	return member, record.Name != "" && longestField <= maxMemberFieldSize &&
		max(record.Version, record.DrainRequestVersion) < maxMemberVersion
}
