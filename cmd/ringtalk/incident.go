package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/presence"
	"ringtalk/internal/server/admin"
)

func init() {
	command := newParentCommand("incident", "Open, show and close incidents")
	command.AddCommand(
		newIncidentChangeCommand("open", "Open an incident", (*admin.Client).OpenIncident),
		newIncidentChangeCommand("add", "Add handsets to an open incident", (*admin.Client).ExtendIncident),
		newAdminCommand(cobra.Command{
			Use: "show INCIDENT", Short: "Show an incident and the members not reached", Args: cobra.ExactArgs(1),
		}, showIncident),
		newAdminCommand(cobra.Command{Use: "close INCIDENT", Short: "Close an incident", Args: cobra.ExactArgs(1)},
			closeIncident),
		newAdminCommand(cobra.Command{Use: "list", Short: "List the open incidents", Args: cobra.NoArgs},
			listIncidents),
	)
	rootCommand.AddCommand(command)
}

func newIncidentChangeCommand(
	verb, description string,
	apply func(*admin.Client, context.Context, directory.IncidentSpec, time.Duration) (directory.IncidentInfo, error),
) *cobra.Command {
	var spec directory.IncidentSpec
	var wait time.Duration
	template := cobra.Command{Use: verb + " INCIDENT", Short: description, Args: cobra.ExactArgs(1)}
	command := newAdminCommand(template, func(s *adminSession, args []string) error {
		spec.Name = args[0]
		incident, err := apply(s.client, s.ctx, spec, wait)
		if err != nil {
			return err
		}
		if err := printIncident(s, incident); err != nil || incident.Warning == "" {
			return err
		}
		return fmt.Errorf("incident %q is open, but %s", incident.Name, incident.Warning)
	})
	addNameListFlag(command.Flags(), &spec.Groups, "group", "select the members of these groups")
	addNameListFlag(command.Flags(), &spec.Tags, "tag", "select the handsets with one of these tags")
	addNameListFlag(command.Flags(), &spec.Handsets, "handset", "select these handsets")
	command.Flags().DurationVar(&wait, "wait", 3*time.Second, "longest wait for the members to join")
	addRetentionFlag(command, &spec.Retention)
	command.MarkFlagsOneRequired("group", "tag", "handset")
	return command
}

func showIncident(s *adminSession, args []string) error {
	incident, err := s.client.GetIncident(s.ctx, args[0])
	if err != nil {
		return err
	}
	return printIncident(s, incident)
}

func printIncident(s *adminSession, incident directory.IncidentInfo) error {
	return s.printResult(incident, func(w io.Writer) {
		if incident.IsClosed {
			fmt.Fprintf(w, "the handsets were added, but incident %q has been closed since\n", incident.Name)
			return
		}
		if incident.WasOpen {
			fmt.Fprintln(w, "the incident was already open; the handsets were added to it")
		}
		fmt.Fprintf(w, "incident %q, opened by %s at %s: %d of %d members reached\n",
			incident.Name, incident.OpenedBy, formatLocalTime(incident.OpenedAt),
			incident.ReachedCount, incident.MemberCount)
		for _, name := range incident.Excluded {
			fmt.Fprintln(w, "not added, because it was removed by name (--handset adds it):", name)
		}
		for _, member := range incident.Presence {
			if member.State != presence.Listening {
				fmt.Fprintf(w, "not reached: %s (%s)\n", member.Handset, describePresence(member))
			}
		}
		if incident.Presence == nil { // A server of the previous release states no causes.
			for _, name := range incident.NotReached {
				fmt.Fprintln(w, "not reached:", name)
			}
		}
		printPartialPresence(w, incident.Report)
	})
}

func closeIncident(s *adminSession, args []string) error {
	return s.confirmChange(s.client.CloseIncident(s.ctx, args[0]), "incident", args[0], "closed")
}

func listIncidents(s *adminSession, _ []string) error {
	list, err := s.client.ListIncidents(s.ctx)
	if err != nil {
		return err
	}
	err = s.printResult(list.Incidents, func(w io.Writer) {
		fmt.Fprintln(w, "INCIDENT\tMEMBERS\tOPENED AT\tOPENED BY")
		for _, group := range list.Incidents {
			fmt.Fprintf(w, "%s\t%d\t%s\t%s\n",
				group.Name, group.MemberCount, formatLocalTime(group.CreatedAt), group.CreatedBy)
		}
	})
	if list.UnansweredRangeCount > 0 {
		return fmt.Errorf("the list may be incomplete: %d ranges did not answer", list.UnansweredRangeCount)
	}
	return err
}
