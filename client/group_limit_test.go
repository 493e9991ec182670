package client_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
)

func TestSelectedGroupIsJoinedOnceTheLimitPermitsIt(t *testing.T) {
	const groupLimit = 256
	handset, err := client.Connect(createOfflineConfig(t))
	require.NoError(t, err)
	defer handset.Close()
	for index := range groupLimit {
		require.NoError(t, handset.Join(fmt.Sprint("crew-", index)))
	}
	for range 2 {
		require.ErrorIs(t, handset.SelectGroup("north"), client.ErrTooManyGroups)
	}
	handset.Leave("crew-0")
	_, err = handset.Press("north", client.PriorityNormal)
	require.NoError(t, err)
}
