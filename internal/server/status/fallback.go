package status

import (
	"slices"

	"ringtalk/internal/base/wire"
)

// FallbackGroup describes a fallback group of one site, or of a server in it.
type FallbackGroup struct {
	Site string `json:"site"`
	Name string `json:"name"`
	// Range is the pinned range that stores it.
	Range Range `json:"range"`
	// HasMajority is also false if the reporting server does not reach the site, in which the group may be in use.
	HasMajority bool `json:"has_majority"`
}

// listAvailablePinnedRanges returns the pinned ranges whose leader and majority this server's replica reaches.
func (s *Service) listAvailablePinnedRanges() []wire.RangeID {
	return slices.DeleteFunc(s.Overlay.ListPinnedRanges(), func(rangeID wire.RangeID) bool {
		local := s.Host.GetRange(rangeID)
		if local == nil {
			return true
		}
		hasMajority, _ := s.AssessRange(local)
		return !hasMajority
	})
}

// describeFallbackGroups lists those of each site in order of preference.
func (s *Service) describeFallbackGroups(sites []string, reports map[wire.ID]report) []FallbackGroup {
	groups := []FallbackGroup{}
	for _, site := range sites {
		for _, name := range s.Overlay.ListFallbackGroups(site) {
			rangeID := wire.GetPinnedRange(name)
			isUnhealthy := func(id wire.ID) bool { return !slices.Contains(reports[id].Available, rangeID) }
			description := s.describeRange(rangeID, isUnhealthy)
			groups = append(groups, FallbackGroup{
				Site: site, Name: name, Range: description,
				HasMajority: 2*len(description.Unhealthy) < len(description.Voters),
			})
		}
	}
	return groups
}
