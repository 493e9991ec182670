package client

import (
	"fmt"
	"os"
	"path/filepath"
)

// getTemporaryStateDirectory returns the state directory of a user without a home directory.
func getTemporaryStateDirectory() string {
	return filepath.Join(os.TempDir(), fmt.Sprint("ringtalk-", os.Getuid()))
}

func createStateDirectory(directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return checkStateDirectory(directory)
}

// checkStateDirectory refuses a temporary state directory in which another user could plant or remove alarms.
func checkStateDirectory(directory string) error {
	if directory != getTemporaryStateDirectory() {
		return nil
	}
	if info, err := os.Lstat(directory); err == nil && !isPrivateDirectory(info) {
		return fmt.Errorf("%s is not a directory that only user %d can write; set $STATE_DIRECTORY", directory, os.Getuid())
	}
	return nil
}
