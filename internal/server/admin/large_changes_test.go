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

func TestLargeChangeContinuesAfterAFailedSourceCheck(t *testing.T) {
	newCheckError := func(handsets ...string) error {
		return &directory.SourceCheckError{Incident: "storm", Handsets: handsets}
	}
	applyWithErrors := func(partErrs ...error) (submittedCount int, err error) {
		err = applyParts(slices.Repeat([]directory.GroupChange{{Name: "storm"}}, len(partErrs)), func(directory.GroupChange) error {
			submittedCount++
			return partErrs[submittedCount-1]
		})
		return submittedCount, err
	}

	submittedCount, err := applyWithErrors(nil, newCheckError("ann"), newCheckError("bob"), nil)
	assert.Equal(t, 4, submittedCount)
	require.Equal(t, newCheckError("ann", "bob"), err)
	assert.Equal(t, http.StatusServiceUnavailable, convertError(err).Status)

	submittedCount, err = applyWithErrors(nil, newCheckError("ann"), errors.New("no majority"), nil)
	assert.Equal(t, 3, submittedCount)
	require.ErrorContains(t, err, "only 2 of the 4 parts")
	assert.NotContains(t, err.Error(), "is in effect")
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
