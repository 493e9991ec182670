package status

import (
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/method"
)

// treeNodeMethod takes the name of a group.
const treeNodeMethod method.Name[string, treeReport] = "tree_node"

type treeReport struct {
	Node TreeNode `json:"node"`
	// MemberCount comes from the local replica. It is zero on any other server.
	MemberCount int `json:"member_count"`
}

// FetchGroupTree sets only Name, Range, Controller and Tree. It needs no majority, does not check
// that the group exists, and costs the same for any number of members per fan-out server.
func (s *Service) FetchGroupTree(name string, done func(Group)) {
	status := s.newGroupStatus(directory.GroupInfo{Name: name})
	s.fillTree(status, func() { done(*status) })
}

// fillTree asks the replicas, and then the fan-out servers that the group's size implies.
func (s *Service) fillTree(status *Group, done func()) {
	descriptor := s.Overlay.LocateRange(status.Range.ID)
	s.appendTreeNodes(status, descriptor.ListServers(), "follower", func(memberCount int) {
		var servers []wire.ID
		for _, member := range s.Forwarder.ListFanoutServers(wire.GroupID(status.Name), memberCount) {
			if !descriptor.HasReplica(member.ID) {
				servers = append(servers, member.ID)
			}
		}
		s.appendTreeNodes(status, servers, "fanout", func(int) { done() })
	})
}

func (s *Service) appendTreeNodes(status *Group, servers []wire.ID, role string, done func(memberCount int)) {
	treeNodeMethod.CallAll(s.Methods, servers, status.Name, func(reports map[wire.ID]treeReport) {
		memberCount := 0
		for _, id := range servers {
			member, _ := s.Overlay.GetMember(id)
			node := reports[id].Node
			node.Server, node.Site, node.Role = s.Overlay.GetServerName(id), member.Site, role
			if node.Server == status.Controller {
				node.Role = "controller"
			}
			status.Tree, memberCount = append(status.Tree, node), max(memberCount, reports[id].MemberCount)
		}
		done(memberCount)
	})
}

func (s *Service) describeTreeNode(name string) (treeReport, error) {
	result := treeReport{
		Node: TreeNode{IsReachable: true, GroupDescription: s.Forwarder.DescribeGroup(wire.GroupID(name))},
	}
	if group := s.Directory.GetGroup(wire.GroupID(name)); group != nil {
		result.MemberCount = group.MemberCount()
	}
	return result, nil
}
