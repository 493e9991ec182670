package main

import (
	"github.com/spf13/cobra"

	"ringtalk/internal/deployment/demo"
)

func init() {
	var config demo.Config
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster with sample groups and simulated crews, until Ctrl-C",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			// The temporary directory is removed also when the terminal closes.
			ctx, stop := cancelOnHangup(command.Context())
			defer stop()
			return demo.Run(ctx, config, command.OutOrStdout())
		},
	}
	command.Flags().IntVar(&config.ServerCount, "servers", 5, "number of server processes")
	command.Flags().IntVar(&config.FirstPort, "port", 0,
		"UDP and TCP `port` of the first server; the others use the following ones (default: any free ports)")
	command.Flags().StringVar(&config.Directory, "directory", "", "new `directory` in which to keep the cluster's files (default: a temporary one)")
	rootCommand.AddCommand(command)
}
