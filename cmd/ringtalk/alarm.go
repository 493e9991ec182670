package main

import (
	"cmp"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"ringtalk/internal/alarm"
	"ringtalk/internal/server/admin"
)

func init() {
	var includesAcknowledged bool
	list := newAdminCommand(cobra.Command{
		Use: "list", Short: "List the unacknowledged alarms, oldest first", Args: cobra.NoArgs,
	}, func(s *adminSession, _ []string) error {
		alarms, err := s.client.ListAlarms(s.ctx, includesAcknowledged)
		return s.printResponse(err, alarms, func(w io.Writer) { printAlarms(w, alarms...) })
	})
	list.Flags().BoolVar(&includesAcknowledged, "all", false, "also list the alarms acknowledged within the last week")
	command := newParentCommand("alarm", "List and acknowledge emergency alarms")
	command.AddCommand(list, newAdminCommand(cobra.Command{
		Use: "acknowledge HANDSET ID SEQUENCE", Short: "Acknowledge one alarm, as listed", Args: cobra.ExactArgs(3),
	}, acknowledgeAlarm))
	rootCommand.AddCommand(command)
}

func acknowledgeAlarm(s *adminSession, args []string) error {
	sequence, err := strconv.ParseUint(args[2], 10, 64)
	if err != nil {
		return fmt.Errorf("SEQUENCE is %q, expected the number that `ringtalk alarm list` shows", args[2])
	}
	result, err := s.client.AcknowledgeAlarm(s.ctx, admin.AlarmReference{
		Handset: args[0], ID: args[1], Sequence: sequence,
	})
	if err != nil {
		return err
	}
	if err := s.printResult(result, func(w io.Writer) { printAlarms(w, result) }); err != nil {
		return err
	}
	if result.State != alarm.StateAcknowledged {
		return fmt.Errorf("the alarm stays open: handset %q has pressed again, with sequence %d", result.Handset, result.Sequence)
	}
	return nil
}

func printAlarms(w io.Writer, alarms ...alarm.Info) {
	fmt.Fprintln(w, "HANDSET\tID\tSEQUENCE\tPRESSES\tGROUP\tRECEIVED AT\tLOCATION\tSTATE")
	for _, info := range alarms {
		location, state := "-", string(info.State)
		if info.Location != nil {
			location = info.Location.String()
		}
		if info.State == alarm.StateAcknowledged {
			state += " by " + info.AcknowledgedBy
		}
		if info.IsWithdrawn {
			state += ", withdrawn"
		}
		fmt.Fprintf(w, "%s\t%s\t%d\t%d\t%s\t%s\t%s\t%s\n", info.Handset, info.ID, info.Sequence, info.PressCount,
			cmp.Or(info.Group, "-"), formatLocalTime(info.ReceivedAt), location, state)
	}
}
