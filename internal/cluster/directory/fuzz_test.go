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

func FuzzParseCode(f *testing.F) {
	f.Add("00GK-0C9J-6CT3-ADHQ-70WG")
	f.Fuzz(func(t *testing.T, text string) {
		if code, err := ParseCode(text, 64); err == nil {
			reparsed, err := ParseCode(code.String(), 64)
			require.NoError(t, err)
			require.Equal(t, code, reparsed)
		}
	})
}
