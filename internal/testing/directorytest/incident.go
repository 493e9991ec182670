package directorytest

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/testing/sim"
)

// StartStormIncident opens the incident storm for the groups north (ann and bob) and south (cy).
func StartStormIncident(t *testing.T) *Simulation {
	s := StartSimulation(t, 1, 0)
	for _, name := range []string{"ann", "bob", "cy"} {
		require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Name: name}))
	}
	s.PutGroup("north", directory.NewMembers("ann", "bob")...)
	s.PutGroup("south", directory.NewMembers("cy")...)
	require.NoError(t, s.OpenIncident(directory.IncidentSpec{Name: "storm", Groups: []string{"north", "south"}}))
	s.RunFor(time.Second)
	return s
}

// AddStormSources adds groups to the incident "storm".
func (s *Simulation) AddStormSources(groups ...string) {
	_, err := s.ChangeIncident(
		(*directoryservice.Service).ExtendIncident,
		"dana",
		directory.IncidentSpec{Name: "storm", Groups: groups},
	)
	require.NoError(s.T, err)
}

// FetchStormRestrictions returns ReceiveOnly for each member of storm, after the 5 s that a change may take.
func (s *Simulation) FetchStormRestrictions() map[string]bool {
	s.RunFor(5 * time.Second)
	isReceiveOnly := map[string]bool{}
	for _, member := range s.FetchMembers("storm") {
		isReceiveOnly[member.Name] = member.ReceiveOnly
	}
	return isReceiveOnly
}

type incidentOperation func(*directoryservice.Service, string, directory.IncidentSpec, func(directory.IncidentChange, error))

// ChangeIncident runs operation on behalf of actor.
func (s *Simulation) ChangeIncident(
	apply incidentOperation, actor string, spec directory.IncidentSpec,
) (change directory.IncidentChange, err error) {
	err = CallDirectory(s, func(d *directoryservice.Service, done func(error)) {
		apply(d, actor, spec, func(result directory.IncidentChange, err error) {
			change = result
			done(err)
		})
	})
	return change, err
}

// CloseStorm closes the incident "storm".
func (s *Simulation) CloseStorm(actor string) error {
	return CallDirectory(s, func(d *directoryservice.Service, done func(error)) { d.CloseIncident(actor, "storm", done) })
}

// OpenIncident opens an incident as the dispatcher "dana".
func (s *Simulation) OpenIncident(spec directory.IncidentSpec) error {
	_, err := s.ChangeIncident((*directoryservice.Service).OpenIncident, "dana", spec)
	return err
}

// FetchIncident reads an open incident.
func (s *Simulation) FetchIncident(name string) directory.IncidentInfo {
	return CallDirectory(s, func(d *directoryservice.Service, done func(directory.IncidentInfo)) {
		d.FetchIncident(name, func(incident directory.IncidentInfo, err error) {
			assert.NoError(s.T, err)
			done(incident)
		})
	})
}

// RequireIncidentCount waits until each healthy handset's profile has that many incidents.
func (s *Simulation) RequireIncidentCount(expectedCount int, timeout time.Duration) {
	s.T.Helper()
	start := s.Now()
	require.True(s.T, s.WaitUntil(func() bool {
		return !slices.ContainsFunc(s.Handsets, func(h *sim.Handset) bool {
			return h.IsHealthy() && len(h.Core.Profile().Incidents) != expectedCount
		})
	}, timeout))
	s.T.Logf("all handsets have %d incidents after %s", expectedCount, s.Now()-start)
}
