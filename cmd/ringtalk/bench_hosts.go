package main

import (
	"time"

	"github.com/spf13/cobra"

	"ringtalk/internal/testing/bench"
)

func init() {
	benchCommand.AddCommand(newBenchPrepareCommand(), newBenchHostCommand(), newBenchMergeCommand())
}

func addServerLayoutFlags(command *cobra.Command, layout *bench.Layout, overlayDirectory *string) {
	command.Flags().StringSliceVar(&layout.ServerHosts, "server-hosts", nil,
		"`names` of the hosts that run the servers, ordered by site")
	command.Flags().IntVar(&layout.BasePort, "base-port", 7000, "`port` of the reference clock; server n listens on this port plus n")
	command.Flags().StringVar(overlayDirectory, "overlay", "", "overlay `directory` with the credentials")
	requireFlags(command, "overlay")
}

func newBenchPrepareCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "prepare --workload FILE --server-hosts NAMES --overlay DIRECTORY",
		Short: "Create the overlay directory for a run on several hosts",
		Args:  cobra.NoArgs,
	}
	var layout bench.Layout
	var overlayDirectory string
	loadWorkload := addWorkloadFlags(command)
	addServerLayoutFlags(command, &layout, &overlayDirectory)
	command.RunE = func(*cobra.Command, []string) error {
		loaded, err := loadWorkload()
		if err != nil {
			return err
		}
		return bench.Prepare(loaded, layout, overlayDirectory)
	}
	return command
}

func newBenchHostCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "host --workload FILE --overlay DIRECTORY --generator-hosts NAMES [--server-hosts NAMES] " +
			"--index N --start UNIX_SECONDS --output DIRECTORY",
		Short: "Run one host's part of a workload; start it on every host",
		Args:  cobra.NoArgs,
	}
	var options bench.HostOptions
	flags := command.Flags()
	addServerLayoutFlags(command, &options.Layout, &options.OverlayDirectory)
	flags.StringSliceVar(&options.Layout.GeneratorHosts, "generator-hosts", nil,
		"`names` of the hosts that run the handsets, ordered by site")
	flags.IntVar(&options.Index, "index", 0, "this host's index in the generator hosts followed by the server hosts")
	flags.StringVar(&options.OutputDirectory, "output", "", "`directory` for this host's result and history")
	startSeconds := flags.Int64("start", 0, "Unix time in `seconds` at which the load starts; the set-up must fit before it")
	requireFlags(command, "generator-hosts", "index", "start", "output")
	setBenchRunner(command, func(common bench.Options) error {
		options.Options, options.StartTime = common, time.Unix(*startSeconds, 0)
		return bench.RunHost(command.Context(), options)
	})
	return command
}

func newBenchMergeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "merge DIRECTORY...",
		Short: "Check and report a run from the output directories of its hosts",
		Args:  cobra.MinimumNArgs(1),
	}
	var output benchOutputFlags
	output.register(command)
	extraHistories := command.Flags().StringArray("extra-history", nil, "history `file` with further records, such as external faults")
	command.RunE = func(_ *cobra.Command, directories []string) error {
		return output.publish(command, func() (*bench.Report, error) {
			return bench.Merge(bench.MergeOptions{
				Directories: directories, ExtraHistories: *extraHistories, HistoryPath: output.historyPath,
			})
		})
	}
	return command
}
