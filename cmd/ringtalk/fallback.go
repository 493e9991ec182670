package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/server/admin"
	"ringtalk/internal/server/status"
)

func init() {
	command := newParentCommand("fallback", "Manage the groups in which a site talks while it is cut off")
	command.AddCommand(
		newAdminCommand(cobra.Command{Use: "list", Short: "List the fallback groups of each site", Args: cobra.NoArgs},
			listFallbackGroups),
		newAdminCommand(cobra.Command{
			Use: "add [SITE]...", Short: "Create the fallback group of each named site, or of all",
			Long: "Create the fallback group of each named site, or of all.\n" +
				"Repeat it when a site of one server has grown, to get a group that its servers share.\n" +
				"Every enrolled handset may talk and listen in it.",
		}, addFallbackGroups),
		newAdminCommand(cobra.Command{
			Use: "recover SITE", Short: "Rebuild a fallback group that has permanently lost its majority",
			Args: cobra.ExactArgs(1),
		}, func(s *adminSession, args []string) error {
			change, err := s.client.RecoverFallbackGroup(s.ctx, args[0])
			return s.confirmChange(err, "group", change.Name, "rebuilt")
		}),
	)
	rootCommand.AddCommand(command)
}

func listFallbackGroups(s *adminSession, _ []string) error {
	cluster, err := s.client.GetStatus(s.ctx)
	return s.printResponse(err, cluster.FallbackGroups, func(w io.Writer) {
		fmt.Fprintln(w, "SITE\tGROUP\tVOTERS\tSTATE")
		for _, site := range cluster.Sites {
			isOfSite := func(group status.FallbackGroup) bool { return group.Site == site }
			if !slices.ContainsFunc(cluster.FallbackGroups, isOfSite) {
				fmt.Fprintf(w, "%s\t-\t-\tnone\n", site)
			}
			for _, group := range cluster.FallbackGroups {
				state := "ready"
				if !group.HasMajority {
					state = "no majority answers"
				}
				if isOfSite(group) {
					fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", site, group.Name, strings.Join(group.Range.Voters, ","), state)
				}
			}
		}
	})
}

func addFallbackGroups(s *adminSession, sites []string) error {
	if len(sites) == 0 {
		cluster, err := s.client.GetStatus(s.ctx)
		if err != nil {
			return err
		}
		sites = cluster.Sites
	}
	var failures error
	changes := []admin.FallbackChange{}
	for _, site := range sites {
		if change, err := s.client.AddFallbackGroup(s.ctx, site); httpapi.GetStatus(err) == http.StatusNotFound {
			return fmt.Errorf("%w; fallback groups need every server to run this release", err)
		} else if err != nil {
			failures = errors.Join(failures, fmt.Errorf("site %q: %w", site, err))
		} else {
			changes = append(changes, change)
		}
	}
	return errors.Join(failures, s.printResult(changes, func(w io.Writer) {
		for _, change := range changes {
			fmt.Fprintf(w, "site %q has the fallback group %s\n", change.Site, change.Name)
		}
	}))
}

func printUnavailableFallbackGroups(w io.Writer, groups []status.FallbackGroup) {
	isAvailable := func(group status.FallbackGroup) bool { return group.HasMajority }
	printSection(w, "Fallback groups of which no majority answers", slices.DeleteFunc(slices.Clone(groups), isAvailable),
		func(group status.FallbackGroup) string { return group.Name + ": " + formatRange(group.Range) })
}

// confirmRevocation is confirmChange for a change that may have revoked a handset.
func confirmRevocation(s *adminSession, result admin.ChangeResult, err error, handset, outcome string) error {
	if err != nil || len(result.UnconfirmedFallbackGroups) == 0 {
		return s.confirmChange(err, "handset", handset, outcome)
	}
	response := map[string]any{
		"handset": handset, "outcome": outcome, "unconfirmed_fallback_groups": result.UnconfirmedFallbackGroups,
	}
	return s.printResult(response, func(w io.Writer) {
		fmt.Fprintf(w, "handset %q %s\nIt can still use %s until those servers are reachable again.\n",
			handset, outcome, strings.Join(result.UnconfirmedFallbackGroups, ", "))
	})
}
