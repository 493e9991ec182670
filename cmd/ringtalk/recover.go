package main

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/server/admin"
	"ringtalk/internal/server/drain"
	"ringtalk/internal/server/replaced"
	"ringtalk/internal/server/status"
)

func init() {
	var lostServers []string
	var discardsReplaced, removesLost bool
	command := newAdminCommand(cobra.Command{
		Use:   "recover",
		Short: "Rebuild the ranges that have permanently lost their majority",
		Long: "Rebuild each range without a majority from its newest reachable replica. Tokens continue above all earlier ones.\n" +
			"The lost servers must be stopped: a majority that is only partitioned would go on granting the floor.\n" +
			"Without --lost, change nothing, and say what a recovery may lose.",
		Example: "  ringtalk recover --lost south-1,west-1\n  ringtalk recover --lost south,west --remove",
		Args:    cobra.NoArgs,
	}, func(s *adminSession, _ []string) error {
		if discardsReplaced {
			discarded, err := s.client.DiscardReplacedStates(s.ctx)
			return s.printResponse(err, discarded, func(w io.Writer) {
				fmt.Fprintf(w, "Discarded %d replaced states.\n", len(discarded))
			})
		}
		if removesLost && len(lostServers) == 0 {
			return errors.New("--remove requires --lost")
		}
		recovery, err := s.client.PlanRecovery(s.ctx)
		if err == nil && len(lostServers) > 0 {
			recovery, err = s.client.ApplyRecovery(s.ctx, recovery, lostServers)
		}
		if err == nil && removesLost && len(recovery.Ranges) > 0 {
			recovery, err = s.client.RemoveLostServers(s.ctx, recovery, lostServers)
		}
		return s.printResponse(err, recovery, func(w io.Writer) { printRecovery(w, recovery) })
	})
	command.Flags().StringSliceVar(&lostServers, "lost", nil,
		"`names` of the servers, hosts or sites that you confirm to be stopped and lost")
	command.Flags().BoolVar(&removesLost, "remove", false,
		"then remove the lost servers and revoke their keys, as remove-server does")
	command.Flags().BoolVar(&discardsReplaced, "discard-replaced", false,
		"delete the replaced states that 'status' lists as conflicts; 'backup --replaced' saves them")
	command.MarkFlagsMutuallyExclusive("lost", "discard-replaced")
	rootCommand.AddCommand(command)
}

func printRecovery(w io.Writer, recovery admin.Recovery) {
	if len(recovery.Ranges) == 0 {
		fmt.Fprintln(w, "Every range has a majority; there is nothing to recover.")
		return
	}
	fmt.Fprintf(w, "%d ranges lost their majority. Changes that only the lost servers held are not recovered: recent changes of\n"+
		"groups and handsets, revocations, and queued floor requests.\n", len(recovery.Ranges))
	printSection(w, "Affected groups", recovery.Groups, strings.Clone)
	printSection(w, "Ranges", recovery.Ranges, func(plan drain.RangeRecovery) string {
		if plan.Survivor == "" {
			return fmt.Sprintf(
				"range %d has no surviving replica, restarts EMPTY and awaits: ringtalk restore --range %[1]d FILE", plan.ID)
		}
		return fmt.Sprintf("range %d continues from entry %d on %s", plan.ID, plan.LastIndex, plan.Survivor)
	})
	if !recovery.IsApplied {
		fmt.Fprintf(w, "\nNothing was changed. Once these servers are certain to be stopped: %s\n",
			status.FormatRecoveryCommand(recovery.Lost))
		return
	}
	printAccessReport(w, recovery.AccessReport)
	if len(recovery.Removed) > 0 {
		fmt.Fprintf(w, "\nThe ranges are rebuilt. Removed, with their keys revoked: %s\n", strings.Join(recovery.Removed, " "))
		return
	}
	fmt.Fprintf(w, "\nThe ranges are rebuilt. Next, for the servers that will not return: ringtalk remove-server %s\n",
		strings.Join(recovery.Lost, " "))
}

func printLosses(w io.Writer, losses status.Losses) {
	printSection(w, "Ranges that accept no change until 'ringtalk restore FILE' or 'ringtalk restore --empty'",
		losses.AwaitingRestore, func(rangeID wire.RangeID) string { return fmt.Sprint("range ", rangeID) })
	printSection(w, "CONFLICT: 'recover' has replaced ranges whose other replicas had confirmed further changes",
		losses.ListLatestConflicts(), formatConflict)
	if len(losses.Conflicts) > 0 {
		fmt.Fprintln(w, "Their removals and revocations are applied again. 'ringtalk audit' lists their other changes.")
		fmt.Fprintln(w, "Save them with 'ringtalk backup --replaced FILE', then run 'ringtalk recover --discard-replaced'.")
	}
}

func formatConflict(conflict replaced.Conflict) string {
	text := fmt.Sprintf("range %d on %s, recovered at %s",
		conflict.Range, conflict.Server, formatLocalTime(conflict.RecoveredAt))
	appendNames := func(kind string, names []string, count int) {
		if count > 0 {
			text += fmt.Sprintf("; %s %s", kind, strings.Join(names, ", "))
		}
		if count > len(names) {
			text += fmt.Sprintf(" and %d more", count-len(names))
		}
	}
	appendNames("groups", conflict.Groups, conflict.GroupCount)
	appendNames("handsets", conflict.Handsets, conflict.HandsetCount)
	return text
}
