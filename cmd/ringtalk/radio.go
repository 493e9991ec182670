package main

import (
	"github.com/spf13/cobra"

	"ringtalk/internal/gateway/radio"
	"ringtalk/internal/server"
	"ringtalk/internal/server/serverconfig"
)

func init() {
	command := &cobra.Command{
		Use: "radio", Short: "Run a headless handset for a vehicle, a donor radio or a pipe", Args: cobra.NoArgs,
	}
	configPath := command.Flags().String("config", "radio.yaml", "configuration `file`")
	command.RunE = func(command *cobra.Command, _ []string) error {
		surviveLostOutput()
		config, err := radio.LoadConfig(*configPath)
		if err != nil {
			return err
		}
		logger, closeLogger := server.NewLogger(serverconfig.Options{}, command.ErrOrStderr())
		defer closeLogger()
		return radio.Run(command.Context(), config, command.InOrStdin(), command.OutOrStdout(), logger)
	}
	rootCommand.AddCommand(command)
}
