package mumble

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/gateway/mumble/protocol"
	"ringtalk/internal/server/serverconfig"
	"ringtalk/internal/testing/clustertest"
	"ringtalk/internal/testing/gatewaytest"
)

func TestLoginFollowsPasswordFilesAndRevocation(t *testing.T) {
	f := startFixture(t)
	stored, err := os.ReadFile(f.getPath("accounts/ann.password"))
	require.NoError(t, err)
	assert.Regexp(t, "^sha256:[0-9a-f]{64}\n$", string(stored))
	f.startLogin("ann", "").waitForText("rejected: wrong password for user &#34;ann&#34;, or no such account\ndisconnected")
	f.startLogin("<i>", f.password).waitForText("rejected: wrong password for user &#34;&lt;i&gt;&#34;")
	gatewaytest.WaitUntil(t, "the user is limited", func() bool {
		attempt := f.startLogin("<i>", "guess")
		attempt.waitForText("rejected")
		return strings.Contains(attempt.texts.String(), "too many wrong passwords")
	})

	first := f.startLogin("ann", strings.ToUpper(strings.ReplaceAll(f.password, "-", "")))
	first.waitForText("logged in")
	second := f.connectApp()
	first.waitForText("removed: the account has logged in on another device\ndisconnected")
	f.requireHeard(second, "north")

	previous := f.password
	f.password = f.resetPassword("ann")
	second.waitForText("removed: the account&#39;s password was changed")
	f.startLogin("ann", previous).waitForText("rejected: wrong password")

	third := f.connectApp()
	_, err = f.admin.ChangeHandset(t.Context(), directory.HandsetChange{Name: "ann", Mode: directory.ModeRevoke})
	require.NoError(t, err)
	third.waitForText("removed: the servers refuse handset &#34;ann&#34;")
	f.startLogin("ann", f.password).waitForText("the servers refuse handset &#34;ann&#34;")

	password := f.addAccount("bob")
	f.gateway.log.WaitForText(t, `"account loaded","user":"bob"`)
	outsider := f.startLogin("bob", password)
	outsider.transmit(createFrames(1, 2))
	outsider.waitForText("Nobody hears you. You are in no group.")
	assert.Equal(t, []string{gatewayName}, outsider.listChannels())
	require.NoError(t, os.Remove(f.getPath("accounts/bob.password")))
	outsider.waitForText("removed: the account was removed")
}

func TestInvalidInputEndsOnlyItsConnection(t *testing.T) {
	f := startFixture(t)
	app := f.connectApp()
	app.sendText(strings.Repeat("x", protocol.MaxPayloadSize+1))
	app.waitForText("a message exceeds 8192 bytes")
	app.writeBytes([]byte{0, 1, 0, 0, 0, 2, 0x80, 0xff}) // Its sequence number is truncated.
	app.writeBytes([]byte{0, 1, 0, 0, 0, 4, 0x80, 0, 9, 0xf8, 0xff, 0xff, 0, 0, 0, 0})
	app.waitForText("The gateway takes only Opus")
	app.requestChannel(gatewayName)
	app.sendMessage(&protocol.UserState{Channel: new(uint32(99))})
	app.waitForText("That channel is not a group. You talk in north.")
	app.writeBytes([]byte{0, 9, 0xff, 0xff, 0xff, 0xff})
	app.waitForText("disconnected")
	f.requireHeard(f.connectApp(), "north")
}

func TestErrorsNameTheSettingOrFile(t *testing.T) {
	f := startFixture(t)
	valid := f.formatServers() + "listen: 127.0.0.1:0\ncertificate_file: tls.pem\n"
	for config, expected := range map[string]string{
		"listen: 127.0.0.1:0":      "servers is empty",
		valid:                      "certificate_file or key_file is empty",
		valid + "key_file: absent": "absent: no such file",
		valid + "password: secret": "field password not found",
		valid + "key_file: tls.key\naccounts_directory: absent": "accounts_directory: open ",
	} {
		f.writeFile("invalid.yaml", config)
		output, err := f.createCommand(clustertest.BuildBinary(t), "mumble", "--config", "invalid.yaml").CombinedOutput()
		assert.EqualError(t, err, "exit status 2")
		assert.Contains(t, string(output), expected)
	}
	f.writeFile("accounts/damaged.credentials", "damaged")
	f.saveCredentials("bob", "accounts/bob.credentials")
	f.writeFile("accounts/bob.password", "secret")
	f.saveCredentials("ann", "accounts/copy.credentials")
	f.resetPassword("copy")
	for _, expected := range []string{"damaged.credentials", "bob.password has no password hash", "already has the account"} {
		f.gateway.log.WaitForText(t, expected)
	}
	f.connectApp()
}

func TestIdleAccountIsRenewed(t *testing.T) {
	t.Parallel()
	f := createFixture(t, localcluster.Config{Options: serverconfig.Options{CertificateLifetime: 10 * time.Second}})
	enrolled := f.enrollHandset(directory.HandsetChange{Name: "ann"})
	require.NoError(t, enrolled.Save(f.getPath("accounts/ann.credentials")))
	f.password = f.resetPassword("ann")
	f.startGateway()
	gatewaytest.WaitUntil(t, "the certificate is renewed", func() bool {
		current, err := client.LoadCredentials(f.getPath("accounts/ann.credentials"))
		return err == nil && current.ExpiresAt.After(enrolled.ExpiresAt)
	})
	f.connectApp()
}

func TestLoginLimiter(t *testing.T) {
	var limiter loginLimiter
	now, errWrong := time.Now(), errors.New("wrong")
	attempt := func(source, userName string, result error) error {
		return limiter.checkLogin(now, netip.MustParseAddr(source), userName, func() error { return result })
	}
	for index := range maxLoginFailures {
		require.ErrorIs(t, attempt(fmt.Sprint("2001:db8::", index), "ann", errWrong), errWrong)
	}
	assert.ErrorContains(t, attempt("2001:db8::99", "ann", nil), "too many wrong passwords")
	assert.NoError(t, attempt("2001:db8::99", "bob", nil))
	assert.NoError(t, attempt("192.0.2.1", "ann", nil))
	now = now.Add(loginFailureInterval)
	assert.NoError(t, attempt("2001:db8::99", "ann", nil))
	for index := range 2 * maxLimitedLogins {
		_ = attempt("192.0.2.1", fmt.Sprint(index), errWrong)
	}
	assert.Len(t, limiter.failures, maxLimitedLogins)
}

// A FIFO blocks each read, as a stalled disk does.
func TestStalledDiskBlocksNeitherLoginNorAlarm(t *testing.T) {
	f := startFixture(t)
	f.connectApp()
	require.NoError(t, f.gateway.Process.Signal(os.Interrupt))
	require.NoError(t, f.gateway.Wait())
	paths, err := filepath.Glob(filepath.Join(f.gateway.stateDirectory, "*-mumble.selection"))
	require.NoError(t, err)
	for _, suffix := range []string{"-mumble.selection", "-mumble.speech", ".alarms", ".bursts", ".receipts"} {
		path := strings.TrimSuffix(paths[0], "-mumble.selection") + suffix
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, syscall.Mkfifo(path, 0o600))
	}
	f.restartGateway()
	defer func() { _ = f.gateway.Process.Kill() }() // Its last save would never end.
	f.connectApp().sendText("alarm")
	f.waitForAlarm()
}
