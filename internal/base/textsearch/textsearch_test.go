package textsearch

import (
	"cmp"
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSharedCases(t *testing.T) {
	content, err := os.ReadFile("testdata/cases.json")
	require.NoError(t, err)
	var cases []struct {
		Query              string
		Expected, Excluded [][]string
	}
	require.NoError(t, json.Unmarshal(content, &cases))
	require.NotEmpty(t, cases)
	for _, testCase := range cases {
		query, ranks, matches := ParseQuery(testCase.Query), map[string]Rank{}, [][]string{}
		for _, names := range slices.Backward(slices.Concat(testCase.Expected, testCase.Excluded)) {
			if rank, isMatch := query.RankNames(names...); isMatch {
				ranks[names[0]], matches = rank, append(matches, names)
			}
		}
		slices.SortStableFunc(matches, func(a, b []string) int {
			return cmp.Or(cmp.Compare(ranks[a[0]], ranks[b[0]]), cmp.Compare(GetSortKey(a[0]), GetSortKey(b[0])))
		})
		require.Equal(t, testCase.Expected, matches, "query %q", testCase.Query)
	}
}
