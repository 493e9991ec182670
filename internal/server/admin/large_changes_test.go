package admin

import (
	"errors"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
)

func TestLargeChangeStopsAtItsFirstFailedPart(t *testing.T) {
	applyWithErrors := func(partErrs ...error) (submittedCount int, err error) {
		err = applyParts(slices.Repeat([]directory.GroupChange{{Name: "storm"}}, len(partErrs)), func(directory.GroupChange) error {
			submittedCount++
			return partErrs[submittedCount-1]
		})
		return submittedCount, err
	}

	submittedCount, err := applyWithErrors(nil, nil, errors.New("no majority"), nil)
	assert.Equal(t, 3, submittedCount)
	require.ErrorContains(t, err, "only 2 of the 4 parts")
	assert.Equal(t, http.StatusServiceUnavailable, convertError(err).Status)
}

func TestPartsOfAReplacementResetOmittedPermissions(t *testing.T) {
	members := []directory.MemberSpec{{Name: "ann", KeepsReceiveOnly: true}, {Name: "bob", ReceiveOnly: true, MaxPriority: 1}}
	for mode, expected := range map[directory.Mode][]directory.MemberSpec{
		directory.ModeMerge:   members,
		directory.ModeReplace: {{Name: "ann", MaxPriority: directory.DefaultMaxPriority}, members[1]},
	} {
		parts, err := splitChange(directory.GroupChange{Mode: mode, Name: "north", Members: members}, directory.GroupInfo{})
		require.NoError(t, err)
		assert.EqualValues(t, expected, parts[len(parts)-1].Members, mode)
	}
}
