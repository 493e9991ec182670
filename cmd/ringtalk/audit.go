package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"ringtalk/internal/cluster/directory"
)

func init() {
	var filter directory.AuditFilter
	var maxAge time.Duration
	template := cobra.Command{Use: "audit", Short: "List changes and who made them, newest first", Args: cobra.NoArgs}
	command := newAdminCommand(template, func(s *adminSession, _ []string) error {
		if maxAge != 0 {
			filter.Since = time.Now().Add(-maxAge)
		}
		entries, err := s.client.ListAudit(s.ctx, filter)
		if err != nil {
			return err
		}
		return s.printResult(entries, func(w io.Writer) {
			fmt.Fprintln(w, "TIME\tACTOR\tACTION\tTARGET\tDETAIL")
			for _, entry := range entries {
				fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", entry.Time.Format(time.RFC3339), entry.Actor, entry.Action, entry.Target, entry.Detail)
			}
		})
	})
	command.Flags().StringVar(&filter.Actor, "actor", "", "list only the changes made by this handset")
	command.Flags().StringVar(&filter.Target, "target", "", "list only the changes of this group or handset")
	command.Flags().DurationVar(&maxAge, "since", 0, "list only the changes within this duration, such as 24h")
	command.Flags().IntVar(&filter.Limit, "limit", directory.DefaultAuditLimit, "most entries to list")
	rootCommand.AddCommand(command)
}
