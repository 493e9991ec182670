package main

import (
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func formatResult(t *testing.T, text string) string {
	var output strings.Builder
	session := &adminSession{command: &cobra.Command{}}
	session.command.SetOut(&output)
	require.NoError(t, session.printResult(nil, func(w io.Writer) { _, _ = io.WriteString(w, text) }))
	return output.String()
}

func TestEachTableHasItsOwnColumns(t *testing.T) {
	require.Equal(t, "NAME   ROLE\nNúñez  crew\n\nA  B\nlast",
		formatResult(t, "NAME\tROLE\nNúñez\tcrew\n\nA\tB\nlast"))
}

func TestLongCellPadsNoOtherRow(t *testing.T) {
	groups := strings.Repeat("north, ", 200)
	require.Equal(t, "alice  south  Alice\nbob    "+groups+"  Bob\ncarol  east   Carol\n",
		formatResult(t, "alice\tsouth\tAlice\nbob\t"+groups+"\tBob\ncarol\teast\tCarol\n"))
}
