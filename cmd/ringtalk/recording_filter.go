package main

import (
	"time"

	"github.com/spf13/cobra"

	"ringtalk/internal/recording/export"
)

// newRecordingFilterCommand is newAdminCommand with the flags that select recordings.
func newRecordingFilterCommand(
	template cobra.Command, run func(s *adminSession, filter export.Filter, args []string) error,
) *cobra.Command {
	var filter export.Filter
	command := newAdminCommand(template, func(s *adminSession, args []string) error {
		if err := checkNonzeroFlags(s.command, "group", "talker"); err != nil {
			return err
		}
		return run(s, filter, args)
	})
	flags := command.Flags()
	addNameListFlag(flags, &filter.Groups, "group", "select only these groups")
	addNameListFlag(flags, &filter.Talkers, "talker", "select only the bursts of these handsets")
	flags.Func("from", "select the bursts that started in or after this "+periodFormats, func(text string) (err error) {
		filter.From, _, err = parsePeriod(text, time.Local)
		return err
	})
	flags.Func("to", "select the bursts that started in or before this "+periodFormats, func(text string) error {
		_, end, err := parsePeriod(text, time.Local)
		filter.To = end.Add(-time.Millisecond)
		return err
	})
	return command
}
