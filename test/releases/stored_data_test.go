package releases

import (
	"encoding/csv"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/testing/clustertest"
)

const frameCount = 50

func TestDataDirectoryAndHandsetFilesOfEveryReleaseOpen(t *testing.T) {
	forEachRelease(t, func(f *fixture) {
		f.replaceAddresses()
		require.NoError(f, f.startServers().WaitUntilReady(f.newContext()))
		f.requireDirectory()
		alice := f.requireHigherToken()
		if !f.hasStores {
			return
		}
		f.requireRecording(alice, "north", f.storedToken)
		f.waitForOutput(fmt.Sprint("recording heard north ", f.storedToken), `^bob\s+live\b`)
		// Only the handset's file has alice's alarm.
		f.waitForOutput("alarm list", `\bbob\b`, `\balice\b`)
		f.waitForOutput("audit --limit 0", `group\.delete\s+closed`, `handset\.revoke\s+lost`, `alarm\.\w+\s+bob`)
		if f.savesSpeech {
			f.requireRecording(alice, "north", f.interruptedToken)
		}
		if f.hasDispatch {
			f.requireDispatch(alice)
		}
	})
}

func (f *fixture) requireDispatch(alice *client.Handset) {
	lines := strings.Split(strings.TrimSpace(f.readFile("dispatch.txt")), "\n")
	require.Len(f, lines, 3)
	for _, line := range lines {
		var group string
		var token uint64
		_, err := fmt.Sscan(line, &group, &token)
		require.NoError(f, err)
		f.requireRecording(alice, group, token)
	}
	f.waitForOutput("recording heard "+lines[0], `^bob\s+live\b.*acknowledged`)
	// Only the handset's file has the second voice message.
	require.EventuallyWithT(f, func(t *assert.CollectT) {
		page, err := alice.ListRecordings(f.newContext(), "south", 0)
		require.NoError(t, err)
		require.Len(t, page.Recordings, 2)
		for _, message := range page.Recordings {
			f.requireRecording(alice, "south", message.Token)
		}
	}, timeout, 200*time.Millisecond)
}

func TestBackupOfEveryReleaseRestores(t *testing.T) {
	forEachRelease(t, func(f *fixture) {
		arguments := []string{"init", "--overlay", "new", "--ranges", "4", "--authority", "overlay/authority.key"}
		for index, address := range f.addresses {
			name, site := localcluster.FormatServerName(index), localcluster.FormatSiteName(index)
			arguments = append(arguments, fmt.Sprintf("%s,%s,%s,http://%[3]s", name, site, address))
		}
		_, err := f.runCommand(arguments...)
		require.NoError(f, err)
		f.overlay = "new"
		require.NoError(f, f.startServers().WaitUntilReady(f.newContext()))
		_, err = f.runCommand("restore", "overlay.backup")
		require.NoError(f, err)
		f.requireDirectory()
		f.requireHigherToken()
		if f.hasStores {
			f.waitForOutput("audit --limit 0", `group\.delete\s+closed`, `handset\.revoke\s+lost`)
		}
	})
}

// requireDirectory compares the roster with the release's own export, and checks what that omits.
func (f *fixture) requireDirectory() {
	roster, err := f.runCommand("roster", "export")
	require.NoError(f, err)
	expectedRows, rows := f.parseRoster(f.readFile("roster.csv")), f.parseRoster(roster)
	require.Len(f, expectedRows, 6)
	require.Len(f, rows, len(expectedRows))
	for index, expected := range expectedRows {
		assert.Subset(f, rows[index], expected)
	}
	f.waitForOutput("group list", `^north\s.*\b45s\s+7\b`)
	f.waitForOutput("member list south", `^carol\s+false\s+1\b`)
	f.waitForOutput("member list storm", `^alice\s`, `^Núñez\s`, fmt.Sprintf(`^carol\s+false\s+%d\b`, f.incidentPriority))
	if f.hasDispatch {
		f.waitForOutput("group list --json", `"is_broadcast": ?true`)
	}
	groups, err := f.runCommand("group", "list")
	require.NoError(f, err)
	assert.NotContains(f, groups, "closed")
	_, err = f.runCommand("renew", "--credentials", "lost.credentials")
	assert.ErrorContains(f, err, "revoked")
}

func (f *fixture) parseRoster(text string) (rows []map[string]string) {
	records, err := csv.NewReader(strings.NewReader(strings.TrimPrefix(text, "\ufeff"))).ReadAll()
	require.NoError(f, err)
	for _, record := range records[1:] {
		row := map[string]string{}
		for index, column := range records[0] {
			row[column] = record[index]
		}
		rows = append(rows, row)
	}
	return rows
}

// requireHigherToken returns the handset that got the floor with its stored credentials.
func (f *fixture) requireHigherToken() *client.Handset {
	alice, events := f.connectHandset("alice")
	require.NoError(f, alice.Join("north"))
	for event := range events {
		if event.Type == client.EventJoined && event.Group == "north" {
			break
		}
	}
	assert.Greater(f, clustertest.AcquireFloor(f, alice, "north", events).Token, f.interruptedToken)
	alice.Release("north")
	return alice
}

func (f *fixture) requireRecording(handset *client.Handset, group string, token uint64) {
	expected := make([][]byte, frameCount)
	for sequence := range expected {
		expected[sequence] = fmt.Appendf(nil, "frame %d", sequence)
	}
	require.EventuallyWithT(f, func(t *assert.CollectT) {
		recording, err := handset.FetchRecording(f.newContext(), group, token)
		require.NoError(t, err)
		assert.Equal(t, expected, recording.Frames)
	}, timeout, 200*time.Millisecond)
}
