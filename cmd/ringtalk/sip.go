package main

import (
	"github.com/spf13/cobra"

	"ringtalk/internal/gateway/sip"
	"ringtalk/internal/server"
	"ringtalk/internal/server/serverconfig"
)

func init() {
	command := &cobra.Command{Use: "sip", Short: "Run the gateway for SIP phones and MCPTT consoles", Args: cobra.NoArgs}
	configPath := command.Flags().String("config", "sip.yaml", "configuration `file`")
	command.RunE = func(command *cobra.Command, _ []string) error {
		surviveLostOutput()
		config, err := sip.LoadConfig(*configPath)
		if err != nil {
			return err
		}
		logger, closeLogger := server.NewLogger(serverconfig.Options{}, command.ErrOrStderr())
		defer closeLogger()
		gateway, err := sip.Listen(config, logger)
		if err != nil {
			return err
		}
		logger.Info("SIP gateway started", "address", gateway.Address(), "account_count", len(config.Accounts))
		return gateway.Run(command.Context())
	}
	rootCommand.AddCommand(command)
}
