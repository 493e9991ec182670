package host_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/deployment"
	"ringtalk/internal/server/host"
)

func TestOnlyServersThatCannotRunTogetherReplaceEachOther(t *testing.T) {
	// Each case lists its servers from the oldest to the newest, and the indexes of those that run.
	for name, testCase := range map[string]struct{ lines, expected []string }{
		"a moved server frees its port": {
			[]string{"a north n1.example:7400", "b north n1.example:7400", "b north n1.example:7401"}, []string{"0", "2"},
		},
		"only the UDP port is shared": {
			[]string{"a north n1.example:7400", "b north n1.example:7400 https://n1.example:7443"}, []string{"1"},
		},
		"only the HTTPS port is shared": {
			[]string{"a north n1.example:7400", "b north n1.example:7401 https://n1.example:7400"}, []string{"1"},
		},
		"the local addresses differ": {
			[]string{"a north 127.0.0.1:7400", "b north 127.0.0.2:7400"}, []string{"0", "1"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			for index, line := range testCase.lines {
				specs, err := deployment.ParseServerList(line)
				require.NoError(t, err)
				overlay, err := deployment.Initialize(t.TempDir(), deployment.Spec{RangeCount: 1, Founders: specs})
				require.NoError(t, err)
				require.NoError(t, overlay.ReplaceServer(specs[0], nil, time.Now().Add(time.Duration(index+1)*time.Second)))
				require.NoError(t, os.Rename(overlay.GetServerDirectory(specs[0].Name), filepath.Join(directory, fmt.Sprint(index))))
			}
			servers, err := host.ListServers(directory)
			require.NoError(t, err)
			var running []string
			for _, server := range servers {
				if require.NoError(t, server.Err); server.ReplacedBy == "" {
					running = append(running, filepath.Base(filepath.Dir(server.ConfigPath)))
				}
			}
			require.ElementsMatch(t, testCase.expected, running)
		})
	}
}
