package client_test

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
)

// raiseAlarmInNewRun starts a handset, raises an alarm in group and closes the handset.
func raiseAlarmInNewRun(t *testing.T, config client.Config, group string) {
	handset, err := client.Connect(config)
	require.NoError(t, err)
	defer handset.Close()
	_, err = handset.RaiseAlarm(group)
	require.NoError(t, err)
}

func listSavedGroups(t *testing.T, config client.Config) (groups []string) {
	handset, err := client.Connect(config)
	require.NoError(t, err)
	defer handset.Close()
	for _, saved := range handset.OwnAlarms() {
		groups = append(groups, saved.Group)
	}
	return groups
}

func TestUnreadableAlarmFileLosesNoAlarmOfEitherRun(t *testing.T) {
	t.Parallel()
	config, path := createOfflineConfig(t), filepath.Join(t.TempDir(), "alarms")
	config.AlarmStore = client.AlarmFile(path)
	raiseAlarmInNewRun(t, config, "north")

	// Permissions do not restrict root, but nobody can read a link to itself.
	require.NoError(t, os.Rename(path, path+".moved"))
	require.NoError(t, os.Symlink(path, path))
	raiseAlarmInNewRun(t, config, "south")
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Rename(path+".moved", path))

	for range 2 {
		require.ElementsMatch(t, []string{"north", "south"}, listSavedGroups(t, config))
	}
	require.NoFileExists(t, path+".new")
}

type unreadableStore struct {
	client.MemoryAlarmStore
	isUnreadable atomic.Bool
}

func (s *unreadableStore) Load() ([]byte, error) {
	if s.isUnreadable.Load() {
		return nil, errors.New("input/output error")
	}
	return s.MemoryAlarmStore.Load()
}

func TestFailedLoadIsRepeated(t *testing.T) {
	t.Parallel()
	config, store := createOfflineConfig(t), &unreadableStore{}
	config.AlarmStore = store
	raiseAlarmInNewRun(t, config, "north")

	store.isUnreadable.Store(true)
	handset, err := client.Connect(config)
	require.NoError(t, err)
	defer handset.Close()
	_, err = handset.RaiseAlarm("south")
	require.NoError(t, err)
	store.isUnreadable.Store(false)
	require.Eventually(t, func() bool { return len(handset.OwnAlarms()) == 2 }, eventTimeout, 10*time.Millisecond)
	handset.Close()
	require.ElementsMatch(t, []string{"north", "south"}, listSavedGroups(t, config))
}

func TestWithdrawalOfAnEarlierRunsAlarmIsSaved(t *testing.T) {
	t.Parallel()
	config := createOfflineConfig(t)
	handset, err := client.Connect(config)
	require.NoError(t, err)
	require.NoError(t, handset.ResumeAlarm(client.Alarm{
		ID: "a1", Sequence: 1, Group: "north", State: client.AlarmAcknowledged, AcknowledgedBy: "desk", IsWithdrawn: true,
	}))
	handset.Close()
	require.Equal(t, []string{"north"}, listSavedGroups(t, config))
}

func TestInstancesThatShareAFileKeepEachOthersAlarms(t *testing.T) {
	t.Parallel()
	config, directory := createOfflineConfig(t), t.TempDir()
	config.AlarmStore = client.AlarmFile(filepath.Join(directory, "alarms"))
	var instances []*client.Handset
	for range 3 {
		instance, err := client.Connect(config)
		require.NoError(t, err)
		instances = append(instances, instance)
	}
	groups := []string{"a", "b", "c", "d", "e"}
	for index, group := range groups {
		_, err := instances[index%len(instances)].RaiseAlarm(group)
		require.NoError(t, err)
	}
	for _, instance := range instances {
		instance.Close()
	}
	for range 2 {
		require.ElementsMatch(t, groups, listSavedGroups(t, config))
	}
	files, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, files, 2, "only the main files of the alarms and the receipts remain")
}

func TestInstancesThatSaveConcurrentlyKeepEachOthersAlarms(t *testing.T) {
	t.Parallel()
	config, groups := createOfflineConfig(t), []string{"a", "b", "c", "d", "e", "f", "g", "h"}
	config.AlarmStore = client.AlarmFile(filepath.Join(t.TempDir(), "state", "alarms"))
	var writers sync.WaitGroup
	start := make(chan struct{})
	for _, group := range groups {
		instance, err := client.Connect(config)
		require.NoError(t, err)
		writers.Go(func() {
			defer instance.Close()
			<-start
			_, err := instance.RaiseAlarm(group)
			assert.NoError(t, err)
		})
	}
	close(start)
	writers.Wait()
	require.ElementsMatch(t, groups, listSavedGroups(t, config))
}
