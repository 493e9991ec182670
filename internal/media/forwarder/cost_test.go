package forwarder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/media/subscription"
)

func TestPageCostsAReplicaLessThanAHandsetAlthoughItSubscribesTwice(t *testing.T) {
	handset := subscriber{mode: subscription.ModeSource}
	primary := subscriber{mode: subscription.ModeSource, sharingKey: 1}
	standby := subscriber{mode: subscription.ModeStandby, sharingKey: 2}
	require.Positive(t, primary.estimateDatagramRate())
	require.Less(t, primary.estimateDatagramRate()+standby.estimateDatagramRate(), handset.estimateDatagramRate())
}
