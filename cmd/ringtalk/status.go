package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"ringtalk/internal/server/status"
)

// maxListedItems bounds each list in the text form of a status. --json gives all items.
const maxListedItems = 20

func init() {
	rootCommand.AddCommand(newAdminCommand(cobra.Command{
		Use: "status", Short: "Show the servers, handoffs, under-replicated ranges and groups without a majority", Args: cobra.NoArgs,
	}, func(s *adminSession, _ []string) error {
		status, err := s.client.GetStatus(s.ctx)
		return s.printResponse(err, status, func(w io.Writer) { printClusterStatus(w, status) })
	}))
}

func printClusterStatus(w io.Writer, clusterStatus status.Cluster) {
	fmt.Fprintln(w, "SERVER\tSITE\tADDRESS\tSTATE\tHEALTH\tREPLICAS\tLEADS\tSUBSCRIPTIONS\tPACKETS/S\tVERSION")
	slices.SortFunc(clusterStatus.Servers, func(left, right status.Server) int {
		return cmp.Or(cmp.Compare(left.Site, right.Site),
			cmp.Compare(len(left.Name), len(right.Name)), cmp.Compare(left.Name, right.Name))
	})
	for _, server := range clusterStatus.Servers {
		load := "-\t-\t-\t-"
		if server.IsReachable {
			load = fmt.Sprintf("%d\t%d\t%d\t%d",
				server.ReplicaCount, server.LeaderCount, server.SubscriptionCount, server.DatagramsPerSecond)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n",
			server.Name, server.Site, server.Address, server.State, formatHealth(server), load, cmp.Or(server.Version, "-"))
	}
	fmt.Fprintf(w, "\n%d ranges: %d in handoff, %d under-replicated, %d without a majority\n",
		clusterStatus.RangeCount, len(clusterStatus.Handoffs),
		len(clusterStatus.UnderReplicated), len(clusterStatus.WithoutMajority))
	if clusterStatus.UnlistedRangeCount > 0 {
		fmt.Fprintf(w, "At least %d groups have no majority: no replica reported the groups of %d of those ranges\n",
			len(clusterStatus.GroupsWithoutMajority), clusterStatus.UnlistedRangeCount)
	}
	printWaits(w, clusterStatus)
	printLosses(w, clusterStatus.Losses)
	printSection(w, "Groups without a majority", clusterStatus.GroupsWithoutMajority, strings.Clone)
	printSection(w, "Failed stores", listStoreFaults(clusterStatus.Servers), strings.Clone)
	printSection(w, "Why servers wait", listServerWaits(clusterStatus.Servers...), strings.Clone)
	printSection(w, "Recordings without a confirmed second copy",
		listPendingRecordings(clusterStatus.Servers), strings.Clone)
	printSection(w, "Ranges without a majority", clusterStatus.WithoutMajority, formatRange)
	printSection(w, "Under-replicated ranges", clusterStatus.UnderReplicated, formatRange)
	printUnavailableFallbackGroups(w, clusterStatus.FallbackGroups)
	printSection(w, "Handoffs", clusterStatus.Handoffs, formatRange)
	printQuality(w, clusterStatus.Quality)
	warnOfMissingShare(w, clusterStatus)
}

// printWaits prints each reason for the lack of a majority once, with the number of ranges that have it.
func printWaits(w io.Writer, clusterStatus status.Cluster) {
	rangeCounts := map[string]int{}
	for _, unavailable := range clusterStatus.WithoutMajority {
		if unavailable.Wait != nil { // The previous release omits it.
			rangeCounts[unavailable.Wait.Explanation]++
		}
	}
	printSection(w, "Why ranges wait", slices.Sorted(maps.Keys(rangeCounts)), func(explanation string) string {
		return fmt.Sprintf("%d of %d: %s", rangeCounts[explanation], len(clusterStatus.WithoutMajority), explanation)
	})
	if clusterStatus.RecoveryCommand != "" {
		fmt.Fprintf(w, "To resume without those servers, make sure that they are stopped, and run: %s\n",
			clusterStatus.RecoveryCommand)
	}
}

func listStoreFaults(servers []status.Server) (faults []string) {
	for _, server := range servers {
		for _, store := range slices.Sorted(maps.Keys(server.StoreFaults)) {
			faults = append(faults, fmt.Sprintf("%s, %s: %s", server.Name, store, server.StoreFaults[store]))
		}
	}
	return faults
}

func listServerWaits(servers ...status.Server) (lines []string) {
	for _, server := range servers {
		for _, wait := range server.Waits {
			lines = append(lines, server.Name+": "+wait)
		}
	}
	return lines
}

func listPendingRecordings(servers []status.Server) (lines []string) {
	for _, server := range servers {
		if server.PendingRecordingBytes > 0 {
			lines = append(lines, fmt.Sprintf("%s: %d bytes", server.Name, server.PendingRecordingBytes))
		}
	}
	return lines
}

func formatHealth(server status.Server) string {
	switch {
	case server.IsDiskStalled:
		return "disk stalled"
	case len(server.StoreFaults) > 0:
		return "store failed"
	case server.IsFailed:
		return "failed"
	case !server.IsReachable:
		return "unreachable"
	case !server.IsReady:
		return "not ready"
	default:
		return "ready"
	}
}

func printSection[T any](w io.Writer, title string, items []T, format func(T) string) {
	if len(items) > 0 {
		fmt.Fprintf(w, "\n%s:\n", title)
	}
	for _, item := range items[:min(len(items), maxListedItems)] {
		fmt.Fprintf(w, "  %s\n", format(item))
	}
	if len(items) > maxListedItems {
		fmt.Fprintf(w, "  and %d more (--json lists all)\n", len(items)-maxListedItems)
	}
}

func formatRange(rangeStatus status.Range) string {
	text := fmt.Sprintf("range %d on %s", rangeStatus.ID, strings.Join(rangeStatus.Voters, ", "))
	appendNames := func(label string, names []string) {
		if len(names) > 0 {
			text += "; " + label + " " + strings.Join(names, ", ")
		}
	}
	appendNames("unhealthy:", rangeStatus.Unhealthy)
	appendNames("suspended:", rangeStatus.Suspended)
	appendNames("leaving", rangeStatus.From)
	appendNames("moving to", rangeStatus.To)
	return text
}
