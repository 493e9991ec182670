package roster

import (
	"fmt"
	"slices"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/server/admin"
)

// Check applies the rules by which the servers would refuse a part of the plan after they have applied others.
func (p Plan) Check(rows []Row, current Snapshot, importer string) error {
	var failures []error
	addFailure := func(handset string, err error) {
		line := rows[slices.IndexFunc(rows, func(row Row) bool { return row.Name == handset })].Line
		failures = append(failures, fmt.Errorf("line %d: %w", line, err))
	}
	if err := admin.CheckOwnAccess(importer, p.Handsets); err != nil {
		addFailure(importer, err)
	}
	immediate, _ := p.splitMoves()
	for _, change := range immediate.Groups {
		count := current.groups[change.Name].MemberCount - len(change.RemovedMembers)
		for _, member := range change.Members {
			if _, isMember := current.memberships[member.Name][change.Name]; isMember {
				continue
			}
			if count++; count > directory.MaxGroupSize {
				addFailure(member.Name, fmt.Errorf("group %q would have more than %d members", change.Name, directory.MaxGroupSize))
				break
			}
		}
	}
	return joinRowErrors(failures)
}
