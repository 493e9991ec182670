package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func (s *operatorShell) enrollHandset(name, flags string) {
	s.runCommand(0, "enroll "+enrollmentCodePattern.FindString(s.runCommand(0, "handset add "+name+" "+flags))+" "+name+".pem")
}

func (s *operatorShell) waitForRefusal(commandLine, message string) {
	s.t.Helper()
	require.Eventually(s.t, func() bool {
		output, _ := s.newCommand(commandLine).CombinedOutput()
		return strings.Contains(string(output), message)
	}, 30*time.Second, 50*time.Millisecond, commandLine)
}

func TestImportNamesRemovalsAndKeepsTheTilesOfDispatchers(t *testing.T) {
	s := startOperatorShell(t)
	s.enrollHandset("dana", "--role dispatcher")
	s.writeRoster("name,role,groups\nalice,,north\nbob,,south\ndana,dispatcher,north\noperator,operator,north\n")
	s.runCommand(0, "roster import crews.csv")
	s.runCommand(0, "member add south dana alice --credentials dana.pem")
	s.runCommand(0, "member add north dana --credentials dana.pem")

	s.writeRoster("name,groups\nalice,north\ndana,\noperator,\n")
	assert.Regexp(t, `3 removed\nremoved from +alice: group south\n.* dana: group north\n.* operator: group north\n`, s.runCommand(0, "roster import crews.csv"))
	assert.Contains(t, s.runCommand(0, "member list south"), "dana")
	s.writeRoster("name,role,groups\ndana,crew,\n")
	assert.Regexp(t, `dana: group south\n.* dana: role dispatcher, replaced by crew`, s.runCommand(0, "roster import crews.csv"))
}

func TestMutualAid(t *testing.T) {
	s := startOperatorShell(t)
	s.enrollHandset("staff-1", "--tag storm")
	content := "Badge,First,Last\n"
	for index := range 500 {
		content += fmt.Sprintf("aid-%03d,Zoë,<b>%03d\n", index, index)
	}
	start := "mutual-aid start storm crews.csv --group aid --column name=Badge --column display_name=First --column display_name=Last"
	expires := " --expires " + time.Now().AddDate(0, 0, 7).Format(time.DateOnly)
	s.writeRoster(content + "staff-1,Sam,Ito\n")
	assert.Contains(t, s.runCommand(2, start), "needs an expiry date")
	assert.Contains(t, s.runCommand(2, start+expires), `line 502: handset "staff-1" exists and is no contractor`)
	s.writeRoster(content)
	assert.Contains(t, s.runCommand(0, start+expires), "wrote 500 sign-in cards to crews-cards.html")
	page, err := os.ReadFile(filepath.Join(s.directory, "crews-cards.html"))
	require.NoError(t, err)
	assert.Equal(t, 500, strings.Count(string(page), "<svg"))
	assert.Contains(t, string(page), "<h1>Zoë &lt;b&gt;000</h1>")
	link := s.urls[0] + "/#code=" + enrollmentCodePattern.FindString(string(page))
	require.Contains(t, string(page), link)
	assert.Contains(t, s.runCommand(0, "enroll "+link+" first.pem"), `"aid-000"`)
	assert.Regexp(t, `(?s)0 created, 0 updated.*wrote 499 sign-in cards`, s.runCommand(0, start+expires))
	s.writeRoster(s.runCommand(0, "roster export"))
	assert.Contains(t, s.runCommand(0, "roster import crews.csv"), "501 listed, 0 created, 0 updated")

	assert.Regexp(t, `500 handsets are revoked.*\nkept.*: staff-1\n`, s.runCommand(0, "mutual-aid end storm"))
	s.waitForRefusal("renew --credentials first.pem", "certificate revoked")
	assert.Contains(t, s.runCommand(2, "enroll "+s.readCodes("crews-cards.html")[10]+" late.pem"), "unknown or has been replaced")
	assert.NotContains(t, s.runCommand(0, "member list aid"), "aid-")
	s.runCommand(0, "renew --credentials staff-1.pem")
	assert.Regexp(t, `older entries exist`, s.runCommand(0, "audit --limit 1000"))
	assert.Equal(t, 500, strings.Count(s.runCommand(0, "audit --limit 0"), "handset.delete"))
}

func TestLostResponsesDoNotUseUpTheCode(t *testing.T) {
	s := startOperatorShell(t)
	code := enrollmentCodePattern.FindString(s.runCommand(0, "handset add alice"))
	target, err := url.Parse(s.urls[0])
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(*http.Response) error { return http.ErrAbortHandler }
	lossyServer := httptest.NewServer(proxy)
	defer lossyServer.Close()

	s.runCommand(2, "enroll "+code+" alice.pem --url "+lossyServer.URL)
	assert.Contains(t, s.runCommand(0, "handset show alice"), "enrolled")
	s.runCommand(0, "enroll "+code+" alice.pem")
	assert.NoFileExists(t, filepath.Join(s.directory, "alice.pem.pending"))
}
