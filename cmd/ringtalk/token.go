package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/network/httpapi"
)

func init() {
	var credentialsPath string
	var lifetime time.Duration
	command := &cobra.Command{
		Use:   "token",
		Short: "Print a bearer token for the HTTP API",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if lifetime <= 0 || lifetime > httpapi.MaxTokenLifetime {
				return fmt.Errorf("--lifetime is %s, expected a positive duration of at most %s", lifetime, httpapi.MaxTokenLifetime)
			}
			credentials, err := identity.LoadCredentials(credentialsPath)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), httpapi.IssueToken(credentials, time.Now().Add(lifetime)))
			return err
		},
	}
	addCredentialsFlag(command, &credentialsPath)
	command.Flags().DurationVar(&lifetime, "lifetime", time.Hour, "validity of the token")
	rootCommand.AddCommand(command)
}
