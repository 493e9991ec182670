package main

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"ringtalk/internal/server"
	"ringtalk/internal/server/serverconfig"
)

func init() {
	var configPath string
	var isCheckOnly, exitsOnStdinClose bool
	command := &cobra.Command{
		Use:   "server",
		Short: "Run one server",
		Long:  "Run one server. On SIGTERM or SIGINT it hands over its controllers and subscribers, and then exits.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := serverconfig.Load(configPath)
			if err != nil {
				return err
			}
			if isCheckOnly {
				if err = server.CheckFiles(config); err == nil {
					fmt.Fprintln(command.OutOrStdout(), configPath, "is valid")
				}
				return err
			}
			if exitsOnStdinClose {
				go exitOnStdinClose()
			}
			server.ConfigureHeap()
			logger, closeLogger := server.NewLogger(config.Options, command.ErrOrStderr())
			defer closeLogger()
			return server.Run(command.Context(), config, logger)
		},
	}
	command.Flags().StringVar(&configPath, "config", "server.yaml", "configuration `file`")
	command.Flags().BoolVar(&isCheckOnly, "check", false, "validate the configuration and its key files, and exit")
	command.Flags().BoolVar(&exitsOnStdinClose, "exit-on-stdin-close", false, "exit when standard input closes, so as not to outlive a parent process")
	rootCommand.AddCommand(command)
}

func exitOnStdinClose() {
	_, _ = io.Copy(io.Discard, os.Stdin) // An error also means that the parent is gone.
	os.Exit(2)
}
