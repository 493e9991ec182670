// Package demo implements `ringtalk dev`: a local cluster with sample groups and simulated crews.
package demo

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/localcluster"
)

const (
	maxServerCount  = 1000
	rangesPerServer = 12
	// allCallGroup is a broadcast group of all users and crews. Only the dispatcher may talk in it.
	allCallGroup = "all-call"
	startTimeout = 2 * time.Minute
)

// Config describes the cluster.
type Config struct {
	ServerCount int
	// FirstPort is that of localcluster.Config.
	FirstPort int
	// Directory is kept after the run. Empty means a temporary directory that is removed.
	Directory string
}

type sampleGroup struct {
	name string
	// crews are simulated handsets that talk in this group and carry its name as a tag.
	crews []string
}

type sampleUser struct {
	name string
	role identity.Role
}

var (
	sampleGroups = []sampleGroup{
		{"depot", nil},
		{"lines-north", []string{"truck-11", "truck-12", "truck-13"}},
		{"lines-south", []string{"truck-21", "truck-22"}},
	}
	// browserUsers get an enrollment code and programUsers a credentials file. All are in every group.
	browserUsers = []sampleUser{
		{"alice", identity.RoleCrew}, {"bob", identity.RoleCrew}, {"dispatcher", identity.RoleDispatcher},
	}
	programUsers = []string{"carol", "dave"}
)

// Run starts the cluster, prints how to use it, and reports each change of a floor until ctx ends.
func Run(ctx context.Context, config Config, output io.Writer) (err error) {
	if config.ServerCount < 1 || config.ServerCount > maxServerCount {
		return fmt.Errorf("the number of servers is %d, expected 1 to %d", config.ServerCount, maxServerCount)
	}
	if config.Directory == "" {
		if config.Directory, err = os.MkdirTemp("", "ringtalk-dev-"); err != nil {
			return err
		}
		defer os.RemoveAll(config.Directory)
	}
	fmt.Fprintf(output, "Starting %d servers in %s\n", config.ServerCount, config.Directory)
	if err = runCluster(ctx, config, output); ctx.Err() == nil {
		return err
	}
	_, err = fmt.Fprintln(output, "All servers are stopped.")
	return err
}

func runCluster(ctx context.Context, config Config, output io.Writer) error {
	startContext, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	cluster, err := localcluster.Start(startContext, localcluster.Config{
		Directory: config.Directory, ServerCount: config.ServerCount, RangeCount: rangesPerServer * config.ServerCount,
		FirstPort: config.FirstPort,
	})
	if err != nil {
		return err
	}
	defer cluster.Close()
	codes, err := provisionSamples(startContext, cluster)
	if err != nil {
		return err
	}
	printInstructions(output, cluster, codes)
	return runCrews(ctx, cluster, log.New(output, "", log.Ltime))
}

// provisionSamples creates the groups and handsets, and returns the browser users' enrollment codes.
func provisionSamples(ctx context.Context, cluster *localcluster.Cluster) (map[string]string, error) {
	client := cluster.Servers()[0].Admin
	var handsets []directory.HandsetChange
	var userNames []string
	for _, user := range browserUsers {
		handsets = append(handsets, directory.HandsetChange{
			Name: user.name, Role: user.role.String(), IssueCode: true,
			Profile: &directory.Profile{HomeGroup: sampleGroups[0].name, Dispatcher: "dispatcher"},
		})
		userNames = append(userNames, user.name)
	}
	for _, name := range programUsers {
		handsets, userNames = append(handsets, directory.HandsetChange{Name: name}), append(userNames, name)
		if err := writeCredentials(cluster, name); err != nil {
			return nil, err
		}
	}
	var groups []directory.GroupChange
	for _, group := range sampleGroups {
		members := append(directory.NewMembers(userNames...), directory.NewMembers(group.crews...)...)
		groups = append(groups, directory.GroupChange{Name: group.name, Members: members})
		for _, name := range group.crews {
			handsets = append(handsets, directory.HandsetChange{Name: name, Tags: []string{"truck", group.name}})
		}
	}
	allCall := directory.GroupChange{Name: allCallGroup, IsBroadcast: new(true)}
	codes := map[string]string{}
	for _, change := range handsets {
		isCrew := change.Role != identity.RoleDispatcher.String()
		allCall.Members = append(allCall.Members, directory.MemberSpec{Name: change.Name, ReceiveOnly: isCrew})
		result, err := client.ChangeHandset(ctx, change)
		if err != nil {
			return nil, err
		}
		codes[change.Name] = result.EnrollmentCode
	}
	return codes, client.PutGroups(ctx, append(groups, allCall))
}

func getCredentialsPath(cluster *localcluster.Cluster, name string) string {
	return filepath.Join(cluster.Deployment.Directory, name+".credentials")
}

func writeCredentials(cluster *localcluster.Cluster, name string) error {
	credentials, err := cluster.IssueHandset(name, identity.RoleCrew)
	if err != nil {
		return err
	}
	return credentials.Save(getCredentialsPath(cluster, name))
}

func printInstructions(output io.Writer, cluster *localcluster.Cluster, codes map[string]string) {
	urls := cluster.ListURLs()
	for _, server := range cluster.Servers() {
		fmt.Fprintf(output, "  %-10s %s  %s  pid %d\n", server.Name, server.Site, server.Address, server.ProcessID())
	}
	fmt.Fprintf(output, "\nTalk from a browser (each link signs in once; no simulated crew talks in %q):\n", sampleGroups[0].name)
	for index, user := range browserUsers {
		fmt.Fprintf(output, "  %-10s %s/#code=%s\n", user.name, urls[index%len(urls)], codes[user.name])
	}
	fmt.Fprintf(output, "Everyone hears the dispatcher in %q. On the console, a click on a member edits its profile.\n"+
		"Hold Order in %q: its simulated crews acknowledge, and their next bursts are the read-backs.\n"+
		"The telephone button beside a member starts a private call, which a simulated crew answers.\n",
		allCallGroup, sampleGroups[1].name)
	fmt.Fprintln(output, "A page that has no network records a voice message while Talk is held. truck-13 leaves one every 30 s.")
	fmt.Fprintf(output, "\nAdminister from another terminal:\n  export RINGTALK_URL=%s RINGTALK_CREDENTIALS=%s\n  ringtalk status\n  ringtalk group show %s\n  ringtalk recording list\n  ringtalk alarm list\n",
		strings.Join(urls[:min(len(urls), 3)], ","), cluster.Deployment.GetOperatorPath(), sampleGroups[1].name)
	fmt.Fprintln(output, "\nHandset credentials for your own programs:")
	for _, name := range programUsers {
		fmt.Fprintf(output, "  %s\n", getCredentialsPath(cluster, name))
	}
	fmt.Fprint(output, "\nSimulated crews are talking. Kill a server to see a failover. Ctrl-C stops everything.\n\n")
}

func runCrews(ctx context.Context, cluster *localcluster.Cluster, logger *log.Logger) error {
	group, ctx := errgroup.WithContext(ctx)
	crewIndex := 0
	for _, sample := range sampleGroups {
		for _, name := range sample.crews {
			member := &crew{name: name, group: sample.name, index: crewIndex, logger: logger}
			group.Go(func() error { return member.run(ctx, cluster) })
			crewIndex++
		}
	}
	return group.Wait()
}
