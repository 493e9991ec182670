package incident_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/directorytest"
)

const modelTag = "line"

var modelGroups = []string{"north", "south", "weather"}

// permissionLevel is the highest priority at which a member may talk, or one of these constants.
type permissionLevel int

const (
	levelAbsent      permissionLevel = -1
	levelReceiveOnly permissionLevel = 0
	levelUnlimited   permissionLevel = directory.DefaultMaxPriority
)

// modelHandset has a crew's groups and tag, and what the dispatcher has decided about it in the incident storm.
type modelHandset struct {
	name                           string
	groups                         map[string]permissionLevel
	hasTag, isSelected, isExcluded bool
	restriction                    permissionLevel
}

func (h *modelHandset) newMember(level permissionLevel) directory.MemberSpec {
	return directory.MemberSpec{Name: h.name, ReceiveOnly: level == levelReceiveOnly, MaxPriority: int(level)}
}

// deriveLevel applies the rules of docs/administration.md for the incident's groups and tags in isSource.
func (h *modelHandset) deriveLevel(isSource map[string]bool) permissionLevel {
	level, standingLevel := levelAbsent, levelReceiveOnly
	for group, granted := range h.groups {
		if standingLevel = max(standingLevel, granted); isSource[group] {
			level = max(level, granted)
		}
	}
	if level == levelAbsent && h.hasTag && isSource[modelTag] {
		level = standingLevel
	}
	if !h.isSelected || h.isExcluded {
		return levelAbsent
	}
	return min(level, h.restriction)
}

type incidentModel struct {
	*directorytest.Simulation
	random   *rand.Rand
	handsets []*modelHandset
	isSource map[string]bool
}

// addSource opens or extends storm, unless source selects no handset.
func (m *incidentModel) addSource(source string, spec directory.IncidentSpec) {
	selectsHandset := false
	for _, handset := range m.handsets {
		if _, isMember := handset.groups[source]; isMember || handset.hasTag && source == modelTag {
			handset.isSelected, selectsHandset = true, true
		}
	}
	if selectsHandset {
		m.T.Log("select", source)
		m.isSource[source] = true
		require.NoError(m.T, m.OpenIncident(spec))
	}
}

func (m *incidentModel) applyRandomChange() {
	handset, group := m.handsets[m.random.IntN(len(m.handsets))], modelGroups[m.random.IntN(len(modelGroups))]
	level, isMember := permissionLevel(m.random.IntN(4)), handset.deriveLevel(m.isSource) != levelAbsent
	switch choice := m.random.IntN(40); {
	case choice < 12:
		m.T.Log("add", handset.name, "to", group, "with level", level)
		handset.groups[group] = level
		m.PutGroup(group, handset.newMember(level))
	case choice < 24:
		m.T.Log("remove", handset.name, "from", group)
		delete(handset.groups, group)
		m.RemoveGroupMember(group, handset.name)
	case choice < 31:
		tags := []string{}
		if handset.hasTag = !handset.hasTag; handset.hasTag {
			tags = []string{modelTag}
		}
		m.T.Log("give", handset.name, "the tags", tags)
		require.NoError(m.T, m.ChangeHandsets(directory.HandsetChange{Name: handset.name, Tags: tags}))
	case choice < 34:
		m.addSource(group, directory.IncidentSpec{Name: "storm", Groups: []string{group}})
	case choice < 37:
		m.addSource(modelTag, directory.IncidentSpec{Name: "storm", Tags: []string{modelTag}})
	case choice < 39 && isMember && level < handset.deriveLevel(m.isSource):
		m.T.Log("restrict", handset.name, "to level", level)
		handset.restriction = level
		m.PutGroup("storm", handset.newMember(level))
	case choice == 39 && isMember:
		m.T.Log("exclude", handset.name)
		handset.isExcluded = true
		m.RemoveGroupMember("storm", handset.name)
	}
}

func (m *incidentModel) checkMembers() {
	expected, actual := map[string]permissionLevel{}, map[string]permissionLevel{}
	for _, handset := range m.handsets {
		expected[handset.name], actual[handset.name] = handset.deriveLevel(m.isSource), levelAbsent
	}
	for _, member := range m.FetchMembers("storm") {
		if actual[member.Name] = permissionLevel(member.MaxPriority); member.ReceiveOnly {
			actual[member.Name] = levelReceiveOnly
		}
	}
	require.Equal(m.T, expected, actual)
}

func TestIncidentAgreesWithAModelAfterRandomChanges(t *testing.T) {
	for seed := range uint64(48) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := &incidentModel{
				Simulation: directorytest.StartSimulation(t, seed, 0), random: rand.New(rand.NewPCG(seed, 0)), isSource: map[string]bool{},
			}
			for _, name := range []string{"ann", "bob", "cy"} {
				// The permissions of a crew without any group depend on its history.
				handset := &modelHandset{
					name: name, groups: map[string]permissionLevel{"news": levelReceiveOnly}, restriction: levelUnlimited,
				}
				m.PutGroup("news", handset.newMember(levelReceiveOnly))
				m.handsets = append(m.handsets, handset)
			}
			for range 100 {
				m.applyRandomChange()
				if m.RunFor(time.Second); len(m.isSource) > 0 {
					m.checkMembers()
				}
			}
		})
	}
}
