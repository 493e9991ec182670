package incident_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/testing/directorytest"
	"ringtalk/internal/testing/knownissue"
)

func addToStormByName(s *directorytest.Simulation, handset string) {
	_, err := s.ChangeIncident((*directoryservice.Service).ExtendIncident, "dana", directory.IncidentSpec{Name: "storm", Handsets: []string{handset}})
	require.NoError(s.T, err)
	s.RunFor(time.Second)
}

func TestMemberThatIsSelectedAgainByNameStaysAndFollowsItsGroup(t *testing.T) {
	s := directorytest.StartStormIncident(t)
	addToStormByName(s, "ann")
	for _, isReceiveOnly := range []bool{true, false, true} {
		s.PutGroup("north", directory.MemberSpec{Name: "ann", ReceiveOnly: isReceiveOnly})
		assert.Equal(t, map[string]bool{"ann": isReceiveOnly, "bob": false, "cy": false}, s.FetchStormRestrictions())
		addToStormByName(s, "ann")
	}
	s.ChangeGroups(directory.GroupChange{Name: "north", RemovedMembers: []string{"ann", "bob"}})
	assert.Contains(t, s.FetchStormRestrictions(), "ann")
	assert.NotContains(t, s.FetchStormRestrictions(), "bob")
}

func TestMemberThatOnlyItsNameSelectsFollowsARestrictionInItsGroup(t *testing.T) {
	s := directorytest.StartStormIncident(t)
	require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Name: "dee"}))
	s.PutGroup("west", directory.NewMembers("dee")...)
	s.RunFor(time.Second)
	addToStormByName(s, "dee")
	s.PutGroup("west", directory.MemberSpec{Name: "dee", ReceiveOnly: true})
	isReceiveOnly := s.FetchStormRestrictions()
	require.Contains(t, isReceiveOnly, "dee")
	knownissue.ExpectFailure(t, "inv-permission-order", func(t knownissue.T) { assert.True(t, isReceiveOnly["dee"]) })
}
