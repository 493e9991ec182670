package directory

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzMemberChanges(f *testing.F) {
	f.Add([]byte(`[{"name":"bo"},{"name":"al","receive_only":false,"max_priority":1}]`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var changes, reparsed MemberChanges
		if json.Unmarshal(encoded, &changes) == nil {
			encoded, err := json.Marshal(changes)
			require.NoError(t, err)
			require.NoError(t, json.Unmarshal(encoded, &reparsed))
			require.ElementsMatch(t, changes, reparsed)
		}
	})
}

func FuzzParseMember(f *testing.F) {
	f.Add("bo" + receiveOnlySuffix)
	f.Add("bo" + formatPrioritySuffix(1))
	f.Fuzz(func(t *testing.T, text string) { require.Equal(t, text, formatMember(parseMember(text))) })
}
