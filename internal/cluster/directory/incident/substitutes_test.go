package incident_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory/incident"
)

func TestLongestNamesHaveSubstitutesOfTheirOwn(t *testing.T) {
	expectedCount, isUsed := len(incident.ListSubstituteNames("storm")), map[string]bool{}
	for _, ending := range []string{"", "a", "ab", "abc", "abcd", "abce"} {
		substitutes := incident.ListSubstituteNames(strings.Repeat("é", identity.MaxNameLength/2-2) + ending)
		assert.Len(t, substitutes, expectedCount)
		for _, substitute := range substitutes {
			assert.False(t, isUsed[substitute], substitute)
			isUsed[substitute] = true
		}
	}
}
