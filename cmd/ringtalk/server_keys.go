package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/deployment"
	"ringtalk/internal/server/admin"
	"ringtalk/internal/server/status"
)

// keyStatusTimeout bounds how long a command that also works offline waits for the servers' status.
const keyStatusTimeout = 10 * time.Second

// fetchKeyStatus asks the servers of RINGTALK_URL, or the enrolled ones, for the state that new key files must match.
func fetchKeyStatus(ctx context.Context, overlay *deployment.Deployment) (clusterStatus status.Cluster, err error) {
	flags := connectionFlags{
		urls: listDefaultURLs(), tlsCAPath: os.Getenv("RINGTALK_TLS_CA"), credentialsPath: overlay.GetOperatorPath(),
	}
	if err := flags.useEnrolledServers(overlay); err != nil {
		return clusterStatus, err
	}
	ctx, cancel := context.WithTimeout(ctx, keyStatusTimeout)
	defer cancel()
	for _, path := range slices.Compact([]string{flags.credentialsPath, cmp.Or(os.Getenv("RINGTALK_CREDENTIALS"), flags.credentialsPath)}) {
		flags.credentialsPath = path
		if clusterStatus, err = flags.fetchStatus(ctx); err == nil {
			break
		}
	}
	if err == nil && clusterStatus.OverlayID != overlay.Authority.OverlayID().String() {
		return status.Cluster{}, fmt.Errorf("server %s belongs to another overlay", clusterStatus.ReportedBy)
	}
	return clusterStatus, err
}

func (f *connectionFlags) fetchStatus(ctx context.Context) (status.Cluster, error) {
	config, err := f.loadClientConfig()
	if err != nil {
		return status.Cluster{}, err
	}
	config.OnPartialView = func(string) {} // A part of the state is better than none.
	client, err := admin.NewClient(config)
	if err != nil {
		return status.Cluster{}, err
	}
	return client.GetStatus(ctx)
}

// alignShares makes the shares that overlay writes from now on match those of the servers in status.
func alignShares(overlay *deployment.Deployment, clusterStatus status.Cluster) {
	for _, server := range clusterStatus.Servers {
		if share := server.KeyShare; share != nil {
			overlay.ShareEpoch = max(overlay.ShareEpoch, share.Epoch, share.LatestEpoch)
			overlay.PeerShares = append(overlay.PeerShares,
				deployment.PeerShare{Name: server.Name, Site: server.Site, Epoch: share.Epoch})
		}
	}
}

// isRemoved reports whether status lists the server as removed, and replace-server has not written new keys since.
func isRemoved(overlay *deployment.Deployment, clusterStatus status.Cluster, name string) bool {
	validFrom, isListed := clusterStatus.RemovedServers[name]
	if !isListed {
		return false
	}
	credentials, err := identity.LoadCredentials(overlay.GetCredentialsPath(name))
	return err != nil || credentials.IssuedAt.Before(validFrom)
}

// warnOfMissingShare says so if the disks of the remaining servers no longer give the CA key.
func warnOfMissingShare(w io.Writer, clusterStatus status.Cluster) {
	isOnlyShare := false
	for _, server := range clusterStatus.Servers {
		if server.KeyShare != nil {
			isOnlyShare = isOnlyShare || server.KeyShare.IsOnlyShare
		} else if server.IsReachable {
			return // Among servers with shares, it has the whole key.
		}
	}
	if isOnlyShare {
		fmt.Fprintln(w, "\nwarning: the remaining servers have no second share of the CA key, so enrollment and renewal stop once all have restarted.\n"+
			"Add a server in another site with 'ringtalk enroll-server' or 'ringtalk replace-server',\n"+
			"or copy the overlay directory's authority.key, which is the whole key, over that of one server.")
	}
}
