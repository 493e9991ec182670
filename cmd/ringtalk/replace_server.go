package main

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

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
		Use: "replace-server SERVER|HOST", Short: "Revoke the keys of a server whose disk is lost, and write its directory again",
		Args: cobra.ExactArgs(1),
	}, flags.replaceServer)
	command.Flags().StringVar(&flags.address, "address", "", "new UDP `HOST:PORT` of the server, or of a host's first server")
	command.Flags().StringVar(&flags.url, "server-url", "", "new base `URL` of the server, or of a host's first server")
	command.Flags().StringVar(&flags.credentialsPath, "credentials", os.Getenv("RINGTALK_CREDENTIALS"),
		"credentials `file` of the caller (RINGTALK_CREDENTIALS; default: the first operator)")
	rootCommand.AddCommand(command)
}

// loadServers returns the named server, or the servers of the named host, at their new addresses.
func (f *serverReplacement) loadServers(overlay *deployment.Deployment, name string) ([]deployment.ServerSpec, error) {
	servers, err := overlay.LoadServersOrHost(name)
	if err != nil {
		return nil, err
	}
	if servers, err = deployment.MoveServers(servers, f.address, f.url); err != nil {
		return nil, err
	}
	for _, server := range servers {
		if err := overlay.ValidateServer(server); err != nil {
			return nil, err
		}
	}
	return servers, nil
}

func (f *serverReplacement) replaceServer(s *adminSession, overlay *deployment.Deployment, args []string) error {
	servers, err := f.loadServers(overlay, args[0])
	if err != nil {
		return err
	}
	credentials, err := identity.LoadCredentials(cmp.Or(f.credentialsPath, overlay.GetOperatorPath()))
	if err = cmp.Or(err, s.useCredentials(credentials)); err != nil {
		return err
	}
	validFrom, failures := make([]time.Time, len(servers)), make([]error, len(servers))
	var group sync.WaitGroup
	for index, server := range servers {
		group.Go(func() { validFrom[index], failures[index] = revokeServerKeys(s, server.Name) })
	}
	group.Wait()
	if !slices.Contains(failures, nil) {
		return errors.Join(failures...)
	}
	status, err := s.client.GetStatus(s.ctx)
	if err != nil {
		return err
	}
	alignShares(overlay, status)
	var bootstrap []string
	for _, other := range status.Servers {
		isReplaced := slices.ContainsFunc(servers, func(server deployment.ServerSpec) bool { return server.Name == other.Name })
		if other.IsReachable && !isReplaced && len(bootstrap) < replacementBootstrapCount {
			bootstrap = append(bootstrap, other.Address)
		}
	}
	defer watchTLSAuthority(s.command.OutOrStdout(), overlay)()
	for index, server := range servers {
		if failures[index] != nil {
			continue
		}
		if err := overlay.ReplaceServer(server, bootstrap, validFrom[index]); err != nil {
			return err
		}
		fmt.Fprintf(s.command.OutOrStdout(), "Revoked the earlier keys of %s, and wrote %s.\n",
			server.Name, overlay.GetServerDirectory(server.Name))
	}
	printStartInstructions(s.command, overlay, servers[slices.Index(failures, nil)])
	return errors.Join(failures...)
}

func revokeServerKeys(s *adminSession, name string) (validFrom time.Time, err error) {
	validFrom, err = s.client.RemoveServer(s.ctx, name, false)
	if httpapi.GetStatus(err) == http.StatusNotFound {
		validFrom, err = s.client.RemoveServer(s.ctx, name, true)
	}
	if err != nil {
		return validFrom, fmt.Errorf("revoke the keys of %s: %w", name, err)
	}
	return validFrom, nil
}
