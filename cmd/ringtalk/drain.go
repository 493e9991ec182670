package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/server/status"
)

func init() {
	var isCancel, isForced bool
	drainCommand := newAdminCommand(cobra.Command{
		Use:   "drain SERVER|HOST...",
		Short: "Remove running servers from the overlay, and wait until their shutdown is safe",
		Long: "Hand over the servers' controllers, replicas and subscribers without interrupting a call. A drain is refused if a\n" +
			"range would lose its majority. It continues if this command is interrupted. A restart needs only SIGTERM, no drain.",
		Args: cobra.MinimumNArgs(1),
	}, func(s *adminSession, names []string) error {
		if isCancel {
			return changeServers(s, names, "is active", func(name string) error {
				return s.client.CancelDrain(s.ctx, name)
			})
		}
		return changeServers(s, names, "is drained; shutdown is safe", func(name string) error {
			return drainServer(s, name)
		})
	})
	drainCommand.Flags().BoolVar(&isCancel, "cancel", false, "return draining or drained servers to service")
	removeCommand := newAdminCommand(cobra.Command{
		Use:   "remove-server SERVER|HOST...",
		Short: "Remove lost or drained servers, revoke their keys and replace their replicas now", Args: cobra.MinimumNArgs(1),
	}, func(s *adminSession, names []string) error {
		defer func() {
			if status, err := s.client.GetStatus(s.ctx); err == nil {
				warnOfMissingShare(s.command.ErrOrStderr(), status)
			}
		}()
		return changeServers(s, names, "is removed, and its keys are revoked", func(name string) error {
			_, err := s.client.GetServerStatus(s.ctx, name)
			if isForced && httpapi.GetStatus(err) == http.StatusNotFound {
				fmt.Fprintf(s.command.ErrOrStderr(), "warning: %v; if it is misspelled, the intended server stays\n", err)
			}
			_, err = s.client.RemoveServer(s.ctx, name, isForced)
			return err
		})
	})
	removeCommand.Flags().BoolVar(&isForced, "force", false, "also remove a server that still answers, such as a stolen one, or one that never joined")
	rootCommand.AddCommand(drainCommand, removeCommand)
}

func drainServer(s *adminSession, name string) error {
	progress := rate.Sometimes{Interval: 2 * time.Second}
	return s.client.DrainServer(s.ctx, name, func(serverStatus status.Server) {
		progress.Do(func() {
			fmt.Fprintf(s.command.ErrOrStderr(),
				"%s holds %d replicas, leads %d ranges and has %d subscriptions; %.1f MB of recordings and %d alarms remain to copy\n",
				name, serverStatus.ReplicaCount, serverStatus.LeaderCount, serverStatus.SubscriptionCount,
				float64(serverStatus.PendingRecordingBytes)/1e6, serverStatus.PendingAlarmCount)
			for _, line := range listServerWaits(serverStatus) {
				fmt.Fprintln(s.command.ErrOrStderr(), line)
			}
		})
	})
}

// expandHostNames replaces the name of a host that has several servers with the names of those.
func expandHostNames(s *adminSession, names []string) (expanded []string) {
	listServers := sync.OnceValue(func() []string {
		status, _ := s.client.GetStatus(s.ctx) // After an error the name stays, and its change reports the failure.
		for _, server := range status.Servers {
			status.LeftServers = append(status.LeftServers, server.Name)
		}
		return slices.Sorted(slices.Values(status.LeftServers))
	})
	for _, name := range names {
		var servers []string
		if _, err := s.client.GetServerStatus(s.ctx, name); httpapi.GetStatus(err) == http.StatusNotFound {
			isElsewhere := func(server string) bool { return overlay.ParseHostName(server) != name }
			servers = slices.DeleteFunc(slices.Clone(listServers()), isElsewhere)
		}
		if name == "" || len(servers) == 0 {
			servers = []string{name}
		}
		expanded = append(expanded, servers...)
	}
	return expanded
}

// changeServers runs change for all servers at once, and prints outcome for each that succeeded.
func changeServers(s *adminSession, names []string, outcome string, change func(name string) error) error {
	names = expandHostNames(s, names)
	failures := make([]error, len(names))
	var group sync.WaitGroup
	for index, name := range names {
		group.Go(func() { failures[index] = change(name) })
	}
	group.Wait()
	changed := []string{}
	for index, name := range names {
		if failures[index] == nil {
			changed = append(changed, name)
		}
	}
	printErr := s.printResult(map[string][]string{"servers": changed}, func(w io.Writer) {
		for _, name := range changed {
			fmt.Fprintln(w, name, outcome)
		}
	})
	return errors.Join(append(failures, printErr)...)
}
