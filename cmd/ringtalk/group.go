package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"ringtalk/internal/cluster/directory"
)

var groupCommand = newParentCommand("group", "Manage talk groups")

func init() {
	groupCommand.AddCommand(
		newGroupChangeCommand(directory.ModeCreate, "created",
			cobra.Command{
				Use:   "create GROUP [HANDSET...]",
				Short: "Create a group with its first members", Args: cobra.MinimumNArgs(1),
			}),
		newGroupChangeCommand(directory.ModeUpdate, "updated",
			cobra.Command{Use: "set GROUP", Short: "Change a group's settings", Args: cobra.ExactArgs(1)}),
		newAdminCommand(cobra.Command{Use: "delete GROUP", Short: "Delete a group", Args: cobra.ExactArgs(1)},
			deleteGroup),
		newAdminCommand(cobra.Command{Use: "list", Short: "List the groups", Args: cobra.NoArgs}, listGroups),
	)
	rootCommand.AddCommand(groupCommand)
}

func newGroupChangeCommand(mode directory.Mode, outcome string, template cobra.Command) *cobra.Command {
	change := directory.GroupChange{Mode: mode}
	var maxBurst time.Duration
	var isBroadcast bool
	command := newAdminCommand(template, withChangedSubstitute(func(s *adminSession, args []string) error {
		maxBurst = maxBurst.Truncate(time.Millisecond)
		if err := checkNonzeroFlags(s.command, "max-burst", "queue-limit"); err != nil {
			return err
		}
		change.Name, change.Members = args[0], directory.NewMembers(args[1:]...)
		change.MaxBurstMillis = int(maxBurst.Milliseconds())
		if s.command.Flags().Changed("broadcast") {
			change.IsBroadcast = &isBroadcast
		}
		return changeGroup(s, change, outcome)
	}))
	command.Flags().DurationVar(&maxBurst, "max-burst", 0,
		fmt.Sprintf("longest hold of the floor (initially %s)", directory.DefaultMaxBurst))
	command.Flags().IntVar(&change.QueueLimit, "queue-limit", 0,
		fmt.Sprintf("most queued floor requests (initially %d)", directory.DefaultQueueLimit))
	command.Flags().BoolVar(&isBroadcast, "broadcast", false, "members always hear the group, above their selection")
	addRetentionFlag(command, &change.Retention)
	if mode == directory.ModeUpdate {
		command.MarkFlagsOneRequired("max-burst", "queue-limit", "broadcast", "retention")
	}
	return command
}

func addRetentionFlag(command *cobra.Command, retention **directory.Retention) {
	const usage = "how long recordings are kept, stored ones too: off, default, or a `duration` such as 36h or 90d"
	command.Flags().Func("retention", usage, func(text string) error {
		*retention = new(directory.Retention)
		return (*retention).UnmarshalText([]byte(text))
	})
}

func deleteGroup(s *adminSession, args []string) error {
	return s.confirmChange(s.client.DeleteGroup(s.ctx, args[0]), "group", args[0], "deleted")
}

func listGroups(s *adminSession, _ []string) error {
	groups, err := s.client.ListGroups(s.ctx)
	return s.printResponse(err, groups, func(w io.Writer) {
		fmt.Fprintln(w, "GROUP\tMEMBERS\tMAX BURST\tQUEUE LIMIT\tINCIDENT\tRETENTION\tBROADCAST")
		for _, group := range groups {
			maxBurst := time.Duration(group.MaxBurstMillis) * time.Millisecond
			fmt.Fprintf(w, "%s\t%d\t%s\t%d\t%t\t%s\t%t\n",
				group.Name, group.MemberCount, maxBurst, group.QueueLimit, group.IsIncident, group.Retention,
				group.IsBroadcast)
		}
	})
}
