package operations_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/server/admin"
	"ringtalk/internal/testing/clustertest"
)

var founderNames = []string{"north-1", "south-1", "west-1"}

// runbook executes command lines of docs/operations.md, with loopback ports for its hosts.
type runbook struct {
	t                 *testing.T
	binary, directory string
	environment       []string
	hostReplacer      *strings.Replacer
	// isExecuted has a key for each command line of the page that needs no root.
	isExecuted map[string]bool
	cluster    *localcluster.Cluster
}

func newRunbook(t *testing.T) *runbook {
	page, err := os.ReadFile("../../docs/operations.md")
	require.NoError(t, err)
	book := &runbook{t: t, binary: clustertest.BuildBinary(t), directory: t.TempDir(), isExecuted: map[string]bool{}}
	replacements := []string{"n3.example.org", "localhost"} // Its servers are never started.
	for _, host := range []string{"n1", "n2", "s1", "w1"} {
		address := clustertest.ReserveAddress(t)
		replacements = append(replacements, host+".example.org:7400", strings.Replace(address, "127.0.0.1", "localhost", 1))
	}
	book.hostReplacer = strings.NewReplacer(replacements...)
	for _, line := range regexp.MustCompile(`(?m)^(ringtalk|curl|mv) .*`).FindAllString(string(page), -1) {
		book.isExecuted[line] = false
	}
	for _, match := range regexp.MustCompile(`(?m)^export (.*)`).FindAllStringSubmatch(string(page), -1) {
		book.environment = append(book.environment, strings.Fields(book.replaceHosts(match[1]))...)
	}
	serverList := book.replaceHosts(regexp.MustCompile("(?s)```text\n(.*?)```").FindStringSubmatch(string(page))[1])
	// On loopback, TLS must be requested.
	serverList = regexp.MustCompile(`localhost:\d+`).ReplaceAllString(serverList, "$0 https://$0")
	require.NoError(t, os.WriteFile(filepath.Join(book.directory, "servers.txt"), []byte(serverList), 0o600))
	return book
}

func (b *runbook) replaceHosts(text string) string {
	text = b.hostReplacer.Replace(text)
	require.NotContains(b.t, text, "example.org")
	return text
}

func (b *runbook) executeLine(line string) (string, error) {
	require.Contains(b.t, b.isExecuted, line, "the command is not on the page")
	b.isExecuted[line] = true
	arguments := strings.Fields(b.replaceHosts(line))
	if arguments[0] == "ringtalk" {
		arguments[0] = b.binary
	}
	command := exec.CommandContext(newContext(b.t), arguments[0], arguments[1:]...)
	command.Dir, command.Env = b.directory, b.environment
	start := time.Now()
	output, err := command.CombinedOutput()
	b.t.Logf("%s $ %s\n%s", start.Format(time.StampMilli), line, output)
	return string(output), err
}

func (b *runbook) expectSuccess(line, outputPattern string) {
	b.t.Helper()
	output, err := b.executeLine(line)
	require.NoError(b.t, err)
	require.Regexp(b.t, "(?s)"+outputPattern, output)
}

func (b *runbook) expectRefusal(line, message string) {
	b.t.Helper()
	output, err := b.executeLine(line)
	require.EqualError(b.t, err, "exit status 2")
	require.Contains(b.t, output, message)
}

func (b *runbook) startFounders() {
	var err error
	b.cluster, err = localcluster.Open(localcluster.Config{Binary: b.binary, Directory: filepath.Join(b.directory, "overlay")})
	require.NoError(b.t, err)
	clustertest.RegisterCleanup(b.t, b.cluster)
	require.NoError(b.t, b.cluster.StartServers(founderNames...))
	require.NoError(b.t, b.cluster.WaitUntilReady(newContext(b.t)))
}

func TestCommandsOfOperationsPage(t *testing.T) {
	t.Parallel()
	book := newRunbook(t)
	book.installOverlay()
	book.inspectFloor()
	runDuringBurst(t, book.cluster, func() {
		book.addAndDrainServer()
		book.restartServer()
	})
	book.removeServer()
	book.expectSuccess("ringtalk backup ringtalk.backup", "Wrote 64 ranges")
	talker := connectHandset(t, book.cluster, "talker")
	tokens := []uint64{talker.acquireToken()}
	book.recoverFromLostMajority(talker)
	tokens = append(tokens, talker.acquireToken())
	book.restoreBackup()
	assert.IsIncreasing(t, append(tokens, talker.acquireToken()))
	talker.Close()
	runWithHandsetsDuringBurst(t, book.cluster, book.renewCertificates)
	book.expectSuccess("ringtalk enroll-server north-3,north,n3.example.org:7400-7407", "Enrolled north-3.port7407")
	for line, isExecuted := range book.isExecuted {
		assert.True(t, isExecuted, "no step executes %q", line)
	}
}

