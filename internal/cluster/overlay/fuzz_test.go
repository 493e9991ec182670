package overlay

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseHostName(f *testing.F) {
	f.Add("north.port1", uint16(7400))
	f.Fuzz(func(t *testing.T, name string, port uint16) {
		require.True(t, strings.HasPrefix(name, ParseHostName(name)))
		require.Equal(t, name, ParseHostName(FormatServerName(name, int(port))))
	})
}
