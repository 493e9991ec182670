package floorproxy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
)

func TestOpenRequestStaysProvisionalUntilItsOwnerEndsIt(t *testing.T) {
	m := &model{t: t}
	m.startProxy(true, nil)
	findGroup := func(Burst) string { return "north" }
	m.proxy.RequestFloor(client.PriorityNormal)
	m.proxy.MarkProvisional()
	m.proxy.HandleFrame([]byte{1})
	require.Empty(t, m.proxy.SettleProvisionalBursts(findGroup))
	require.True(t, m.proxy.IsRequestProvisional())
	m.proxy.ReleaseFloor()
	expected := map[string][]Burst{"north": {{Frames: [][]byte{{1}}, Priority: client.PriorityNormal}}}
	require.Equal(t, expected, m.proxy.SettleProvisionalBursts(findGroup))
}