func (b *runbook) installOverlay() {
	const initLine = "ringtalk init --servers servers.txt --ranges 64"
	b.expectSuccess(initLine, "3 servers and 64 ranges")
	b.expectRefusal(initLine, "is not empty")
	b.expectSuccess("ringtalk server --check --config overlay/servers/north-1/server.yaml", "is valid")
	b.startFounders()
	b.expectSuccess("ringtalk status", "west-1 +west .* active +ready +64 .* 0 under-replicated, 0 without a majority")
	createGroup(b.t, b.cluster)
}

func (b *runbook) inspectFloor() {
	const showLine, revokeLine = "ringtalk group show lines-north", "ringtalk group revoke-holder lines-north"
	b.expectRefusal(revokeLine, "no handset holds the floor")
	talker, listener := connectHandset(b.t, b.cluster, "talker"), connectHandset(b.t, b.cluster, "listener")
	defer talker.Close()
	defer listener.Close()
	grant := talker.requestFloor(client.PriorityEmergency)
	queued, err := listener.Press(groupName, client.PriorityNormal)
	require.NoError(b.t, err)
	listener.waitForEvent(queued, client.EventQueued)
	b.expectSuccess(showLine, "Epoch: +[1-9].*Holder: +talker.*Queue: +listener.*Emergencies: +talker.*controller")
	b.expectSuccess(revokeLine, "talker")
	assert.Equal(b.t, client.ReasonRevoked, talker.waitForEvent(grant.Request, client.EventFloorEnded).Reason)
	listener.waitForEvent(queued, client.EventGranted)
	b.expectSuccess("ringtalk group acknowledge lines-north", "acknowledged")
	b.expectSuccess(showLine, "Holder: +listener.*Emergencies: +none")
}

func (b *runbook) addAndDrainServer() {
	b.expectRefusal("ringtalk drain north-2", `no server is named "north-2"`)
	b.expectSuccess("ringtalk enroll-server north-2,north,n2.example.org:7400 --bootstrap n1.example.org:7400", "Enrolled north-2")
	require.NoError(b.t, b.cluster.StartServers("north-2"))
	require.NoError(b.t, b.cluster.WaitUntilReady(newContext(b.t)))
	waitForStatus(b.t, b.cluster, isSettled)
	b.expectSuccess("ringtalk status", `north-2 +north +\S+ +active +ready +[1-9]`)
	b.expectSuccess("ringtalk drain north-2", "north-2 is drained; shutdown is safe")
	b.cluster.GetServer("north-2").Kill()
	assert.Len(b.t, waitForStatus(b.t, b.cluster, isSettled).Servers, len(founderNames))
}

func (b *runbook) restartServer() {
	server := b.cluster.GetServer("north-1")
	require.NoError(b.t, server.Stop(newContext(b.t)))
	require.NoError(b.t, server.Start())
	b.expectSuccess("curl --fail --silent --retry 60 --retry-delay 1 --retry-all-errors --cacert overlay/tls-ca.pem https://n1.example.org:7400/readyz", "ok")
}

func (b *runbook) removeServer() {
	server := b.cluster.GetServer("north-2")
	require.NoError(b.t, server.Start())
	waitUntil(b.t, "the restarted server reports that it is still drained", func() bool {
		status, err := b.cluster.Servers()[0].Admin.GetServerStatus(b.t.Context(), server.Name)
		return err == nil && status.IsDrained
	})
	b.expectSuccess("ringtalk drain --cancel north-2", "north-2 is active")
	b.expectRefusal("ringtalk remove-server north-2", "drain it instead")
	server.Kill()
	require.NoError(b.t, os.RemoveAll(filepath.Dir(server.ConfigPath)))
	b.expectSuccess("ringtalk replace-server north-2", "Revoked the earlier keys of north-2")
	require.NoError(b.t, server.Start())
	require.NoError(b.t, server.WaitUntilReady(newContext(b.t)))
	b.expectRefusal("ringtalk replace-server north-2", "is running")
	assert.Len(b.t, waitForStatus(b.t, b.cluster, isSettled).Servers, len(founderNames)+1)
	server.Kill()
	b.expectSuccess("ringtalk remove-server north-2", "north-2 is removed")
	assert.Len(b.t, waitForStatus(b.t, b.cluster, isSettled).Servers, len(founderNames))
}

func (b *runbook) recoverFromLostMajority(talker *testHandset) {
	const recoverLine = "ringtalk recover --lost south-1,west-1"
	b.expectSuccess(recoverLine, "nothing to recover")
	b.cluster.GetServer("south-1").Kill()
	b.cluster.GetServer("west-1").Kill()
	assert.Equal(b.t, client.ReasonNoQuorum, talker.requestFloor(client.PriorityNormal).Reason)
	b.expectSuccess("ringtalk status --json", `"groups_without_majority": \[\s*"lines-north"`)
	b.expectSuccess("ringtalk recover", "64 ranges lost.*lines-north.*Nothing was changed.*"+recoverLine)
	b.expectSuccess(recoverLine, "The ranges are rebuilt")
}

