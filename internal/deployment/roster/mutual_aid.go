package roster

import (
	"fmt"
	"slices"
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
)

// MutualAid is what all contractors of one file have in common.
type MutualAid struct {
	Tag       string
	ExpiresAt time.Time
	Groups    []string
}

// CompleteRows adds the tag and the groups to rows, and sets each expiry that is not earlier already.
// It refuses a name that belongs to another handset, which the end of the aid would delete.
func (a *MutualAid) CompleteRows(rows []Row, current Snapshot) error {
	var failures []error
	for index := range rows {
		row := &rows[index]
		existing := current.handsets[row.Name]
		if isDefined(existing) && !isContractorOf(existing, a.Tag) {
			failures = append(failures, fmt.Errorf("line %d: handset %q exists and is no contractor of %q",
				row.Line, row.Name, a.Tag))
		}
		// The other utility writes the file, and a dispatcher can join every group.
		if row.Role != "" && row.Role != identity.RoleCrew.String() && existing.Role != row.Role {
			failures = append(failures, fmt.Errorf("line %d: contractor %q would get the role %s; "+
				"pass --column role= to ignore job titles, or give the role with 'ringtalk handset set'", row.Line, row.Name, row.Role))
		}
		if row.ExpiresAt == nil || row.ExpiresAt.IsZero() || row.ExpiresAt.After(a.ExpiresAt) {
			row.ExpiresAt = &a.ExpiresAt
		}
		stored := current.exportRow(row.Name)
		row.Tags = extendList(row.Tags, stored.Tags, a.Tag)
		row.Groups = extendList(row.Groups, stored.Groups, a.Groups...)
		if err := row.validate(); err != nil {
			failures = append(failures, fmt.Errorf("line %d: %w", row.Line, err))
		}
	}
	return joinRowErrors(failures)
}

func isContractorOf(handset directory.HandsetInfo, tag string) bool {
	return !handset.ExpiresAt.IsZero() && slices.Contains(handset.Tags, tag)
}

// extendList adds names to a row's list, or to the stored list if the file lacks the column.
func extendList(listed, stored []string, names ...string) []string {
	if len(names) == 0 {
		return listed
	}
	if listed == nil {
		listed = stored
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(listed, names))))
}
