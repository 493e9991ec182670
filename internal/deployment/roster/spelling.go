package roster

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// groupSpellings keeps a typing variant of a group's name from creating a second group, whose members
// would not hear the others.
type groupSpellings struct {
	isKnown map[string]bool
	byFold  map[string]string
	numbers numericNames
}

func newGroupSpellings(current Snapshot) groupSpellings {
	s := groupSpellings{isKnown: map[string]bool{}, byFold: map[string]string{}, numbers: indexNumbers(current.groups)}
	for _, name := range slices.Sorted(maps.Keys(current.groups)) {
		s.isKnown[name], s.byFold[foldName(name)] = true, name
	}
	return s
}

// foldName ignores case, character width, repeated spaces and a final period.
func foldName(name string) string {
	return strings.TrimSuffix(strings.Join(strings.Fields(cases.Fold().String(norm.NFKC.String(name))), " "), ".")
}

func (s groupSpellings) add(name string) error {
	if s.isKnown[name] {
		return nil
	}
	if similar, isPresent := s.byFold[foldName(name)]; isPresent {
		return fmt.Errorf("new group %q looks like %q; correct it, or first run 'ringtalk group create' for it", name, similar)
	}
	if err := s.numbers.checkNewName("group", name, "group create"); err != nil {
		return err
	}
	s.isKnown[name], s.byFold[foldName(name)] = true, name
	return nil
}