func (b *runbook) restoreBackup() {
	const restoreLine = "ringtalk restore ringtalk.backup"
	earlierHTTPClient := b.cluster.HTTPClient
	b.cluster.Close()
	b.expectSuccess("mv overlay overlay.lost", "")
	b.expectSuccess("ringtalk init --authority overlay.lost/authority.key --servers servers.txt --ranges 64", "Created")
	b.startFounders()
	b.checkRestoreWait()
	b.expectSuccess(restoreLine, "Restored")
	b.expectRefusal(restoreLine, "is not empty")
	lostServer, err := identity.LoadCredentials(filepath.Join(b.directory, "overlay.lost/servers/north-1/server.credentials"))
	require.NoError(b.t, err)
	config := admin.ClientConfig{URLs: b.cluster.ListURLs(), Credentials: lostServer, HTTPClient: earlierHTTPClient}
	lostClient, err := admin.NewClient(config)
	require.NoError(b.t, err)
	_, err = lostClient.GetStatus(b.t.Context())
	assert.ErrorContains(b.t, err, `certificate revoked: server "north-1"`)
	config.Credentials = b.cluster.Operator
	operator, err := admin.NewClient(config)
	require.NoError(b.t, err)
	entries, err := operator.ListAudit(b.t.Context(), audit.Filter{Target: "north-2", Limit: 1})
	require.NoError(b.t, err, "a client that trusts the earlier HTTPS CA")
	require.Len(b.t, entries, 1)
	assert.Equal(b.t, "server.remove", entries[0].Action, "an entry that only the backup's audit pages hold")
}

func (b *runbook) renewCertificates(handsets []*testHandset) {
	b.expectSuccess("ringtalk authority renew-server north-1", "Wrote new key files")
	b.expectSuccess("ringtalk authority renew-operator", "operator.credentials")
	b.waitForReload()
	waitUntil(b.t, "the earlier credentials are revoked", func() bool {
		_, err := b.cluster.Servers()[0].Admin.GetStatus(b.t.Context())
		return strings.Contains(fmt.Sprint(err), identity.ErrRevoked.Error())
	})
	for _, outputPattern := range []string{"Before the next step", "Before the next step", "last step"} {
		b.expectSuccess("ringtalk authority rotate", outputPattern)
		b.waitForReload()
		for _, handset := range handsets {
			b.renewHandset(handset)
		}
	}
	b.expectSuccess("ringtalk status", "0 under-replicated, 0 without a majority")
	_, err := b.cluster.Servers()[0].Admin.GetStatus(b.t.Context())
	assert.ErrorContains(b.t, err, identity.ErrUntrusted.Error(), "credentials of the old CA key")
}

func (b *runbook) renewHandset(handset *testHandset) {
	config := client.EnrollmentConfig{URLs: b.cluster.ListURLs(), HTTPClient: b.cluster.HTTPClient}
	renewed, err := client.Renew(newContext(b.t), config, handset.credentials)
	require.NoError(b.t, err)
	handset.credentials = renewed
	handset.SetCredentials(renewed)
}

func (b *runbook) waitForReload() {
	for _, server := range b.cluster.ListRunningServers() {
		credentials, err := identity.LoadCredentials(filepath.Join(filepath.Dir(server.ConfigPath), "server.credentials"))
		require.NoError(b.t, err)
		waitUntil(b.t, server.Name+" uses its new certificate", func() bool {
			// A rotation replaces the operator's credentials too.
			operator, err := identity.LoadCredentials(b.cluster.Deployment.GetOperatorPath())
			require.NoError(b.t, err)
			adminClient, err := admin.NewClient(admin.ClientConfig{URLs: []string{server.URL}, Credentials: operator, HTTPClient: b.cluster.HTTPClient})
			require.NoError(b.t, err)
			status, err := adminClient.GetServerStatus(b.t.Context(), server.Name)
			require.NoError(b.t, err)
			return status.CertificateExpiresAt.Equal(credentials.ExpiresAt)
		})
	}
}

// checkRestoreWait runs commands that the page describes in its text.
func (b *runbook) checkRestoreWait() {
	const createLine, revokeLine = "ringtalk group create early ann", "ringtalk handset revoke stolen"
	b.isExecuted[createLine], b.isExecuted[revokeLine] = true, true
	b.expectRefusal(createLine, "awaits its restore")
	b.expectSuccess(revokeLine, "revoked")
	b.expectSuccess("ringtalk status", "accept no change until")
}
