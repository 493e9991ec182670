package localcluster

import (
	"context"
	"crypto/rand"
	"time"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/server/admin"
)

// NewAdminClient returns the operator's client for the servers that run now.
func (c *Cluster) NewAdminClient() (*admin.Client, error) {
	return admin.NewClient(admin.ClientConfig{URLs: c.ListURLs(), Credentials: c.Operator, HTTPClient: c.HTTPClient})
}

// IssueHandset returns credentials straight from the authority, without an enrollment code.
func (c *Cluster) IssueHandset(name string, role identity.Role) (*client.Credentials, error) {
	request := identity.Request{Name: name, Kind: identity.KindHandset, Role: role}
	credentials, err := c.Deployment.Authority.Issue(rand.Reader, time.Now(), request)
	return (*client.Credentials)(credentials), err
}

// PutGroup creates the group if necessary, and adds the named handsets to it.
func (c *Cluster) PutGroup(ctx context.Context, group string, members ...string) error {
	adminClient, err := c.NewAdminClient()
	if err != nil {
		return err
	}
	return adminClient.PutGroups(ctx, []directory.GroupChange{{Name: group, Members: directory.NewMembers(members...)}})
}
