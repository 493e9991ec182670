package main

import (
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/spf13/cobra"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/network/httpapi"
)

func init() {
	command := newParentCommand("member", "Manage the members of a group")
	command.AddCommand(
		newMemberAddCommand(),
		newAdminCommand(cobra.Command{
			Use: "remove GROUP HANDSET...", Short: "Remove members", Args: cobra.MinimumNArgs(2),
		}, withChangedSubstitute(removeMembers)),
		newAdminCommand(cobra.Command{Use: "list GROUP", Short: "List the members", Args: cobra.ExactArgs(1)},
			withOpenSubstitute(listMembers)),
	)
	rootCommand.AddCommand(command)
}

func newMemberAddCommand() *cobra.Command {
	var member directory.MemberSpec
	template := cobra.Command{
		Use: "add GROUP HANDSET...", Short: "Add members, or change the permissions that the flags name",
		Args: cobra.MinimumNArgs(2),
	}
	command := newAdminCommand(template, withChangedSubstitute(func(s *adminSession, args []string) error {
		if err := checkNonzeroFlags(s.command, "max-priority"); err != nil {
			return err
		}
		member.KeepsReceiveOnly = !s.command.Flags().Changed("receive-only")
		change := directory.GroupChange{Mode: directory.ModeUpdate, Name: args[0]}
		for _, member.Name = range args[1:] {
			change.Members = append(change.Members, member)
		}
		return changeGroup(s, change, "updated")
	}))
	command.Flags().BoolVar(&member.ReceiveOnly, "receive-only", false,
		"let the members listen but not talk; --receive-only=false lets them talk again")
	command.Flags().IntVar(&member.MaxPriority, "max-priority", 0,
		"highest priority: 1 normal, 2 high, 3 emergency (initially 3)")
	return command
}

// checkRemovedMember refuses a name that is not a member, since a misspelling would leave the intended
// handset in the group. It accepts an incident's former member, which could otherwise return by a group or tag.
func checkRemovedMember(s *adminSession, group directory.GroupInfo, name string) error {
	if slices.ContainsFunc(group.Members, func(member directory.MemberSpec) bool { return member.Name == name }) {
		return nil
	}
	if group.IsIncident {
		handset, err := s.client.GetHandset(s.ctx, name)
		if err != nil && httpapi.GetStatus(err) != http.StatusNotFound {
			return err
		}
		if handset.FormerGroups[group.Name] != 0 || slices.Contains(handset.Groups, group.Name) {
			return nil
		}
	}
	return fmt.Errorf("handset %q is not a member of group %q; nothing was changed", name, group.Name)
}

func removeMembers(s *adminSession, args []string) error {
	group, err := s.client.GetGroup(s.ctx, args[0])
	if err != nil {
		return err
	}
	for _, name := range args[1:] {
		if err := checkRemovedMember(s, group, name); err != nil {
			return err
		}
	}
	change := directory.GroupChange{Mode: directory.ModeUpdate, Name: group.Name, RemovedMembers: args[1:]}
	return changeGroup(s, change, "updated")
}

func listMembers(s *adminSession, args []string) error {
	group, err := s.client.GetGroup(s.ctx, args[0])
	return s.printResponse(err, group, func(w io.Writer) {
		fmt.Fprintln(w, "HANDSET\tRECEIVE ONLY\tMAX PRIORITY")
		for _, member := range group.Members {
			fmt.Fprintf(w, "%s\t%t\t%d\n", member.Name, member.ReceiveOnly, member.MaxPriority)
		}
	})
}
