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
			return demo.Run(command.Context(), config, command.OutOrStdout())
		},
	}
	command.Flags().IntVar(&config.ServerCount, "servers", 5, "number of server processes")
	command.Flags().StringVar(&config.Directory, "directory", "", "new `directory` in which to keep the cluster's files (default: a temporary one)")
	rootCommand.AddCommand(command)
}
