package deployment

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPortRangeYieldsOneServerPerPort(t *testing.T) {
	servers, err := ParseServerList("large,north,n-1.example:7400-7401,https://talk.example:8443")
	require.NoError(t, err)
	require.Equal(t, []ServerSpec{
		{Name: "large.port7400", Site: "north", Address: "n-1.example:7400", URL: "https://talk.example:8443"},
		{Name: "large.port7401", Site: "north", Address: "n-1.example:7401", URL: "https://talk.example:8444"},
	}, servers)
	for _, invalid := range []string{"7401-7400", "7400-", "1-9999", "65535-65536", "7400-7401,https://talk.example"} {
		_, err := ParseServerList("large,north,n1.example:" + invalid)
		require.ErrorContains(t, err, "line 1: the ", invalid)
	}
}
