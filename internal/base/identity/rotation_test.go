package identity_test

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
)

func TestCredentialsPrecedeOnlyLaterStepsOfARotation(t *testing.T) {
	authority, err := identity.NewAuthority(rand.Reader)
	require.NoError(t, err)
	var steps []*identity.Credentials
	for step := range 7 {
		current, err := authority.Issue(rand.Reader, time.Now(), identity.Request{Name: "ann", Kind: identity.KindHandset})
		require.NoError(t, err)
		require.True(t, step == 0 || steps[step-1].PrecedesInRotation(current), "step %d", step)
		steps = append(steps, current)
		for index, earlier := range steps {
			require.False(t, current.PrecedesInRotation(earlier), "steps %d and %d", step, index)
		}
		authority, err = authority.AdvanceRotation(rand.Reader)
		require.NoError(t, err)
	}
}
