package browser_test

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/coder/websocket/wsjson"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/sliceutil"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/gateway/browser"
	"ringtalk/internal/testing/clustertest"
)

// readPlacement returns the names in the next placement, and whether that names its sender.
func (p testPage) readPlacement() (names []string, hasSender bool) {
	var message struct {
		Servers []browser.Server
		Sender  *browser.Server
	}
	require.NoError(p.t, json.Unmarshal([]byte(p.readUntil(`"placement"`)), &message))
	return sliceutil.ConvertAll(message.Servers, func(server browser.Server) string { return server.Name }), message.Sender != nil
}

// waitForPlacement waits for one that is within expected, and not within other. A slow host can make a server seem down.
func (p testPage) waitForPlacement(expected, other []string) {
	for {
		names, _ := p.readPlacement()
		isWithin := func(servers []string) bool {
			return !slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(servers, name) })
		}
		if isWithin(expected) && !isWithin(other) {
			return
		}
	}
}

func (p testPage) sendLocate(delegation any, selected string) {
	request := map[string]any{"type": "locate", "delegation": delegation, "selection": client.Selection{Selected: selected}}
	require.NoError(p.t, wsjson.Write(p.ctx, p.socket, request))
}

func TestPlacement(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{ServerCount: 6})
	admin, err := cluster.NewAdminClient()
	require.NoError(t, err)
	voters := map[string][]string{}
	for group, member := range map[string]string{"north": "truck-1", "south": "truck-1", "west": "truck-2"} {
		require.NoError(t, cluster.PutGroup(t.Context(), group, member, "dispatch-1"))
		status, err := admin.ShowGroup(t.Context(), group)
		require.NoError(t, err)
		voters[group] = status.Range.Voters
	}
	url := cluster.ListURLs()[0]
	issue := func(cluster *localcluster.Cluster, name string, role identity.Role) *client.Credentials {
		credentials, err := cluster.IssueHandset(name, role)
		require.NoError(t, err)
		return credentials
	}
	locate := func(credentials *client.Credentials, selected string) ([]string, bool) {
		page := dialGateway(t, url)
		defer func() { _ = page.socket.CloseNow() }()
		page.sendLocate(page.signDelegation(credentials), selected)
		return page.readPlacement()
	}
	crew := issue(cluster, "truck-1", identity.RoleCrew)

	t.Run("a page is placed by its selection if it is a member, and otherwise by its first group", func(t *testing.T) {
		for selected, expected := range map[string]string{"south": "south", "": "north", "west": "north"} {
			// The handset's record follows the groups with a delay, and a slow answer is empty.
			require.EventuallyWithT(t, func(t *assert.CollectT) {
				names, _ := locate(crew, selected)
				assert.ElementsMatch(t, voters[expected], names)
			}, testTimeout, testTimeout/100, selected)
		}
	})
	t.Run("a hello may follow, and the primary gateway reports each change", func(t *testing.T) {
		page := dialGateway(t, url)
		delegation := page.signDelegation(crew)
		page.sendLocate(delegation, "south")
		_, hasSender := page.readPlacement()
		require.True(t, hasSender)
		page.sendHello(3, delegation)
		page.sendText(`{"type":"mode","mode":"primary"}`)
		go page.sendPings()
		page.waitForPlacement(voters["north"], voters["south"])
		require.NotElementsMatch(t, voters["north"], voters["south"])
		page.sendText(`{"type":"selection","selection":{"selected":"south"}}`)
		page.waitForPlacement(voters["south"], voters["north"])
	})
	t.Run("a console and a handset of another overlay learn of no server", func(t *testing.T) {
		other := clustertest.Start(t, localcluster.Config{ServerCount: 1, SiteCount: 1})
		for _, credentials := range []*client.Credentials{
			issue(cluster, "dispatch-1", identity.RoleDispatcher), issue(other, "truck-1", identity.RoleCrew),
		} {
			names, hasSender := locate(credentials, "north")
			require.Empty(t, names)
			require.False(t, hasSender)
		}
	})
	t.Run("a request needs the signature for its own socket", func(t *testing.T) {
		page := dialGateway(t, url)
		page.sendLocate(dialGateway(t, url).signDelegation(crew), "north")
		require.Contains(t, page.readUntil(`"rejected"`), "not signed")
	})
}
