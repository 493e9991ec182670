package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"

	"github.com/spf13/cobra"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/server/admin"
)

// adminSession is what a command needs in order to call the API and print its result.
type adminSession struct {
	ctx     context.Context
	command *cobra.Command
	config  admin.ClientConfig
	client  *admin.Client
	isJSON  bool
	// isPartial means that no server could confirm that some answer is complete.
	isPartial atomic.Bool
}

// connectionFlags are the flags that select the servers and the caller.
type connectionFlags struct {
	urls            []string
	credentialsPath string
	tlsCAPath       string
}

// newAdminCommand completes a command that calls the API with the user's credentials.
func newAdminCommand(template cobra.Command, run func(s *adminSession, args []string) error) *cobra.Command {
	flags := &connectionFlags{}
	command := flags.completeCommand(template, run)
	addCredentialsFlag(command, &flags.credentialsPath)
	return command
}

// addCredentialsFlag adds --credentials, which is required unless the environment supplies it.
func addCredentialsFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "credentials", os.Getenv("RINGTALK_CREDENTIALS"),
		"credentials `file` of the caller (RINGTALK_CREDENTIALS)")
	command.PreRunE = func(*cobra.Command, []string) error {
		if *path == "" {
			return errors.New("no credentials file is given; pass --credentials or set RINGTALK_CREDENTIALS")
		}
		return nil
	}
}

func (f *connectionFlags) completeCommand(
	template cobra.Command, run func(s *adminSession, args []string) error,
) *cobra.Command {
	command := &template
	session := &adminSession{command: command}
	command.Flags().StringSliceVar(&f.urls, "url", listDefaultURLs(), "base `URL` of a server; several are tried in order (RINGTALK_URL)")
	command.Flags().StringVar(&f.tlsCAPath, "tls-ca", os.Getenv("RINGTALK_TLS_CA"),
		"PEM `file` of the CAs to trust for HTTPS instead of the system's (RINGTALK_TLS_CA)")
	command.Flags().BoolVar(&session.isJSON, "json", false, "print the result as JSON")
	command.RunE = func(_ *cobra.Command, args []string) (err error) {
		session.ctx = command.Context()
		if session.config, err = f.loadClientConfig(); err != nil {
			return err
		}
		session.config.OnPartialView = func(cause string) {
			if !session.isPartial.Swap(true) {
				fmt.Fprintln(command.ErrOrStderr(), "warning:", cause)
			}
		}
		if session.client, err = admin.NewClient(session.config); err != nil {
			return err
		}
		session.client.OnProgress = newProgressPrinter(command.ErrOrStderr())
		return run(session, args)
	}
	return command
}

func listDefaultURLs() []string {
	return strings.Fields(strings.ReplaceAll(os.Getenv("RINGTALK_URL"), ",", " "))
}

func (f *connectionFlags) loadClientConfig() (config admin.ClientConfig, err error) {
	if config.URLs = f.urls; len(f.urls) == 0 {
		return config, errors.New("no server is given; pass --url or set RINGTALK_URL")
	}
	if f.credentialsPath != "" {
		if config.Credentials, err = identity.LoadCredentials(f.credentialsPath); err != nil {
			return config, err
		}
	}
	if f.tlsCAPath != "" {
		config.HTTPClient, err = httpapi.LoadHTTPSClient(f.tlsCAPath)
	}
	return config, err
}

// printResult prints value under --json. Otherwise it runs printText, and aligns its output at tabs.
func (s *adminSession) printResult(value any, printText func(w io.Writer)) error {
	if s.isJSON {
		encoder := json.NewEncoder(s.command.OutOrStdout())
		encoder.SetIndent("", "  ")
		return encoder.Encode(value)
	}
	var text strings.Builder
	printText(&text)
	return writeAligned(s.command.OutOrStdout(), text.String())
}

// printResponse is printResult for the value of a request, unless that failed with err.
func (s *adminSession) printResponse(err error, value any, printText func(w io.Writer)) error {
	if err != nil {
		return err
	}
	return s.printResult(value, printText)
}

// confirmChange reports a change that has no result of its own, unless err is set.
func (s *adminSession) confirmChange(err error, kind, name, outcome string) error {
	return s.printResponse(err, map[string]string{kind: name, "outcome": outcome}, func(w io.Writer) {
		fmt.Fprintf(w, "%s %q %s\n", kind, name, outcome)
	})
}

// newParentCommand returns a command that only has subcommands. Unlike cobra's default, it treats
// an unknown subcommand as an error.
func newParentCommand(name, description string) *cobra.Command {
	return &cobra.Command{
		Use:   name,
		Short: description,
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
}
