package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"ringtalk/internal/server/admin"
	"ringtalk/internal/server/drain"
)

func init() {
	var lostServers []string
	command := newAdminCommand(cobra.Command{
		Use:   "recover",
		Short: "Rebuild the ranges that have permanently lost their majority",
		Long: "Without --lost, name the ranges and groups that have no majority, and what a recovery may lose.\n" +
			"With --lost, rebuild each of them from its newest reachable replica. Tokens continue above all earlier ones.\n" +
			"The lost servers must be stopped: a majority that is only partitioned would go on granting the floor.",
		Args: cobra.NoArgs,
	}, func(s *adminSession, _ []string) error {
		recovery, err := s.client.PlanRecovery(s.ctx)
		if err == nil && len(lostServers) > 0 {
			recovery, err = s.client.ApplyRecovery(s.ctx, recovery, lostServers)
		}
		return s.printResponse(err, recovery, func(w io.Writer) { printRecovery(w, recovery) })
	})
	command.Flags().StringSliceVar(&lostServers, "lost", nil, "`names` of the servers that you confirm to be stopped and lost")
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
			return fmt.Sprintf("range %d has no surviving replica and restarts EMPTY; then use: ringtalk restore --range %d FILE", plan.ID, plan.ID)
		}
		return fmt.Sprintf("range %d continues from entry %d on %s", plan.ID, plan.LastIndex, plan.Survivor)
	})
	if recovery.IsApplied {
		printAccessReport(w, recovery.AccessReport)
		fmt.Fprintf(w, "\nThe ranges are rebuilt. Next, for the servers that will not return: ringtalk remove-server %s\n", strings.Join(recovery.Lost, " "))
	} else {
		fmt.Fprintf(w, "\nNothing was changed. Once these servers are certain to be stopped: ringtalk recover --lost %s\n", strings.Join(recovery.Lost, ","))
	}
}
