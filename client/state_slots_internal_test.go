package client

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSaveThatFailsAfterReplacingItsFileUsesUpNoSlot(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "state")
	file := AlarmFile(filepath.Join(directory, "alarms"))
	slots := loadSlots(t.Context(), file, false)
	for index := range 2 * len(slots) {
		state := &handsetState{encoded: []byte{byte(index)}, restoredSlots: slotSet{mainSlot: true}}
		// A directory at the file's path fails the save. Its content then appears, as after a failed fsync of the directory.
		require.NoError(t, os.RemoveAll(string(file)))
		require.NoError(t, os.MkdirAll(string(file), 0o700))
		require.Error(t, slots.saveState(state))
		require.NoError(t, os.Remove(string(file)))
		require.NoError(t, file.Save(state.encoded))

		state.encoded = append(state.encoded, 1)
		require.NoError(t, slots.saveState(state))
		saved, err := file.Load()
		require.NoError(t, err)
		require.Equal(t, state.encoded, saved)
	}
}
