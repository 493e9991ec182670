package main

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/deployment"
	"ringtalk/internal/server/admin"
	"ringtalk/internal/server/status"
)

func init() {
	command := newParentCommand("authority", "Issue certificates from the CA key in the overlay directory")
	command.AddCommand(
		newAuthorityCommand(cobra.Command{
			Use: "renew-server [SERVER|HOST]...", Short: "Write new certificates for the named servers, or for all",
		}, renewServers),
		newOverlayAdminCommand(cobra.Command{
			Use: "renew-operator", Short: "Write new credentials for the first operator, and revoke its earlier ones",
			Args: cobra.NoArgs,
		}, renewOperator),
		newAuthorityCommand(cobra.Command{
			Use: "rotate", Short: "Perform the next of the three steps that replace the CA key", Args: cobra.NoArgs,
		}, rotateAuthority),
	)
	rootCommand.AddCommand(command)
}

func newAuthorityCommand(
	template cobra.Command, run func(*deployment.Deployment, status.Cluster, io.Writer, []string) error,
) *cobra.Command {
	var directory string
	addOverlayFlag(&template, &directory)
	template.RunE = func(command *cobra.Command, args []string) error {
		overlay, err := deployment.Open(directory)
		if err != nil {
			return err
		}
		defer watchTLSAuthority(command.OutOrStdout(), overlay)()
		status, err := fetchKeyStatus(command.Context(), overlay)
		if err != nil {
			fmt.Fprintf(command.ErrOrStderr(),
				"warning: no server has said which servers are removed; do not copy new keys to such a server: %v\n", err)
		}
		alignShares(overlay, status)
		return run(overlay, status, command.OutOrStdout(), args)
	}
	return &template
}

// newOverlayAdminCommand completes a command that needs both the overlay directory and the API. Without
// a URL it calls the enrolled servers. run chooses the credentials.
func newOverlayAdminCommand(
	template cobra.Command, run func(*adminSession, *deployment.Deployment, []string) error,
) *cobra.Command {
	var directory string
	var overlay *deployment.Deployment
	flags := &connectionFlags{}
	command := flags.completeCommand(template, func(s *adminSession, args []string) error {
		return run(s, overlay, args)
	})
	addOverlayFlag(command, &directory)
	command.PreRunE = func(*cobra.Command, []string) (err error) {
		if overlay, err = deployment.Open(directory); err != nil {
			return err
		}
		return flags.useEnrolledServers(overlay)
	}
	return command
}

// useEnrolledServers selects the servers of the overlay directory, unless URLs are given.
func (f *connectionFlags) useEnrolledServers(overlay *deployment.Deployment) error {
	if len(f.urls) > 0 {
		return nil
	}
	servers, err := overlay.ListServers()
	for _, server := range servers {
		f.urls = append(f.urls, server.GetURL())
	}
	f.tlsCAPath = cmp.Or(f.tlsCAPath, overlay.GetTLSAuthorityPath())
	return err
}

// useCredentials makes the session's further requests those of credentials.
func (s *adminSession) useCredentials(credentials *identity.Credentials) (err error) {
	s.config.Credentials = credentials
	s.client, err = admin.NewClient(s.config)
	return err
}

// watchTLSAuthority returns a function that reports a change of the HTTPS CA's certificate since now.
func watchTLSAuthority(output io.Writer, overlay *deployment.Deployment) (report func()) {
	previous, _ := os.ReadFile(overlay.GetTLSAuthorityPath()) // The command fails if it needs a missing file.
	return func() { reportTLSAuthorityChange(output, overlay, previous) }
}

func reportTLSAuthorityChange(output io.Writer, overlay *deployment.Deployment, previousText []byte) {
	if current, _ := os.ReadFile(overlay.GetTLSAuthorityPath()); !bytes.Contains(previousText, current) {
		fmt.Fprintf(output, "%s has changed to cover the servers' domains and networks. Install it on browsers and other HTTPS clients:\n"+
			"their earlier copy may not accept the new hosts.\n", overlay.GetTLSAuthorityPath())
	}
}

func renewServers(
	overlay *deployment.Deployment, clusterStatus status.Cluster, output io.Writer, serversOrHosts []string,
) error {
	var names []string
	for _, name := range serversOrHosts {
		servers, err := overlay.LoadServersOrHost(name)
		if err != nil {
			return err
		}
		for _, server := range servers {
			names = append(names, server.Name)
		}
	}
	for _, name := range names {
		if isRemoved(overlay, clusterStatus, name) {
			return fmt.Errorf("server %s was removed; 'ringtalk replace-server' gives it new keys", name)
		}
	}
	if len(names) == 0 {
		servers, err := overlay.ListServers()
		if err != nil {
			return err
		}
		for _, server := range servers {
			if isRemoved(overlay, clusterStatus, server.Name) {
				fmt.Fprintln(output, "Skipped", server.Name+", which was removed.")
			} else {
				names = append(names, server.Name)
			}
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

// renewOperator first writes credentials with which to ask, because the earlier ones may be lost or expired.
func renewOperator(s *adminSession, overlay *deployment.Deployment, _ []string) error {
	credentials, err := overlay.IssueOperatorCredentials(time.Time{})
	if err == nil {
		err = s.useCredentials(credentials)
	}
	if err != nil {
		return err
	}
	validFrom, err := s.client.RevokeOwnCertificates(s.ctx)
	if err != nil {
		return fmt.Errorf("wrote %s, but the earlier credentials may still be valid; repeat the command: %w",
			overlay.GetOperatorPath(), err)
	}
	if _, err := overlay.IssueOperatorCredentials(validFrom); err != nil {
		return err
	}
	return s.printResult(map[string]string{"file": overlay.GetOperatorPath()}, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote %s. The earlier credentials are revoked.\n", overlay.GetOperatorPath())
	})
}

func rotateAuthority(
	overlay *deployment.Deployment, clusterStatus status.Cluster, output io.Writer, _ []string,
) error {
	checkPrevious := func(startedAt time.Time) error {
		for _, server := range clusterStatus.Servers {
			if issuedAt := server.CertificateIssuedAt; server.IsReachable && !issuedAt.IsZero() && issuedAt.Before(startedAt) {
				return fmt.Errorf("nothing was changed: server %s does not use the files of the previous step; copy them from %s",
					server.Name, overlay.GetServerDirectory(server.Name))
			}
		}
		return nil
	}
	return overlay.RunRotationStep(checkPrevious, func(isResumed bool) error {
		if isResumed {
			fmt.Fprintln(output, "This run finishes the step that the previous one left incomplete.")
		}
		return writeRotationFiles(overlay, clusterStatus, output)
	})
}

func writeRotationFiles(overlay *deployment.Deployment, clusterStatus status.Cluster, output io.Writer) error {
	if len(overlay.Authority.PublicKeys()) == 1 {
		fmt.Fprintln(output, "This is the last step: servers with the new files no longer trust the old CA key.")
	} else {
		fmt.Fprintln(output, "Before the next step, every server needs its new files and every handset must renew its certificate.")
	}
	if _, err := overlay.IssueOperatorCredentials(time.Time{}); err != nil {
		return err
	}
	fmt.Fprintln(output, "Wrote", overlay.GetOperatorPath())
	return renewServers(overlay, clusterStatus, output, nil)
}
