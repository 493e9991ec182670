// Command audit records what handsets send and receive while servers fail, and checks the record
// against docs/guarantees.md. It shares no code with the benchmark, the simulator or their checker.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"ringtalk/test/audit/driver"
	"ringtalk/test/audit/promise"
	"ringtalk/test/audit/record"
)

func main() {
	root := &cobra.Command{Use: "audit", SilenceUsage: true}
	root.AddCommand(buildDriveCommand(), &cobra.Command{
		Use:   "check FAULTS < RECORD",
		Short: `Check a record; each line of FAULTS is "UNIX_START UNIX_END SEVERITY NAME [GROUP...]"`,
		Long: "Check a record. Each line of FAULTS is\n" +
			"UNIX_START UNIX_END overload|planned|failure|quorum_loss|outage NAME [GROUP...]",
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error { return checkRecord(arguments[0]) },
	}, &cobra.Command{
		Use:    driver.PeerCommand,
		Hidden: true,
		RunE: func(*cobra.Command, []string) error {
			return driver.RunPeer(context.Background(), os.Stdin, os.Stdout)
		},
	})
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func buildDriveCommand() *cobra.Command {
	config := driver.Config{OnLoadStart: func() { slog.Info("the load has started") }}
	command := &cobra.Command{
		Use:   "drive > RECORD",
		Short: "Load a new overlay and record its handsets",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			if len(config.URLs) == 0 || len(config.Servers) == 0 || len(config.Sites) == 0 {
				return errors.New("--urls, --servers and --sites are required")
			}
			workDirectory, err := os.MkdirTemp("", "ringtalk-audit")
			if err != nil {
				return err
			}
			defer os.RemoveAll(workDirectory)
			return driver.Run(context.Background(), config, workDirectory, os.Stdout)
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.Binary, "binary", "ringtalk", "path of the ringtalk command")
	flags.StringVar(&config.OverlayDirectory, "overlay", "overlay", "output directory of ringtalk init")
	flags.StringSliceVar(&config.URLs, "urls", nil, "base URLs of some servers")
	flags.StringSliceVar(&config.Servers, "servers", nil, "UDP addresses of some servers")
	flags.StringSliceVar(&config.Sites, "sites", nil, "sites over which the handsets are spread")
	flags.IntVar(&config.GroupCount, "groups", 60, "number of small groups")
	flags.IntVar(&config.IncidentSize, "incident-size", 0, "handsets in the incident; relays need more than 96")
	flags.StringSliceVar(&config.HandoffServers, "handoff-servers", nil, "servers to drain and return to service in turn")
	flags.StringVar(&config.PeerDriver, "peer-driver", "", "a build with the previous client, for every second handset")
	flags.DurationVar(&config.Duration, "duration", time.Minute, "duration of the load")
	flags.Uint64Var(&config.Seed, "seed", 1, "seed of the presses")
	return command
}

func checkRecord(faultsPath string) error {
	faultsFile, err := os.Open(faultsPath)
	if err != nil {
		return err
	}
	defer faultsFile.Close()
	entries, err := record.ReadEntries(os.Stdin)
	if err != nil {
		return err
	}
	faults, err := promise.ParseFaults(faultsFile, entries[0].UnixTime)
	if err != nil {
		return err
	}
	report := promise.CheckRecord(entries, faults)
	fmt.Print(report.FormatSummary())
	if len(report.Violations) > 0 {
		return errors.New("the record violates a promise")
	}
	return nil
}
