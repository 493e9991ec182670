package incident_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
)

// modelPermission is one permission of a member. A higher value permits more.
type modelPermission struct {
	// named is the value that a command has named, or zero. isNamedLast means that granted has not changed since.
	granted, named int
	isNamedLast    bool
}

func (p *modelPermission) setGranted(value int) {
	p.granted, p.isNamedLast = value, p.isNamedLast && value == p.granted
}

// memberModel applies the rules of docs/administration.md to commands in the order of their confirmation.
type memberModel struct {
	talk, priority modelPermission
	// source has the permissions in north, or is nil.
	source                       *directory.MemberSpec
	isNamed, isAddedAfterLeaving bool
	isExcluded, wasExcluded      bool
	// sourceHistory has every value that source has had.
	sourceHistory []directory.MemberSpec
}

const mayListen, mayTalk = 1, 2

func encodeTalk(isReceiveOnly bool) int {
	if isReceiveOnly {
		return mayListen
	}
	return mayTalk
}

func (m *memberModel) applyCommand(command memberCommand) {
	spec := command.member
	switch {
	case command.group == "north" && command.isRemoval:
		m.source, m.isAddedAfterLeaving = nil, m.isAddedAfterLeaving && m.source == nil
	case command.group == "north":
		previous := cmp.Or(m.source, &directory.MemberSpec{MaxPriority: directory.DefaultMaxPriority})
		m.source = &directory.MemberSpec{
			ReceiveOnly: spec.ReceiveOnly || spec.KeepsReceiveOnly && previous.ReceiveOnly,
			MaxPriority: cmp.Or(spec.MaxPriority, previous.MaxPriority),
		}
		m.sourceHistory = append(m.sourceHistory, *m.source)
	case command.isRemoval:
		initial := newMemberModel()
		m.talk, m.priority = initial.talk, initial.priority
		m.isExcluded, m.wasExcluded, m.isNamed = true, true, true
	default:
		if !spec.KeepsReceiveOnly {
			m.talk.named, m.talk.isNamedLast = encodeTalk(spec.ReceiveOnly), true
		}
		if spec.MaxPriority != 0 {
			m.priority.named, m.priority.isNamedLast = spec.MaxPriority, true
		}
		m.isNamed = m.isNamed || !directory.RequestsRestriction(spec.Encode())
		m.isExcluded, m.isAddedAfterLeaving = false, m.source == nil
	}
	if m.source != nil && !m.isExcluded {
		m.setGranted(*m.source)
	}
}

func (m *memberModel) setGranted(granted directory.MemberSpec) {
	m.talk.setGranted(encodeTalk(granted.ReceiveOnly))
	m.priority.setGranted(granted.MaxPriority)
}

func newMemberModel() memberModel {
	unlimited := directory.MemberSpec{MaxPriority: directory.DefaultMaxPriority}
	return memberModel{
		talk: modelPermission{granted: mayTalk}, priority: modelPermission{granted: directory.DefaultMaxPriority},
		source: &unlimited, sourceHistory: []directory.MemberSpec{unlimited},
	}
}

func (m *memberModel) formatPermissions() string {
	isMember := m.source != nil || m.isNamed || m.isAddedAfterLeaving
	resolve := func(p modelPermission) int {
		if p.named > p.granted && (p.isNamedLast || m.isNamed) {
			isMember = true
			return p.named
		}
		return min(p.granted, cmp.Or(p.named, p.granted))
	}
	text := fmt.Sprintf("[receive-only %t, priority %d]", resolve(m.talk) == mayListen, resolve(m.priority))
	if !isMember || m.isExcluded {
		return "[]"
	}
	return text
}

// listResults returns the permitted results of runCommandSequences. There is one, except for a handset without a group that
// has returned by name during an outage: its record receives the changes of north and storm in either order.
func (m memberModel) listResults(hasOutage bool) []string {
	before := m.formatPermissions()
	isOrderUnknown := hasOutage && m.wasExcluded && m.source == nil
	m.applyCommand(memberCommand{group: "north", isRemoval: true})
	results := []string{before + m.formatPermissions()}
	for _, granted := range m.sourceHistory {
		if m.setGranted(granted); isOrderUnknown {
			results = append(results, m.formatPermissions()+m.formatPermissions())
		}
	}
	return results
}

func TestRandomCommandSequencesAgreeWithAModel(t *testing.T) {
	commands, random := slices.Concat(listCommandSequences(1)...), rand.New(rand.NewPCG(1, 0))
	sequences := make([][]memberCommand, 600)
	for index := range sequences {
		for range 10 {
			command := commands[random.IntN(len(commands))]
			if command.isRemoval && command.group == "storm" && random.IntN(4) > 0 {
				command.group = "north" // An exclusion hides the effect of every earlier command.
			}
			sequences[index] = append(sequences[index], command)
		}
	}
	for _, hasOutage := range []bool{false, true} {
		for index, actual := range runCommandSequences(t, sequences, hasOutage) {
			model := newMemberModel()
			for _, command := range sequences[index] {
				model.applyCommand(command)
			}
			require.Contains(t, model.listResults(hasOutage), actual, "hasOutage %t: %q", hasOutage, sequences[index])
		}
	}
}
