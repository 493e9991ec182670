package csvtable

import (
	"encoding/csv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTextIsQuoted(t *testing.T) {
	rows := [][]string{{"truck-1", "0", "00001", "Jo;=1+1", "", "a\tb", `say "x", twice`}}
	var output strings.Builder
	require.NoError(t, WriteRows(&output, rows))
	assert.Equal(t, "truck-1,0,\"00001\",\"Jo;=1+1\",,\"a\tb\",\"say \"\"x\"\", twice\"\n", output.String())
	parsed, err := csv.NewReader(strings.NewReader(output.String())).ReadAll()
	require.NoError(t, err)
	assert.Equal(t, rows, parsed)
}
