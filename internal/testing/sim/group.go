package sim

import (
	"fmt"
	"slices"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/overlay"
)

// Group is a talk group.
type Group struct {
	Name        string
	IsIncident  bool
	IsBroadcast bool
	// Members names the handsets that may join.
	Members []string
}

// CreateGroup stores a group of members, and runs until all of them receive it.
func (c *Cluster) CreateGroup(name string, isIncident bool, members []*Handset) (*Group, error) {
	return c.createGroup(&Group{Name: name, IsIncident: isIncident}, members)
}

func (c *Cluster) createGroup(group *Group, members []*Handset) (*Group, error) {
	group.Members = listNames(members)
	if err := c.StoreGroups(group); err != nil {
		return nil, err
	}
	for _, member := range members {
		member.JoinGroup(group)
	}
	return group, c.waitForSubscriptions(members)
}

// StoreGroups stores the definitions of groups, and runs until that has succeeded.
func (c *Cluster) StoreGroups(groups ...*Group) error {
	const batchSize = 200
	pendingCount := 0
	for batch := range slices.Chunk(groups, batchSize) {
		pendingCount++
		c.beginStoringGroups(batch, func() { pendingCount-- })
	}
	if !c.WaitUntil(func() bool { return pendingCount == 0 }, setupTimeout) {
		return fmt.Errorf("%d groups are not all stored after %v", len(groups), setupTimeout)
	}
	return nil
}

// beginStoringGroups stores groups and calls done.
func (c *Cluster) beginStoringGroups(groups []*Group, done func()) {
	var changes []directory.GroupChange
	for _, group := range groups {
		changes = append(changes, group.buildChange())
	}
	c.beginOperation(newGroupOperation(changes...), done)
}

func (g *Group) buildChange() directory.GroupChange {
	change := directory.GroupChange{Name: g.Name, IsIncident: g.IsIncident, Members: directory.NewMembers(g.Members...)}
	if g.IsBroadcast {
		change.IsBroadcast = new(true)
	}
	return change
}

func (c *Cluster) waitForSubscriptions(handsets []*Handset) error {
	isComplete := func() bool {
		for len(handsets) > 0 && handsets[0].IsReceiving() {
			handsets = handsets[1:]
		}
		return len(handsets) == 0
	}
	if !c.WaitUntil(isComplete, setupTimeout) {
		return fmt.Errorf("%s does not receive all of its groups after %v", handsets[0].Name(), setupTimeout)
	}
	return nil
}

// GetRangeID returns the range that contains group.
func (c *Cluster) GetRangeID(group *Group) wire.RangeID {
	return wire.GroupID(group.Name).Range(c.config.RangeCount)
}

// LocateRange returns the newest descriptor of the range that any server has.
func (c *Cluster) LocateRange(rangeID wire.RangeID) overlay.RangeDescriptor {
	newest := c.Servers[0].Node.Overlay.LocateRange(rangeID)
	for _, server := range c.Servers[1:] {
		if descriptor := server.Node.Overlay.LocateRange(rangeID); descriptor.Supersedes(newest) {
			newest = descriptor
		}
	}
	return newest
}

// ListReplicas returns the voters of the group's range, with the latest controller first.
func (c *Cluster) ListReplicas(group *Group) []*Server {
	descriptor := c.LocateRange(c.GetRangeID(group))
	voters := descriptor.ListVoters()
	replicas := selectElements(c.Servers, func(server *Server) bool { return slices.Contains(voters, server.ID) })
	isLeader := func(server *Server) bool { return server.ID == descriptor.Leader }
	if index := slices.IndexFunc(replicas, isLeader); index > 0 {
		replicas[0], replicas[index] = replicas[index], replicas[0]
	}
	return replicas
}

// FindController returns the latest controller of group.
func (c *Cluster) FindController(group *Group) *Server { return c.ListReplicas(group)[0] }

// FindTalker returns the handset that holds the floor of group, or nil.
func (c *Cluster) FindTalker(group *Group) *Handset {
	for _, candidate := range c.Handsets {
		if press := candidate.user.FindPress(group.Name); press != nil && press.IsGranted() {
			return candidate
		}
	}
	return nil
}

func listNames[T interface{ Name() string }](nodes []T) []string {
	var names []string
	for _, node := range nodes {
		names = append(names, node.Name())
	}
	return names
}
