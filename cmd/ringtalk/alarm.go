package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"ringtalk/internal/alarm"
	"ringtalk/internal/server/admin"
)

// unconfirmedText describes a change of an alarm that the loss of one disk could undo.
const unconfirmedText = "not yet confirmed by a second site"

func init() {
	var includesAll, includesUnresolved bool
	list := newAdminCommand(cobra.Command{
		Use: "list", Short: "List the unacknowledged alarms, oldest first", Args: cobra.NoArgs,
	}, func(s *adminSession, _ []string) (err error) {
		var alarms []alarm.Info
		if includesUnresolved {
			alarms, err = s.client.ListUnresolvedAlarms(s.ctx)
		} else {
			alarms, err = s.client.ListAlarms(s.ctx, includesAll)
		}
		return s.printResponse(err, alarms, func(w io.Writer) { printAlarms(w, alarms...) })
	})
	list.Flags().BoolVar(&includesUnresolved, "unresolved", false, "also list the acknowledged, unresolved alarms")
	list.Flags().BoolVar(&includesAll, "all", false, "also list those, and the alarms resolved within the last week")
	list.MarkFlagsMutuallyExclusive("unresolved", "all")
	command := newParentCommand("alarm", "List, acknowledge and resolve emergency alarms")
	command.AddCommand(list, newAdminCommand(cobra.Command{
		Use: "acknowledge HANDSET ID SEQUENCE", Short: "Acknowledge one alarm, as listed", Args: cobra.ExactArgs(3),
	}, func(s *adminSession, args []string) error {
		return changeAlarm(s, args, s.client.AcknowledgeAlarm, alarm.Info.IsAcknowledged)
	}), newAdminCommand(cobra.Command{
		Use: "resolve HANDSET ID SEQUENCE", Short: "Remove one alarm from the consoles", Args: cobra.ExactArgs(3),
	}, func(s *adminSession, args []string) error {
		return changeAlarm(s, args, s.client.ResolveAlarm, alarm.Info.IsResolved)
	}), newAdminCommand(cobra.Command{
		Use: "note HANDSET ID TEXT", Short: "Add a note to an alarm", Args: cobra.ExactArgs(3),
	}, func(s *adminSession, args []string) error {
		result, err := s.client.AddAlarmNote(s.ctx, admin.AlarmNote{Handset: args[0], ID: args[1], Text: args[2]})
		return s.printResponse(err, result, func(w io.Writer) { printAlarms(w, result) })
	}))
	rootCommand.AddCommand(command)
}

func changeAlarm(
	s *adminSession, args []string, change func(context.Context, admin.AlarmReference) (alarm.Info, error),
	isDone func(alarm.Info) bool,
) error {
	sequence, err := strconv.ParseUint(args[2], 10, 64)
	if err != nil {
		return fmt.Errorf("SEQUENCE is %q, expected the number that `ringtalk alarm list` shows", args[2])
	}
	result, err := change(s.ctx, admin.AlarmReference{Handset: args[0], ID: args[1], Sequence: sequence})
	if err := s.printResponse(err, result, func(w io.Writer) { printAlarms(w, result) }); err != nil {
		return err
	}
	if !isDone(result) {
		return fmt.Errorf("the alarm stays open: handset %q has pressed again, with sequence %d",
			result.Handset, result.Sequence)
	}
	return nil
}

func printAlarms(w io.Writer, alarms ...alarm.Info) {
	fmt.Fprintln(w, "HANDSET\tID\tSEQUENCE\tPRESSES\tGROUP\tRECEIVED AT\tLOCATION\tSTATE")
	for _, info := range alarms {
		location := "-"
		if info.Location != nil {
			location = info.Location.String()
		}
		fmt.Fprintf(w, "%s\t%s\t%d\t%d\t%s\t%s\t%s\t%s\n", info.Handset, info.ID, info.Sequence, info.PressCount,
			cmp.Or(info.Group, "-"), formatLocalTime(info.ReceivedAt), location, describeAlarmState(info))
		for _, note := range info.Notes {
			fmt.Fprintf(w, "\t\t\t\t\t%s\t\tnote by %s: %s\n", formatLocalTime(note.Time), note.Dispatcher, note.Text)
		}
	}
}

func describeAlarmState(info alarm.Info) string {
	state := string(info.State)
	if info.IsAcknowledged() {
		state += " by " + info.AcknowledgedBy
	}
	if info.IsWithdrawn {
		state += ", withdrawn"
	}
	if info.NeedsResolution {
		state += ", unresolved"
	} else if info.ResolvedBy != "" {
		state += ", resolved by " + info.ResolvedBy
	}
	if info.IsUnconfirmed {
		state += ", " + unconfirmedText
	}
	return state
}
