package main

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"ringtalk/internal/testing/clustertest"
)

func TestMemberThatIsNoHandsetIsReportedOrRefused(t *testing.T) {
	s := startOperatorShell(t)
	s.runCommand(0, "handset add truck-1")
	assert.NotContains(t, s.runCommand(0, "group create north truck-1"), "warning")
	for _, commandLine := range []string{"member add north Truck-1", "member add north truck1", "group create b truck_1"} {
		assert.Contains(t, s.runCommand(2, commandLine), `but "truck-1" does`)
	}
	assert.Contains(t, s.runCommand(0, "member add north truck-2"), "no handset is named truck-2")
	assert.Contains(t, runForJSON[map[string]string](s, "group create south trcuk-1")["warning"], "trcuk-1")
	s.waitForMembers("north", "truck-1", "truck-2")
}

func TestTimeFlagsAcceptDatesAndAges(t *testing.T) {
	s := startOperatorShell(t)
	s.runCommand(0, "group create north")
	for _, since := range []string{"2d", "36h", time.Now().AddDate(0, 0, -2).Format(time.DateOnly)} {
		assert.Contains(t, s.runCommand(0, "audit --since "+since), "group.create")
		s.runCommand(0, "recording list --from "+since)
	}
	assert.NotContains(t, s.runCommand(0, "audit --since 2999-01-01"), "group.create")
	s.runCommand(2, "audit --since=-1h")
}

// An unset shell variable yields these arguments.
func TestEmptyFlagNeitherExtendsAccessNorSelectsEverything(t *testing.T) {
	s := startOperatorShell(t)
	s.runCommand(0, "handset add bob --expires 2999-01-01")
	for _, commandLine := range []string{"handset set bob --expires=", "audit --actor=", "audit --target="} {
		assert.Contains(t, s.runCommand(2, commandLine), "empty")
	}
	assert.Contains(t, s.runCommand(0, "handset show bob"), "2999-01-0")
}

func TestForcedRemovalSaysThatNoServerHasTheName(t *testing.T) {
	s := startOperatorShell(t)
	assert.Contains(t, s.runCommand(0, "remove-server --force misspelled"), `no server is named "misspelled"`)
}

func TestUntrustedCertificateNamesTheRemedy(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t),
		"enroll", "--url", server.URL, "00E9-D044-HJ7S-H03B-QR60", filepath.Join(t.TempDir(), "truck.credentials"))
	output, err := command.CombinedOutput()
	require.Error(t, err)
	assert.Contains(t, string(output), "--tls-ca")
}

func TestInputFilesAreBoundedAndMayHaveAByteOrderMark(t *testing.T) {
	s := startOperatorShell(t)
	largePath := filepath.Join(s.directory, "large")
	require.NoError(t, os.WriteFile(largePath, nil, 0o600))
	require.NoError(t, os.Truncate(largePath, 129<<20))
	for _, command := range []string{
		"roster import", "roster cards", "status --credentials", "status --tls-ca", "init --servers", "server --config",
		"sip --config", "mumble --config",
	} {
		assert.Contains(t, s.runCommand(2, command+" large"), "exceeds the limit")
	}

	text := strings.ReplaceAll(string(s.cluster.Operator.Marshal()), "\n", "\r\n")
	wideText, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	require.NoError(t, err)
	for _, content := range []string{"\ufeff" + text, wideText} {
		require.NoError(t, os.WriteFile(filepath.Join(s.directory, "saved.pem"), []byte(content), 0o600))
		s.runCommand(0, "group list --credentials saved.pem")
	}
}
