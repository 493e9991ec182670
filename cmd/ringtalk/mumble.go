package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"ringtalk/internal/gateway/mumble"
	"ringtalk/internal/server"
	"ringtalk/internal/server/serverconfig"
)

func init() {
	command := &cobra.Command{Use: "mumble", Short: "Run the gateway for Mumble apps", Args: cobra.NoArgs}
	configPath := command.Flags().String("config", "mumble.yaml", "configuration `file`")
	command.RunE = func(command *cobra.Command, _ []string) error {
		surviveLostOutput()
		config, err := mumble.LoadConfig(*configPath)
		if err != nil {
			return err
		}
		logger, closeLogger := server.NewLogger(serverconfig.Options{}, command.ErrOrStderr())
		defer closeLogger()
		return mumble.Run(command.Context(), config, logger)
	}
	command.AddCommand(&cobra.Command{
		Use: "password CREDENTIALS_FILE", Short: "Generate or replace the password of an account", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			userName, password, err := mumble.ResetPassword(args[0])
			if err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "User name: %s\nPassword:  %s\n", userName, password)
			}
			return err
		},
	})
	rootCommand.AddCommand(command)
}
