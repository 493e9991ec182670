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

func TestSelectionAboveTheLimitJoinsTheGroupsOfHighestPriority(t *testing.T) {
	handset, err := client.Connect(createOfflineConfig(t))
	require.NoError(t, err)
	defer handset.Close()
	var selection client.Selection
	for index := range client.MaxScannedGroups {
		selection.Scanned = append(selection.Scanned, fmt.Sprint("crew-", index))
	}
	require.NoError(t, handset.SetSelection(selection))
	for index := range 60 {
		selection.Incidents = append(selection.Incidents, client.Incident{Group: fmt.Sprint("incident-", index)})
	}
	require.ErrorIs(t, handset.SetSelection(selection), client.ErrTooManyGroups)
	_, err = handset.Press("incident-0", client.PriorityNormal)
	require.NoError(t, err)
	_, err = handset.Press("crew-199", client.PriorityNormal)
	require.ErrorIs(t, err, client.ErrNotJoined)

	require.ErrorIs(t, handset.SelectGroup("crew-199"), client.ErrTooManyGroups)
	_, err = handset.Press("crew-199", client.PriorityNormal)
	require.NoError(t, err)

	config := createOfflineConfig(t)
	config.Selection = handset.Selection()
	restarted, err := client.Connect(config)
	require.NoError(t, err)
	defer restarted.Close()
	_, err = restarted.Press("crew-199", client.PriorityNormal)
	require.NoError(t, err)
}
