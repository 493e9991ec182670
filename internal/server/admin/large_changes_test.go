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
