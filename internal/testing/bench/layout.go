package bench

import (
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"strconv"

	"ringtalk/internal/deployment"
	"ringtalk/internal/testing/workload"
)

// Layout assigns a workload's handsets and servers to hosts. Each list is cut into equal
// consecutive parts, one per site.
type Layout struct {
	// GeneratorHosts run the handsets. The first is the reference clock and creates the groups.
	GeneratorHosts []string `json:"generator_hosts"`
	// ServerHosts is empty for a run against an existing cluster.
	ServerHosts []string `json:"server_hosts"`
	// BasePort is the port of the reference clock. Server n listens on BasePort+n.
	BasePort int `json:"base_port"`
}

func (l Layout) listHosts() []string { return slices.Concat(l.GeneratorHosts, l.ServerHosts) }

func checkHostList(role string, hosts []string, siteCount int) error {
	if len(hosts) < siteCount || slices.Contains(hosts, "") {
		return fmt.Errorf("the list of %s hosts is %q, expected at least one name for each of the %d sites", role, hosts, siteCount)
	}
	return nil
}

func (l Layout) validateServers(plan *workload.Plan) error {
	if l.BasePort < 1 || l.BasePort+len(plan.Servers) > math.MaxUint16 {
		return fmt.Errorf("base port is %d, expected 1 to %d", l.BasePort, math.MaxUint16-len(plan.Servers))
	}
	return checkHostList("server", l.ServerHosts, plan.Workload.Sites)
}

func (l Layout) validate(plan *workload.Plan, hostIndex int) error {
	if err := checkHostList("generator", l.GeneratorHosts, plan.Workload.Sites); err != nil {
		return err
	}
	if hostCount := len(l.listHosts()); hostIndex < 0 || hostIndex >= hostCount {
		return fmt.Errorf("host index is %d, expected 0 to %d", hostIndex, hostCount-1)
	}
	if len(l.ServerHosts) > 0 {
		return l.validateServers(plan)
	}
	if slices.ContainsFunc(plan.Workload.Faults, func(fault workload.Fault) bool { return !fault.AffectsHandsets() }) {
		return errors.New("the workload has server faults, but the list of server hosts is empty")
	}
	return nil
}

// findHostSite returns the site of one of hostCount hosts.
func findHostSite(hostIndex, hostCount, siteCount int) int { return hostIndex * siteCount / hostCount }

// newHostAssigner returns a function that yields the hosts of a site in rotation.
func newHostAssigner(hostCount, siteCount int) func(site int) (hostIndex int) {
	hostsBySite, assignedCounts := make([][]int, siteCount), make([]int, siteCount)
	for hostIndex := range hostCount {
		site := findHostSite(hostIndex, hostCount, siteCount)
		hostsBySite[site] = append(hostsBySite[site], hostIndex)
	}
	return func(site int) int {
		assignedCounts[site]++
		return hostsBySite[site][(assignedCounts[site]-1)%len(hostsBySite[site])]
	}
}

// listHandsets returns the plan indices of one generator host's handsets.
func (l Layout) listHandsets(plan *workload.Plan, hostIndex int) []int {
	assignHost := newHostAssigner(len(l.GeneratorHosts), plan.Workload.Sites)
	var indices []int
	for index, handset := range plan.Handsets {
		if assignHost(handset.Site) == hostIndex {
			indices = append(indices, index)
		}
	}
	return indices
}

// placedServer is a server of the plan on its host.
type placedServer struct {
	deployment.ServerSpec
	// hostIndex is the index in Layout.ServerHosts.
	hostIndex int
	isFounder bool
}

func (l Layout) placeServers(plan *workload.Plan) []placedServer {
	assignHost := newHostAssigner(len(l.ServerHosts), plan.Workload.Sites)
	var servers []placedServer
	for index, server := range plan.Servers {
		hostIndex := assignHost(server.Site)
		address := net.JoinHostPort(l.ServerHosts[hostIndex], strconv.Itoa(l.BasePort+1+index))
		spec := deployment.ServerSpec{Name: server.Name, Site: workload.FormatSiteName(server.Site), Address: address}
		servers = append(servers, placedServer{spec, hostIndex, server.AddedByFault < 0})
	}
	return servers
}
