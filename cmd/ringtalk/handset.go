package main

import (
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/spf13/cobra"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/server/admin"
)

func init() {
	command := newParentCommand("handset", "Manage handsets, their roles and their tags")
	command.AddCommand(
		newHandsetChangeCommand(directory.HandsetChange{Mode: directory.ModeCreate, IssueCode: true},
			cobra.Command{
				Use: "add HANDSET", Short: "Add a handset and print its enrollment code", Args: cobra.ExactArgs(1),
			}),
		newHandsetChangeCommand(directory.HandsetChange{Mode: directory.ModeUpdate},
			cobra.Command{
				Use: "set HANDSET", Short: "Change a handset's role, tags, display name or expiry", Args: cobra.ExactArgs(1),
			}),
		newAdminCommand(cobra.Command{
			Use: "code HANDSET", Short: "Issue a new enrollment code", Args: cobra.ExactArgs(1),
		}, issueHandsetCode),
		newHandsetProfileCommand(),
		newHandsetRevokeCommand(),
		newAdminCommand(cobra.Command{
			Use: "delete HANDSET", Short: "Revoke a handset and remove it from all groups", Args: cobra.ExactArgs(1),
		}, deleteHandset),
		newAdminCommand(cobra.Command{Use: "show HANDSET", Short: "Show a handset", Args: cobra.ExactArgs(1)},
			showHandset),
		newHandsetListCommand(),
	)
	rootCommand.AddCommand(command)
}

func newHandsetChangeCommand(change directory.HandsetChange, template cobra.Command) *cobra.Command {
	command := newAdminCommand(template, func(s *adminSession, args []string) error {
		if err := checkNonzeroFlags(s.command, "role"); err != nil {
			return err
		}
		change.Name = args[0]
		return changeHandset(s, change, "updated")
	})
	command.Flags().StringVar(&change.Role, "role", "", "crew (initially), dispatcher or operator")
	addNameListFlag(command.Flags(), &change.Tags, "tag", "tags by which incidents select the handset; replaces all, and --tag= removes all")
	command.Flags().Func("display-name", "the `name` that people see, such as a person's", func(text string) error {
		change.DisplayName = &text
		return nil
	})
	command.Flags().Func("expires", "last `day` of access, as YYYY-MM-DD in local time, or a time, or \"never\"", func(text string) error {
		expiresAt, err := parseFutureExpiry(text)
		change.ExpiresAt = &expiresAt
		return err
	})
	if change.Mode == directory.ModeUpdate {
		command.MarkFlagsOneRequired("role", "tag", "display-name", "expires")
	}
	return command
}

func issueHandsetCode(s *adminSession, args []string) error {
	return changeHandset(s,
		directory.HandsetChange{Mode: directory.ModeUpdate, Name: args[0], IssueCode: true}, "updated")
}

func newHandsetRevokeCommand() *cobra.Command {
	var isForced bool
	template := cobra.Command{
		Use: "revoke HANDSET", Short: "Disconnect a handset and invalidate its certificates", Args: cobra.ExactArgs(1),
	}
	command := newAdminCommand(template, func(s *adminSession, args []string) error {
		if _, err := s.client.GetHandset(s.ctx, args[0]); httpapi.GetStatus(err) == http.StatusNotFound && !isForced {
			return fmt.Errorf("%w; if the CA issued its certificate directly, pass --force", err)
		}
		return changeHandset(s, directory.HandsetChange{Mode: directory.ModeRevoke, Name: args[0]}, "revoked")
	})
	command.Flags().BoolVar(&isForced, "force", false, "revoke a name that the directory does not know")
	return command
}

func changeHandset(s *adminSession, change directory.HandsetChange, outcome string) error {
	result, err := s.client.ChangeHandset(s.ctx, change)
	if err != nil || !change.IssueCode {
		return confirmRevocation(s, result, err, change.Name, outcome)
	}
	return s.printResult(result, func(w io.Writer) {
		fmt.Fprintf(w, "enrollment code of handset %q: %s (single use, valid until %s)\n",
			change.Name, result.EnrollmentCode, formatLocalTime(result.CodeExpiresAt))
	})
}

func deleteHandset(s *adminSession, args []string) error {
	result, err := s.client.DeleteHandsetForResult(s.ctx, args[0])
	return confirmRevocation(s, result, err, args[0], "deleted")
}

func showHandset(s *adminSession, args []string) error {
	handset, err := s.client.GetHandset(s.ctx, args[0])
	return s.printResponse(err, handset, func(w io.Writer) {
		printHandsets(w, handset)
		if !handset.Profile.IsZero() {
			fmt.Fprintf(w, "\nProfile: %s\n", handset.Profile)
		}
		printConnections(w, handset.Connections)
	})
}

func newHandsetListCommand() *cobra.Command {
	var tags []string
	template := cobra.Command{Use: "list", Short: "List the handsets", Args: cobra.NoArgs}
	command := newAdminCommand(template, func(s *adminSession, _ []string) error {
		handsets, err := s.client.ListHandsets(s.ctx, tags...)
		return s.printResponse(err, handsets, func(w io.Writer) { printHandsets(w, handsets...) })
	})
	addNameListFlag(command.Flags(), &tags, "tag", "list only the handsets with one of these tags")
	return command
}

func printHandsets(w io.Writer, handsets ...admin.Handset) {
	fmt.Fprintln(w, "HANDSET\tROLE\tSTATE\tCONNECTED\tTAGS\tGROUPS\tDISPLAY NAME\tEXPIRES")
	for _, handset := range handsets {
		var expiresAt string
		if !handset.ExpiresAt.IsZero() {
			expiresAt = formatLocalTime(handset.ExpiresAt)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%t\t%s\t%s\t%s\t%s\n",
			handset.Name, handset.Role, handset.State, handset.IsConnected,
			strings.Join(handset.Tags, ", "), strings.Join(handset.Groups, ", "), handset.DisplayName, expiresAt)
	}
}
