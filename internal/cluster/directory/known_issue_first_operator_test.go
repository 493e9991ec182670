package directory

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/knownissue"
)

func TestRenewalBetweenTwoRestoresDoesNotUndoAReplacementOfTheFirstOperator(t *testing.T) {
	f := newStateFixture()
	replaced, olderBackup := f.enrollAndBackUp(t, FirstOperatorName, "first")
	_, latestBackup := f.enrollAndBackUp(t, FirstOperatorName, "second")
	require.Nil(t, f.requestApproval(newRenewal(replaced)))

	f.state = newState(1)
	f.importBackup(t, olderBackup)
	renewed := f.requestApproval(newRenewal(replaced))
	require.NotNil(t, renewed)
	f.importBackup(t, latestBackup)
	approval := f.requestApproval(newRenewal(renewed))
	knownissue.ExpectFailure(t, "fix-142", func(t knownissue.T) { assert.Nil(t, approval) })
}
