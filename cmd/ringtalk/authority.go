package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"ringtalk/internal/deployment"
)

func init() {
	command := newParentCommand("authority", "Issue certificates from the CA key in the overlay directory")
	command.AddCommand(
		newAuthorityCommand(cobra.Command{
			Use: "renew-server [NAME]...", Short: "Write new certificates for the named servers, or for all",
		}, renewServers),
		newAuthorityCommand(cobra.Command{
			Use: "renew-operator", Short: "Write new credentials for the first operator", Args: cobra.NoArgs,
		}, renewOperator),
		newAuthorityCommand(cobra.Command{
			Use: "rotate", Short: "Perform the next of the three steps that replace the CA key", Args: cobra.NoArgs,
		}, rotateAuthority),
	)
	rootCommand.AddCommand(command)
}

func newAuthorityCommand(template cobra.Command, run func(*deployment.Deployment, io.Writer, []string) error) *cobra.Command {
	var directory string
	addOverlayFlag(&template, &directory)
	template.RunE = func(command *cobra.Command, args []string) error {
		overlay, err := deployment.Open(directory)
		if err != nil {
			return err
		}
		return run(overlay, command.OutOrStdout(), args)
	}
	return &template
}

func renewServers(overlay *deployment.Deployment, output io.Writer, names []string) (err error) {
	if len(names) == 0 {
		if names, err = overlay.ListServerNames(); err != nil {
			return err
		}
	}
	for _, name := range names {
		if err := overlay.RenewServer(name); err != nil {
			return err
		}
		fmt.Fprintln(output, "Wrote new key files to", overlay.GetServerDirectory(name))
	}
	fmt.Fprintln(output, "Copy them over each server's key files. A running server reloads them.")
	return nil
}

func renewOperator(overlay *deployment.Deployment, output io.Writer, _ []string) error {
	if err := overlay.IssueOperatorCredentials(); err != nil {
		return err
	}
	fmt.Fprintln(output, "Wrote", overlay.GetOperatorPath())
	return nil
}

func rotateAuthority(overlay *deployment.Deployment, output io.Writer, _ []string) error {
	if err := overlay.AdvanceRotation(); err != nil {
		return err
	}
	if len(overlay.Authority.PublicKeys()) == 1 {
		fmt.Fprintln(output, "This is the last step: servers with the new files no longer trust the old CA key.")
	} else {
		fmt.Fprintln(output, "Before the next step, every server needs its new files and every handset must renew its certificate.")
	}
	if err := renewOperator(overlay, output, nil); err != nil {
		return err
	}
	return renewServers(overlay, output, nil)
}
