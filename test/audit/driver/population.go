package driver

import (
	"fmt"
	"time"

	"ringtalk/test/audit/record"
)

const (
	incidentGroup = record.IncidentGroup
	incidentTag   = "responder"
	// busiestGroup always has a queue, and has the members whose permissions are tested.
	busiestGroup    = "group-0"
	busiestMaxBurst = 2 * time.Second
	defaultMaxBurst = time.Minute
	// responderRelayRatio is the number of incident members per relay.
	responderRelayRatio = 8

	outsiderName    = "outsider"     // Joins and presses, and is never a member.
	receiveOnlyName = "receive-only" // Presses, and may only listen.
	removedName     = "removed"      // Is removed and added repeatedly.
	revokedName     = "revoked"      // Is revoked halfway through the run.
)

// member is one handset of the roster, or the outsider.
type member struct {
	name  string
	group string
	// meanIdleTime is the mean time between its presses in group.
	meanIdleTime time.Duration
	isResponder  bool
	isRelay      bool
	isDispatcher bool
}

// buildPopulation returns groups whose sizes and press rates fall with their index.
func buildPopulation(config Config) []member {
	var members []member
	for groupIndex := range config.GroupCount {
		for range 3 + 14/(1+groupIndex) {
			members = append(members, member{
				name: fmt.Sprintf("crew-%d", len(members)), group: fmt.Sprintf("group-%d", groupIndex),
				meanIdleTime: 4*time.Second + time.Duration(groupIndex)*time.Second/2,
				isResponder:  len(members) < config.IncidentSize,
			})
		}
	}
	for index := range config.IncidentSize / responderRelayRatio {
		members = append(members, member{name: fmt.Sprintf("relay-%d", index), isResponder: true, isRelay: true})
	}
	for _, name := range []string{outsiderName, receiveOnlyName, removedName, revokedName} {
		members = append(members, member{name: name, group: busiestGroup, meanIdleTime: 4 * time.Second})
	}
	for index := range config.Sites { // Consecutive members are in different sites.
		members = append(members, member{name: fmt.Sprintf("dispatcher-%d", index), isDispatcher: true})
	}
	return members
}

// formatRosterRow returns the cells name, role, groups, receive_only_groups and tags.
func (m member) formatRosterRow() string {
	role, groups, receiveOnlyGroups, tags := "crew", m.group, "", ""
	switch {
	case m.isDispatcher:
		role = "dispatcher"
	case m.name == outsiderName:
		groups = ""
	case m.name == receiveOnlyName:
		groups, receiveOnlyGroups = "", m.group
	case m.isResponder:
		tags = incidentTag
	}
	return fmt.Sprintf("%s,%s,%s,%s,%s\n", m.name, role, groups, receiveOnlyGroups, tags)
}
