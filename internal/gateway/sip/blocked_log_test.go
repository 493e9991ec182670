package sip

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/clustertest"
)

func TestCommandAnswersWhileItsLogIsBlocked(t *testing.T) {
	t.Parallel()
	directory, address := t.TempDir(), clustertest.ReserveAddress(t)
	require.NoError(t, issueCredentials(t).Save(filepath.Join(directory, "credentials")))
	config := fmt.Appendf(nil, "{listen: %q, servers: [%q], accounts: [{credentials_file: credentials, password: %q}]}",
		address, clustertest.ReserveAddress(t), testPassword)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "sip.yaml"), config, 0o600))
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	require.NoError(t, writer.SetWriteDeadline(time.Now().Add(time.Second)))
	_, err = writer.Write(make([]byte, 4<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "sip")
	command.Dir, command.Stderr, command.Env = directory, writer, append(os.Environ(), "STATE_DIRECTORY="+directory)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the context kills it.
	socket := openTestSocket(t)
	destination, err := net.ResolveUDPAddr("udp", address)
	require.NoError(t, err)
	request := fmt.Appendf(nil, "OPTIONS sip:%[1]s SIP/2.0\r\nVia: SIP/2.0/UDP %[2]s;branch=z9hG4bK1\r\nFrom: <sip:a@%[1]s>;tag=1\r\n"+
		"To: <sip:%[1]s>\r\nCall-ID: 1\r\nCSeq: 1 OPTIONS\r\nContent-Length: 0\r\n\r\n", address, socket.LocalAddr())
	require.Eventually(t, func() bool {
		_, err := socket.WriteToUDP(request, destination)
		return err == nil && len(socket.datagrams) > 0
	}, testTimeout, 100*time.Millisecond)
}
