package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"ringtalk/internal/server/admin"
)

// printAccessReport says which access stays ended after a restore or a recovery, and which may have returned.
func printAccessReport(w io.Writer, report admin.AccessReport) {
	var removed, restricted, rejoined, closed, deleted, undeleted []string
	for _, correction := range report.Corrections {
		for _, name := range correction.Removed {
			removed = append(removed, name+" from "+correction.Group)
		}
		for _, member := range correction.Restricted {
			restricted = append(restricted, member.Name+" in "+correction.Group)
		}
		for _, name := range slices.Sorted(maps.Keys(correction.Rejoined)) {
			rejoined = append(rejoined, name+" in "+correction.Group)
		}
		if correction.IsClosed {
			closed = append(closed, correction.Group)
		}
		if correction.IsDeleted {
			deleted = append(deleted, correction.Group)
		}
		if correction.IsUndeleted {
			undeleted = append(undeleted, correction.Group)
		}
	}
	printSection(w, "Members that stay removed ('ringtalk member add' undoes that)", removed, strings.Clone)
	printSection(w, "Members that stay receive-only or limited in priority", restricted, strings.Clone)
	printSection(w, "Members that were removed and added again, and cannot fetch earlier bursts", rejoined, strings.Clone)
	printSection(w, "Incidents that stay closed", closed, strings.Clone)
	printSection(w, "Groups that stay deleted", deleted, strings.Clone)
	printSection(w, "Deleted groups that are back, and that their members hear again", undeleted, strings.Clone)
	printSection(w, "WARNING: removals that only these sources know are UNDONE", report.UnreadSources, strings.Clone)
	if report.PendingRepair != "" {
		fmt.Fprintf(w, "\nWARNING: the servers are still comparing groups, handset records and the audit log: %s\n", report.PendingRepair)
	}
	fmt.Fprint(w, "\nThe revocations and removals of members that these servers knew remain. Any that only lost servers knew\n"+
		"are undone: those handsets have access again until you repeat the change. Other later changes are lost;\n"+
		"'ringtalk audit' lists those that it has.\n")
}
