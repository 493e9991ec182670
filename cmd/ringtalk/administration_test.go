package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/testing/clustertest"
)

var enrollmentCodePattern = regexp.MustCompile(`([0-9A-Z]{4}-){4}[0-9A-Z]{4}`)

// operatorShell runs the executable against a new cluster, in a temporary working directory.
type operatorShell struct {
	t                 testing.TB
	cluster           *localcluster.Cluster
	binary, directory string
	urls, environment []string
}

func startOperatorShell(t testing.TB) *operatorShell {
	t.Helper()
	return newOperatorShell(t, clustertest.Start(t, localcluster.Config{}))
}

func newOperatorShell(t testing.TB, cluster *localcluster.Cluster) *operatorShell {
	t.Helper()
	s := &operatorShell{
		t: t, cluster: cluster, binary: clustertest.BuildBinary(t), directory: t.TempDir(), urls: cluster.ListURLs(),
	}
	s.environment = []string{"RINGTALK_URL=" + strings.Join(cluster.ListURLs(), ","), "RINGTALK_CREDENTIALS=operator.pem"}
	require.NoError(t, cluster.Operator.Save(filepath.Join(s.directory, "operator.pem")))
	return s
}

func (s *operatorShell) newCommand(commandLine string) *exec.Cmd {
	command := exec.CommandContext(s.t.Context(), s.binary, strings.Fields(commandLine)...)
	command.Dir, command.Env = s.directory, s.environment
	return command
}

// runCommand returns the combined output of a command that must exit with expectedStatus.
func (s *operatorShell) runCommand(expectedStatus int, commandLine string) string {
	s.t.Helper()
	command := s.newCommand(commandLine)
	output, err := command.CombinedOutput()
	require.Equal(s.t, expectedStatus, command.ProcessState.ExitCode(), "ringtalk %s: %v\n%s", commandLine, err, output)
	return string(output)
}

func (s *operatorShell) writeRoster(content string) {
	require.NoError(s.t, os.WriteFile(filepath.Join(s.directory, "crews.csv"), []byte(content), 0o600))
}

func (s *operatorShell) readCodes(name string) []string {
	content, err := os.ReadFile(filepath.Join(s.directory, name))
	require.NoError(s.t, err)
	return enrollmentCodePattern.FindAllString(string(content), -1)
}

func TestAdministrationCommands(t *testing.T) {
	s := startOperatorShell(t)
	code := enrollmentCodePattern.FindString(s.runCommand(0, "handset add dana --role dispatcher --tag control"))
	assert.Contains(t, s.runCommand(2, "enroll "+code+" operator.pem"), "file exists")
	assert.Contains(t, s.runCommand(0, "enroll "+code+" dana.pem"), "role dispatcher")
	assert.Contains(t, s.runCommand(2, "enroll "+code+" copy.pem"), "already been used")
	assert.NoFileExists(t, filepath.Join(s.directory, "copy.pem"))
	s.runCommand(0, "renew --credentials dana.pem")

	s.runCommand(0, "group create north alice dana --max-burst 30s --credentials dana.pem")
	s.runCommand(0, "group set north --queue-limit 4")
	s.runCommand(0, "member add north bob --receive-only")
	assert.Contains(t, s.runCommand(2, "member remove north alise"), `"alise" is not a member`)
	s.runCommand(0, "member remove north alice")
	assert.Regexp(t, `north +2 +30s +4`, s.runCommand(0, "group list"))
	assert.Contains(t, s.runCommand(0, "incident open storm --group north --tag control --wait 0s"), "not reached: bob")
	for _, query := range []string{"group list", "member list north", "handset list", "handset show dana", "incident list", "incident show storm", "audit"} {
		assert.True(t, json.Valid([]byte(s.runCommand(0, query+" --json"))), query)
	}
	s.runCommand(0, "incident close storm")

	s.runCommand(0, "handset set dana --tag=")
	assert.NotContains(t, s.runCommand(0, "handset show dana"), "control")
	assert.Contains(t, s.runCommand(2, "handset revoke nobody"), "--force")
	s.runCommand(0, "handset delete dana")
	assert.NotContains(t, s.runCommand(0, "member list north"), "dana")
	assert.Regexp(t, `dana +group.create +north`, s.runCommand(0, "audit --target north --since 1h"))
	assert.Contains(t, s.runCommand(2, "handset revok dana"), "unknown command")
}

func TestRosterImportAndExport(t *testing.T) {
	s := startOperatorShell(t)
	const content = "Name;Role;Groups;Receive-only groups\r\nalice;;north, south;weather\r\ndana;Dispatcher;north;\r\n"
	emptyExport := s.runCommand(0, "roster export")
	s.writeRoster(content + "bob;chief;north;\r\n")
	assert.Contains(t, s.runCommand(2, "roster import crews.csv"), "line 4")
	s.writeRoster(content)
	assert.Contains(t, s.runCommand(0, "roster import crews.csv --dry-run"), "2 listed, 2 created")
	assert.Equal(t, emptyExport, s.runCommand(0, "roster export"))

	assert.Contains(t, s.runCommand(0, "roster import crews.csv"), "4 added")
	assert.Contains(t, s.runCommand(0, "roster import crews.csv --reissue-codes"), "0 issued")
	codes := s.readCodes("crews-codes.csv")
	require.Len(t, codes, 2)
	exported := s.runCommand(0, "roster export")
	assert.Equal(t, emptyExport+"alice,crew,\"north; south\",weather,,pending\ndana,dispatcher,north,,,pending\n", exported)

	s.runCommand(0, "enroll "+codes[0]+" first.pem")
	s.writeRoster(exported)
	assert.Contains(t, s.runCommand(0, "roster import crews.csv --reissue-codes --codes new.csv"), "0 added, 0 modified, 0 removed")
	assert.Len(t, s.readCodes("new.csv"), 1)
	assert.Contains(t, s.runCommand(2, "enroll "+codes[1]+" second.pem"), "has been replaced")
}
