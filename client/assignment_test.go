package client

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
)

func (f *scanFixture) setAssignment(stored *wire.SelectionProfile, groups ...Membership) {
	f.profile.Groups = groups
	f.profile.Assigned = resolveAssignment(stored, f.profile)
	f.handleEvent(Event{Type: EventProfileChanged})
}

var assignedGroups = []Membership{
	{Name: "all-call", IsBroadcast: true}, {Name: "mayday"}, {Name: "north"}, {Name: "south"},
	{Name: "weather", ReceiveOnly: true},
}

func TestBroadcastRanksBetweenAnEmergencyAndTheSelectedGroup(t *testing.T) {
	f := newScanFixture(t, Selection{Selected: "north", Scanned: []string{"south"}})
	f.setAssignment(nil, assignedGroups...)
	for _, burst := range []struct {
		group    string
		priority Priority
	}{{"north", PriorityHigh}, {"all-call", PriorityNormal}, {"south", PriorityEmergency}} {
		f.startBurst(burst.group, burst.priority)
		require.Equal(t, []string{burst.group}, f.listAudibleBursts())
	}
	require.Equal(t, "north", f.selection.Selected)
}

func TestNewHomeGroupWaitsForTheEndOfAnIncident(t *testing.T) {
	f := newScanFixture(t, Selection{})
	f.setAssignment(&wire.SelectionProfile{HomeGroup: "north"}, assignedGroups...)
	f.setIncidents("storm")
	f.setAssignment(&wire.SelectionProfile{HomeGroup: "south"}, assignedGroups...)
	require.Equal(t, "storm", f.selection.Selected)
	require.Equal(t, []string{"all-call", "south", "storm"}, f.listJoinedGroups())
	f.setIncidents()
	require.Equal(t, "south", f.selection.Selected)
}

func TestSelectionWithoutAssignedOverridesTheHomeGroupUnlessItIsAGatewayUsers(t *testing.T) {
	for isGateway, expected := range map[bool]string{false: "south", true: "north"} {
		f := newScanFixture(t, Selection{})
		f.defersIncidents = isGateway
		f.setAssignment(&wire.SelectionProfile{HomeGroup: "north"}, assignedGroups...)
		require.NoError(t, f.setSelection(Selection{Selected: "south"}))
		require.Equal(t, expected, f.selection.Selected)
	}
}

func TestRandomProfilesAndChoicesKeepTheAssignment(t *testing.T) {
	for seed := range uint64(200) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newScanFixture(t, Selection{})
		pickGroup := func() string { return []string{"", "mayday", "north", "south", "weather"}[random.IntN(5)] }
		stored, groups := &wire.SelectionProfile{}, assignedGroups
		findMembership := func(name string) (Membership, bool) {
			index := slices.IndexFunc(groups, func(group Membership) bool { return group.Name == name })
			return groups[max(index, 0)], index >= 0
		}
		f.setAssignment(stored, groups...)
		for range 40 {
			switch random.IntN(5) {
			case 0:
				stored = &wire.SelectionProfile{
					HomeGroup: pickGroup(), ScanGroups: []string{pickGroup()}, EmergencyGroup: pickGroup(),
					IsSelectionLocked: random.IntN(2) == 0,
				}
				f.setAssignment(stored, groups...)
			case 1:
				removed := pickGroup()
				groups = slices.DeleteFunc(slices.Clone(assignedGroups), func(m Membership) bool { return m.Name == removed })
				f.setAssignment(stored, groups...)
			case 2:
				f.setIncidents([]string{"fire", "storm"}[:random.IntN(3)]...)
			case 3:
				selection := f.selection.clone()
				selection.Selected = pickGroup()
				require.NoError(t, f.setSelection(selection))
			case 4:
				group := f.startEmergency()
				require.Contains(t, f.profile.ListTalkGroups(), group, "seed %d", seed)
				if membership, isMember := findMembership(stored.EmergencyGroup); isMember && !membership.ReceiveOnly {
					require.Equal(t, stored.EmergencyGroup, group, "seed %d", seed)
				}
			}
			for _, group := range append([]string{"all-call", stored.HomeGroup}, stored.ScanGroups...) {
				if _, isMember := findMembership(group); isMember {
					require.True(t, f.joined[group], "seed %d: %s is not joined", seed, group)
				}
			}
			if _, hasHome := findMembership(stored.HomeGroup); hasHome && stored.IsSelectionLocked {
				permitted := []string{stored.HomeGroup, f.profile.Assigned.EmergencyGroup, "fire", "storm"}
				require.Contains(t, permitted, f.selection.Selected, "seed %d", seed)
				require.NotEmpty(t, f.selection.Selected, "seed %d", seed)
			}
		}
	}
}
