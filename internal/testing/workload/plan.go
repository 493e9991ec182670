package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

const (
	// BeforeStart is the join time of an initial membership.
	BeforeStart time.Duration = math.MinInt64 / 2
	// Never is the departure time of a handset that relay churn does not remove.
	Never time.Duration = math.MaxInt64
)

// Plan is a workload with all its random choices made. Times count from the start of the load, and
// servers, handsets, groups and sites are referred to by index.
type Plan struct {
	Workload *Workload
	// Servers holds the initial servers, followed by those that faults add.
	Servers []Server
	// Handsets holds the initial handsets, followed by the relays that join through churn.
	Handsets []Handset
	// Groups holds the standing groups by rank, followed by the incidents and the broadcast groups.
	Groups []Group
	// Presses and Departures are ordered by time.
	Presses    []Press
	Departures []Departure
	// Calls is ordered by time.
	Calls []Call
}

// Server is one server of the plan.
type Server struct {
	Name string
	Site int
	// AddedByFault is the index of the fault that starts the server, or -1 for an initial server.
	AddedByFault int
}

// Handset is one simulated handset.
type Handset struct {
	Name     string
	Site     int
	CanRelay bool
	// IsPage selects an emulated browser page. It relays nothing, but takes part in the churn if CanRelay.
	IsPage      bool
	Memberships []Membership
	// StartAt is BeforeStart for an initial handset.
	StartAt  time.Duration
	DepartAt time.Duration
}

// Membership says when a handset asks to join a group.
type Membership struct {
	Handset int
	Group   int
	JoinAt  time.Duration
}

// Group is one standing or incident group.
type Group struct {
	Name        string
	IsIncident  bool
	IsBroadcast bool
	// CreateAt is BeforeStart for a standing group.
	CreateAt time.Duration
	// Members is ordered by join time.
	Members           []Membership
	RequestsPerSecond float64
	OrderFraction     float64
}

// Each aspect of the plan has its own random stream, so that changing one key, such as
// relay_fraction, leaves the other choices as they were.
const (
	relayStream uint64 = iota
	membershipStream
	incidentStream
	churnStream
	pressStream
	firstFaultStream
	// These follow the streams of all faults.
	broadcastStream = 1 << 32
	orderStream     = broadcastStream + 1
	callStream      = broadcastStream + 2
)

// NewPlan expands a workload that Parse returned.
func NewPlan(workload *Workload) *Plan {
	plan := &Plan{Workload: workload}
	plan.planServers()
	plan.planHandsets()
	plan.planStandingGroups()
	plan.planIncidents()
	plan.planBroadcasts()
	plan.planChurn()
	plan.planPresses()
	plan.planCalls()
	return plan
}

// FormatSiteName returns the name of the site with the given index.
func FormatSiteName(site int) string { return fmt.Sprintf("site-%d", site+1) }

// NewFaultRandom returns the random source that selects the targets of one fault.
func (p *Plan) NewFaultRandom(faultIndex int) *rand.Rand {
	return p.newRandom(firstFaultStream + uint64(faultIndex))
}

func (p *Plan) newRandom(stream uint64) *rand.Rand {
	const streamMultiplier = 0x9e3779b97f4a7c15
	return rand.New(rand.NewPCG(uint64(p.Workload.Seed), (stream+1)*streamMultiplier))
}

func (p *Plan) planServers() {
	addServer := func(site, faultIndex int) {
		name := fmt.Sprintf("server-%d", len(p.Servers)+1)
		p.Servers = append(p.Servers, Server{Name: name, Site: site % p.Workload.Sites, AddedByFault: faultIndex})
	}
	for index := range p.Workload.Servers {
		addServer(index, -1)
	}
	for faultIndex, fault := range p.Workload.Faults {
		if fault.Action != ActionAdd {
			continue
		}
		site := len(p.Servers)
		for range fault.Count {
			addServer(site, faultIndex)
			if fault.Target != TargetSite {
				site++
			}
		}
	}
}

func (p *Plan) planHandsets() {
	for index := range p.Workload.Handsets {
		p.addHandset(index%p.Workload.Sites, BeforeStart)
	}
	udpCount := int(math.Round((1 - p.Workload.PageFraction) * float64(len(p.Handsets))))
	for rank, index := range p.newRandom(relayStream).Perm(len(p.Handsets)) {
		p.Handsets[index].CanRelay, p.Handsets[index].IsPage = rank < p.Workload.countRelays(), rank >= udpCount
	}
}

func (p *Plan) addHandset(site int, startAt time.Duration) (index int) {
	index = len(p.Handsets)
	name := fmt.Sprintf("handset-%d", index+1)
	p.Handsets = append(p.Handsets, Handset{Name: name, Site: site, StartAt: startAt, DepartAt: Never})
	return index
}

func (p *Plan) addMembership(membership Membership) {
	handset, group := &p.Handsets[membership.Handset], &p.Groups[membership.Group]
	handset.Memberships = append(handset.Memberships, membership)
	group.Members = append(group.Members, membership)
}
