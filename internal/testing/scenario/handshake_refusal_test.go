package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/handset"
)

func TestServerWhoseClockIsAheadDoesNotExpireTheHandset(t *testing.T) {
	f := startSmallGroup(t)
	f.Servers[0].StepWallClock(20 * 365 * 24 * time.Hour)
	for _, added := range f.AddHandsets(20, handset.RelayConfig{}) {
		added.OnEvent = func(event handset.Event) { require.NotErrorIs(t, event.Err, identity.ErrExpired) }
		added.JoinGroup(f.group)
	}
	f.RunFor(10 * time.Second)
}
