package main

import (
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/media/recording/export"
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
	const formats = "`time`: RFC 3339, a local date or time as in \"2030-01-02 15:04\", or an age such as 2h"
	flags := command.Flags()
	flags.StringSliceVar(&filter.Groups, "group", nil, "select only these groups")
	flags.StringSliceVar(&filter.Talkers, "talker", nil, "select only the bursts of these handsets")
	flags.Func("from", "select the bursts that started in or after this "+formats, func(text string) (err error) {
		filter.From, _, err = parsePeriod(text, time.Local)
		return err
	})
	flags.Func("to", "select the bursts that started in or before this "+formats, func(text string) error {
		_, end, err := parsePeriod(text, time.Local)
		filter.To = end.Add(-time.Millisecond)
		return err
	})
	return command
}

// parsePeriod returns the day, minute, second or millisecond that text names, from start up to, and without, end.
func parsePeriod(text string, location *time.Location) (start, end time.Time, err error) {
	text = strings.Replace(strings.TrimSpace(text), " ", "T", 1)
	if age, err := time.ParseDuration(text); err == nil && age >= 0 {
		start = time.Now().Add(-age)
		return start, start.Add(time.Millisecond), nil
	}
	if date, err := time.Parse(time.DateOnly, text); err == nil {
		return clock.FindStartOfDay(date, location), clock.FindStartOfDay(date.AddDate(0, 0, 1), location), nil
	}
	lengths := map[string]time.Duration{"2006-01-02T15:04": time.Minute, "2006-01-02T15:04:05": time.Second}
	for layout, length := range lengths {
		if strings.ContainsAny(text, ".,") {
			length = time.Millisecond
		}
		if start, err := time.Parse(layout+"Z07:00", text); err == nil {
			return start, start.Add(length), nil
		}
		if civil, err := time.Parse(layout, text); err == nil {
			start, err = clock.ResolveLocalTime(civil, location)
			return start, start.Add(length), err
		}
	}
	return start, end, errors.New(`expected 2030-01-02, "2030-01-02 15:04", 2030-01-02T15:04:05Z or an age such as 2h`)
}
