package main

import (
	"cmp"
	"fmt"
	"net/http"
	"os"

	"github.com/spf13/cobra"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/deployment"
	"ringtalk/internal/network/httpapi"
)

// replacementBootstrapCount is how many running servers a replacement can join through.
const replacementBootstrapCount = 3

// serverReplacement holds the flags of `replace-server`.
type serverReplacement struct{ address, url, credentialsPath string }

func init() {
	flags := &serverReplacement{}
	command := newOverlayAdminCommand(cobra.Command{
		Use: "replace-server SERVER", Short: "Revoke the keys of a server whose disk is lost, and write its directory again",
		Args: cobra.ExactArgs(1),
	}, flags.replaceServer)
	command.Flags().StringVar(&flags.address, "address", "", "new UDP `HOST:PORT` of the server")
	command.Flags().StringVar(&flags.url, "server-url", "", "new base `URL` of the server")
	command.Flags().StringVar(&flags.credentialsPath, "credentials", os.Getenv("RINGTALK_CREDENTIALS"),
		"credentials `file` of the caller (RINGTALK_CREDENTIALS; default: the first operator)")
	rootCommand.AddCommand(command)
}

func (f *serverReplacement) replaceServer(s *adminSession, overlay *deployment.Deployment, args []string) error {
	server, err := overlay.LoadServer(args[0])
	if err != nil {
		return err
	}
	server.Address, server.URL = cmp.Or(f.address, server.Address), cmp.Or(f.url, server.URL)
	credentials, err := identity.LoadCredentials(cmp.Or(f.credentialsPath, overlay.GetOperatorPath()))
	if err = cmp.Or(err, overlay.ValidateServer(server), s.useCredentials(credentials)); err != nil {
		return err
	}
	validFrom, err := s.client.RemoveServer(s.ctx, server.Name, false)
	if httpapi.GetStatus(err) == http.StatusNotFound {
		validFrom, err = s.client.RemoveServer(s.ctx, server.Name, true)
	}
	if err != nil {
		return fmt.Errorf("revoke the keys of %s: %w", server.Name, err)
	}
	status, err := s.client.GetStatus(s.ctx)
	if err != nil {
		return err
	}
	var bootstrap []string
	for _, other := range status.Servers {
		if other.IsReachable && other.Name != server.Name && len(bootstrap) < replacementBootstrapCount {
			bootstrap = append(bootstrap, other.Address)
		}
	}
	defer watchTLSAuthority(s.command.OutOrStdout(), overlay)()
	if err := overlay.ReplaceServer(server, bootstrap, validFrom); err != nil {
		return err
	}
	fmt.Fprintf(s.command.OutOrStdout(), "Revoked the earlier keys of %s, and wrote %s.\n",
		server.Name, overlay.GetServerDirectory(server.Name))
	printStartInstructions(s.command, overlay, server)
	return nil
}
