package incident_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/directorytest"
	"ringtalk/internal/testing/workload"
)

// memberCommand is `member add` or `member remove` in the incident storm or in its source group north.
type memberCommand struct {
	group     string
	member    directory.MemberSpec
	isRemoval bool
}

func (c memberCommand) String() string {
	if c.isRemoval {
		return "remove from " + c.group
	}
	text := "add to " + c.group
	if !c.member.KeepsReceiveOnly {
		text += fmt.Sprint(" --receive-only=", c.member.ReceiveOnly)
	}
	if c.member.MaxPriority != 0 {
		text += fmt.Sprint(" --max-priority=", c.member.MaxPriority)
	}
	return text
}

// listCommandSequences returns every sequence of length commands.
func listCommandSequences(length int) [][]memberCommand {
	if length == 0 {
		return [][]memberCommand{nil}
	}
	var sequences [][]memberCommand
	for _, prefix := range listCommandSequences(length - 1) {
		for _, group := range []string{"north", "storm"} {
			for _, member := range []directory.MemberSpec{
				{KeepsReceiveOnly: true}, {ReceiveOnly: true}, {},
				{KeepsReceiveOnly: true, MaxPriority: 1}, {KeepsReceiveOnly: true, MaxPriority: 2}, {KeepsReceiveOnly: true, MaxPriority: 3},
			} {
				sequences = append(sequences, append(slices.Clone(prefix), memberCommand{group: group, member: member}))
			}
			sequences = append(sequences, append(slices.Clone(prefix), memberCommand{group: group, isRemoval: true}))
		}
	}
	return sequences
}

// runCommandSequences gives each sequence its own member of north and storm. With hasOutage, the members' records have no
// majority from the second command on. It returns each member's permissions in storm, before and after its removal from north.
func runCommandSequences(t *testing.T, sequences [][]memberCommand, hasOutage bool) (results []string) {
	s := directorytest.StartStormIncident(t)
	first, majority := findSeparateName(s, "crew", wire.HandsetID)
	var names []string
	for index := range sequences {
		names = append(names, directorytest.NameInRange(fmt.Sprint("crew", index), wire.HandsetID(first).Range(directorytest.SimulatedRangeCount)))
	}
	s.PutGroup("north", directory.NewMembers(names...)...)
	s.AddStormSources("north")
	s.RunFor(time.Second)
	endOutage := func() {}
	for step := range sequences[0] {
		if hasOutage && step == 1 {
			endOutage = s.InjectServerFault(workload.ActionKill, majority...).End
		}
		changes := map[string]*directory.GroupChange{"north": {Name: "north"}, "storm": {Name: "storm"}}
		for index, sequence := range sequences {
			command := sequence[step]
			if change := changes[command.group]; command.isRemoval {
				change.RemovedMembers = append(change.RemovedMembers, names[index])
			} else {
				command.member.Name = names[index]
				change.Members = append(change.Members, command.member)
			}
		}
		s.ChangeGroups(*changes["north"])
		s.ChangeGroups(*changes["storm"])
		s.RunFor(3 * time.Second)
	}
	endOutage()
	s.RunFor(30 * time.Second)
	results = make([]string, len(sequences))
	recordMembers := func() {
		permissions := map[string]string{}
		for _, member := range s.FetchMembers("storm") {
			permissions[member.Name] = fmt.Sprintf("receive-only %t, priority %d", member.ReceiveOnly, member.MaxPriority)
		}
		for index, name := range names {
			results[index] += "[" + permissions[name] + "]"
		}
	}
	recordMembers()
	s.ChangeGroups(directory.GroupChange{Name: "north", RemovedMembers: names})
	s.RunFor(5 * time.Second)
	recordMembers()
	return results
}

func TestOutageOfTheMembersRecordsChangesNoResultOfACommandSequence(t *testing.T) {
	sequences := listCommandSequences(3)
	expected, actual := runCommandSequences(t, sequences, false), runCommandSequences(t, sequences, true)
	for index, sequence := range sequences {
		assert.Equal(t, expected[index], actual[index], "%q", sequence)
	}
}

func TestIncidentKeepsTheRaisedPriorityOfAReceiveOnlyMember(t *testing.T) {
	s := directorytest.StartStormIncident(t)
	s.PutGroup("north", directory.MemberSpec{Name: "ann", MaxPriority: 1})
	s.PutGroup("storm", directory.MemberSpec{Name: "ann", ReceiveOnly: true})
	s.PutGroup("storm", directory.MemberSpec{Name: "ann", KeepsReceiveOnly: true, MaxPriority: 2})
	s.PutGroup("weather", directory.NewMembers("ann")...)
	assert.Contains(t, s.FetchMembers("storm"), directory.MemberSpec{Name: "ann", ReceiveOnly: true, MaxPriority: 2})
}

func TestAdditionByNameKeepsTheRestrictionOfAReturnThatAnOutageDelays(t *testing.T) {
	sequences := [][]memberCommand{{
		{group: "north", isRemoval: true},
		{group: "north", member: directory.MemberSpec{ReceiveOnly: true}},
		{group: "storm", member: directory.MemberSpec{KeepsReceiveOnly: true}},
	}}
	expected, actual := runCommandSequences(t, sequences, false), runCommandSequences(t, sequences, true)
	assert.Equal(t, expected, actual)
	assert.Equal(t, []string{"[receive-only true, priority 3][receive-only true, priority 3]"}, actual)
}
