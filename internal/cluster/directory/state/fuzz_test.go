package state

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseMember(f *testing.F) {
	f.Add("bo" + receiveOnlySuffix)
	f.Add("bo" + formatPrioritySuffix(1))
	f.Fuzz(func(t *testing.T, text string) { require.Equal(t, text, formatMember(parseMember(text))) })
}
