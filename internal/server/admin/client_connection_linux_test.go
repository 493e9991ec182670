package admin_test

import (
	"bufio"
	"bytes"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/network/httpapi"
)

func dropIncomingPackets(t *testing.T, connection net.Conn) {
	raw, err := connection.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	}))
}

// To the server, a request that arrives after its client's close looks like one from a socket that acknowledges nothing.
func TestChangeOnAnIdleConnectionNeedsAnOpenSocket(t *testing.T) {
	f := startDirectoryFixture(t, localcluster.Config{RangeCount: 1})
	f.changeHandset(directory.HandsetChange{Name: "truck"})
	token := httpapi.IssueToken((*identity.Credentials)(f.enrollHandset("chief", "operator")), time.Now().Add(time.Hour))
	for _, test := range []struct{ isHeaderDelayed, isOpen bool }{{true, false}, {false, false}, {true, true}} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost,
			f.cluster.ListURLs()[0]+"/v1/handsets/truck", strings.NewReader(`{"role": "dispatcher"}`))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		connection, err := (&net.Dialer{}).DialContext(t.Context(), "tcp", request.URL.Host)
		require.NoError(t, err)
		var encoded bytes.Buffer
		require.NoError(t, request.Write(&encoded))
		if !test.isHeaderDelayed {
			_, err = connection.Write(encoded.Next(encoded.Len() - 1))
			require.NoError(t, err)
		}
		time.Sleep(3 * time.Second)
		if !test.isOpen {
			dropIncomingPackets(t, connection)
		}
		_, err = encoded.WriteTo(connection)
		require.NoError(t, err)
		if test.isOpen {
			response, err := http.ReadResponse(bufio.NewReader(connection), request)
			require.NoError(t, err)
			assert.Equal(t, http.StatusOK, response.StatusCode)
			require.NoError(t, response.Body.Close())
		} else {
			time.Sleep(time.Second)
		}
		require.NoError(t, connection.Close())
		truck, err := f.GetHandset(t.Context(), "truck")
		require.NoError(t, err)
		assert.Equal(t, test.isOpen, truck.Role == "dispatcher", "%+v", test)
	}
}
