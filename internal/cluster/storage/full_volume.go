package storage

import (
	"errors"
	"fmt"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	probeName = "probe"
	// openOverheadBytes covers the manifest, options and empty log that Pebble writes when it opens a store.
	openOverheadBytes = 512 << 10
	probeChunkBytes   = 64 << 10
	// probeFileCount is more than the number of files that Pebble creates when it opens a store.
	probeFileCount = 8
)

func isVolumeFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}

// prepareToOpen reports whether the volume is too full to open the store for writing, which flushes its logs.
// That is then left to the first write. It fails if there is no space for a new store.
func prepareToOpen(fileSystem vfs.FS, directory string) (isReadOnly bool, err error) {
	logPaths, logBytes := listLogs(fileSystem, directory)
	if len(logPaths) == 0 {
		if err := probeSpace(fileSystem, fileSystem.PathDir(directory), 0); isVolumeFull(err) {
			return false, err
		}
	} else if isVolumeFull(probeSpace(fileSystem, directory, logBytes)) {
		return true, syncFiles(fileSystem, logPaths)
	}
	return false, nil
}

// listLogs returns the paths of the write-ahead logs in directory, and their total size.
func listLogs(fileSystem vfs.FS, directory string) (paths []string, byteCount int64) {
	names, _ := fileSystem.List(directory) // A new store has no directory yet, and Pebble reports other errors.
	for _, name := range names {
		path := fileSystem.PathJoin(directory, name)
		if status, err := fileSystem.Stat(path); err == nil && strings.HasSuffix(name, ".log") {
			paths, byteCount = append(paths, path), byteCount+status.Size()
		}
	}
	return paths, byteCount
}

// probeSpace writes as much as opening the store in directory does, and deletes it again.
func probeSpace(fileSystem vfs.FS, directory string, logBytes int64) (err error) {
	zeros := make([]byte, probeChunkBytes)
	remainingBytes := logBytes + openOverheadBytes
	for index := 0; index < probeFileCount && err == nil; index++ {
		path := fileSystem.PathJoin(directory, fmt.Sprint(probeName, index))
		var file vfs.File
		if file, err = fileSystem.Create(path, vfs.WriteCategoryUnspecified); err != nil {
			break
		}
		defer func() { _ = fileSystem.Remove(path) }() // The next probe replaces a file that remains.
		for ; remainingBytes > 0 && err == nil; remainingBytes -= probeChunkBytes {
			_, err = file.Write(zeros)
		}
		err = errors.Join(err, file.Close())
	}
	return err
}

// syncFiles makes what a killed process has written durable, as opening the store for writing would.
func syncFiles(fileSystem vfs.FS, paths []string) error {
	for _, path := range paths {
		file, err := fileSystem.Open(path)
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return nil
}

// openForWriting replaces a database that was opened read-only. It blocks while the volume is full.
func (d *PebbleDisk) openForWriting() {
	if !d.options.ReadOnly {
		return
	}
	// Closing fails only for an open iterator, and the lock of the directory then fails the next step.
	_ = d.database.Close()
	d.options.ReadOnly = false
	database, err := d.fileSystem.openDatabase(d.directory, d.options)
	_ = d.fileSystem.haltOnError(err)
	d.database = database
}
