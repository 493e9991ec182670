package main

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"ringtalk/internal/cluster/presence"
	"ringtalk/internal/server/status"
)

func init() {
	groupCommand.AddCommand(
		newAdminCommand(cobra.Command{
			Use: "show GROUP", Short: "Show a group's controller, epoch, holder, queue, tree and listeners", Args: cobra.ExactArgs(1),
		}, withOpenSubstitute(showGroup)),
		newAdminCommand(cobra.Command{
			Use: "revoke-holder GROUP", Short: "Take the floor from the current talker", Args: cobra.ExactArgs(1),
		}, withOpenSubstitute(revokeHolder)),
		newAdminCommand(cobra.Command{
			Use: "acknowledge GROUP", Short: "Acknowledge the emergencies that `group show` has listed to you", Args: cobra.ExactArgs(1),
		}, withOpenSubstitute(acknowledgeGroup)),
	)
}

func acknowledgeGroup(s *adminSession, args []string) error {
	result, err := s.client.AcknowledgeEmergency(s.ctx, args[0])
	if err == nil && result.RemainingCount > 0 {
		err = fmt.Errorf("%d alarms of group %q stay open because you have not seen them; run `ringtalk group show` first",
			result.RemainingCount, args[0])
	}
	if err == nil && result.IsUnconfirmed {
		fmt.Fprintln(s.command.ErrOrStderr(), "warning: the acknowledgement is", unconfirmedText)
	}
	return s.confirmChange(err, "group", args[0], "acknowledged")
}

func showGroup(s *adminSession, args []string) error {
	status, err := fetchGroupStatus(s, args[0], s.client.ShowGroup)
	return s.printResponse(err, status, func(w io.Writer) {
		fmt.Fprintf(w, "Group:\t%s\nReplicas:\t%s\n", status.Name, formatRange(status.Range))
		if status.IsBroadcast {
			fmt.Fprintln(w, "Broadcast:\tmembers always hear it")
		}
		if status.HasMajority {
			printFloor(w, status)
		} else {
			fmt.Fprintln(w, "Controller:\tnone: no majority answers, so new floor requests are refused")
		}
		fmt.Fprintf(w, "Emergencies:\t%s\n", cmp.Or(strings.Join(status.Emergencies, ", "), "none"))
		fmt.Fprintln(w, "\nSERVER\tSITE\tROLE\tREACHABLE\tLISTENERS\tSTANDBYS\tRELAYS\tFRAMES SENT")
		for _, node := range status.Tree {
			fmt.Fprintf(w, "%s\t%s\t%s\t%t\t%d\t%d\t%d\t%d\n",
				node.Server, node.Site, node.Role, node.IsReachable,
				node.ListenerCount, node.StandbyCount, node.RelayCount, node.FramesSent)
		}
		if len(status.Presence) > 0 {
			fmt.Fprintln(w, "\nMEMBER\tPRESENCE")
		}
		for _, member := range status.Presence {
			fmt.Fprintf(w, "%s\t%s\n", member.Handset, describePresence(member))
		}
		printPartialPresence(w, status.Report)
	})
}

func printFloor(w io.Writer, groupStatus status.Group) {
	formatRequest := func(request status.FloorRequest) string {
		return fmt.Sprintf("%s (priority %d)", request.Handset, request.Priority)
	}
	holder := "none"
	if groupStatus.Holder != nil {
		holder = formatRequest(*groupStatus.Holder)
	}
	var queue []string
	for _, request := range groupStatus.Queue {
		queue = append(queue, formatRequest(request))
	}
	fmt.Fprintf(w, "Controller:\t%s\nEpoch:\t%d\nToken:\t%d\nHolder:\t%s\n",
		groupStatus.Controller, groupStatus.Epoch, groupStatus.Token, holder)
	fmt.Fprintf(w, "Queue:\t%s\n", cmp.Or(strings.Join(queue, ", "), "empty"))
	fmt.Fprintf(w, "Members:\t%d, of which %d connected", groupStatus.MemberCount, len(groupStatus.Connected))
	if groupStatus.Presence != nil { // A server of the previous release reports none.
		isListening := func(state presence.State) bool { return state == presence.Listening }
		fmt.Fprintf(w, " and %d listening", len(groupStatus.SelectNames(isListening)))
	}
	fmt.Fprintln(w)
}

func revokeHolder(s *adminSession, args []string) error {
	status, err := fetchGroupStatus(s, args[0], s.client.ShowGroupFloor)
	switch {
	case err != nil:
		return err
	case !status.HasMajority:
		return fmt.Errorf("group %q has no majority; a hold in it ends when its lease expires", status.Name)
	case status.Holder == nil:
		return fmt.Errorf("no handset holds the floor of group %q", status.Name)
	}
	result, err := s.client.RevokeHolder(s.ctx, status.Name, status.Token)
	if err == nil && result.Holder == "" {
		err = fmt.Errorf("the hold of %q in group %q had already ended", status.Holder.Handset, status.Name)
	}
	return s.confirmChange(err, "holder", result.Holder, "lost the floor")
}
