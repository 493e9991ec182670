package main

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/server/admin"
)

func init() {
	var filter audit.Filter
	template := cobra.Command{Use: "audit", Short: "List changes and events, and who caused them, newest first", Args: cobra.NoArgs}
	command := newAdminCommand(template, func(s *adminSession, _ []string) error {
		if err := checkNonzeroFlags(s.command, "actor", "target"); err != nil {
			return err
		}
		return printAudit(s, filter)
	})
	command.Flags().StringVar(&filter.Actor, "actor", "", "list only what this handset did")
	command.Flags().StringVar(&filter.Target, "target", "", "list only the entries about this group, handset or server")
	const sinceUsage = "list only the entries in or after this " + periodFormats
	command.Flags().Func("since", sinceUsage, func(text string) (err error) {
		filter.Since, _, err = parsePeriod(text, time.Local)
		return err
	})
	command.Flags().StringVar((*string)(&filter.Before), "before", "", "list only the entries older than the one with this `id`")
	command.Flags().IntVar(&filter.Limit, "limit", admin.DefaultAuditLimit, "most entries to list, or 0 for all")
	rootCommand.AddCommand(command)
}

func printAudit(s *adminSession, filter audit.Filter) error {
	limit := filter.Limit
	if limit > 0 {
		filter.Limit++ // The extra entry shows that the list is incomplete.
	}
	entries, err := listAuditWithSubstitutes(s, filter)
	if err != nil {
		return err
	}
	if limit > 0 && len(entries) > limit {
		entries = entries[:limit]
		defer fmt.Fprintf(s.command.ErrOrStderr(), "older entries exist; pass --limit 0 for all, or --before %s\n", entries[limit-1].ID)
	}
	err = s.printResult(entries, func(w io.Writer) {
		fmt.Fprintln(w, "TIME\tACTOR\tACTION\tTARGET\tDETAIL")
		for _, entry := range entries {
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n",
				formatLocalTime(entry.Time), entry.Actor, entry.Action, entry.Target, entry.Detail)
		}
	})
	if err == nil && s.isPartial.Load() {
		return errors.New("entries may be missing; repeat the command when more servers run")
	}
	return err
}
