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
	// isDetached means that a removal by name has ended the influence of north.
	isDetached, isExcluded bool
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
		if !m.isDetached {
			m.talk.setGranted(encodeTalk(m.source.ReceiveOnly))
			m.priority.setGranted(m.source.MaxPriority)
		}
	case command.isRemoval:
		*m = newMemberModel()
		m.isDetached, m.isExcluded, m.isNamed = true, true, true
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
}

func newMemberModel() memberModel {
	return memberModel{
		talk: modelPermission{granted: mayTalk}, priority: modelPermission{granted: directory.DefaultMaxPriority},
		source: &directory.MemberSpec{MaxPriority: directory.DefaultMaxPriority},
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
			expected := model.formatPermissions()
			model.applyCommand(memberCommand{group: "north", isRemoval: true})
			require.Equal(t, expected+model.formatPermissions(), actual, "hasOutage %t: %q", hasOutage, sequences[index])
		}
	}
}
