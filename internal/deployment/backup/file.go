package backup

import (
	"archive/zip"
	"compress/flate"
	"encoding/json"
	"fmt"
	"io"
	"sync"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/replica"
)

const (
	manifestName = "manifest.json"
	// maxEntryBytes bounds the decompressed size of one entry. No server accepts more.
	maxEntryBytes = replica.MaxImportSize
)

func formatSnapshotName(rangeID wire.RangeID) string { return fmt.Sprint("ranges/", rangeID) }

func formatAuditPageName(index int) string { return fmt.Sprint("audit/", index) }

// fileWriter is safe for concurrent use.
type fileWriter struct {
	mutex   sync.Mutex
	archive *zip.Writer
}

func newFileWriter(output io.Writer) *fileWriter {
	archive := zip.NewWriter(output)
	archive.RegisterCompressor(zip.Deflate, func(entry io.Writer) (io.WriteCloser, error) {
		return flate.NewWriter(entry, flate.BestSpeed)
	})
	return &fileWriter{archive: archive}
}

func (w *fileWriter) addEntry(name string, content []byte) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	entry, err := w.archive.Create(name)
	if err == nil {
		_, err = entry.Write(content)
	}
	return err
}

func (w *fileWriter) finish(manifest Manifest) error {
	content, err := json.Marshal(manifest)
	if err == nil {
		err = w.addEntry(manifestName, content)
	}
	if err != nil {
		return err
	}
	return w.archive.Close()
}

// Backup is an open file.
type Backup struct {
	Manifest
	archive *zip.Reader
}

// Open parses a file of size bytes and verifies all of its checksums. The Backup continues to read from input.
func Open(input io.ReaderAt, size int64) (*Backup, error) {
	archive, err := zip.NewReader(input, size)
	if err != nil {
		return nil, err
	}
	b := &Backup{archive: archive}
	manifest, err := b.readEntry(manifestName)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(manifest, &b.Manifest); err != nil {
		return nil, fmt.Errorf("%s: %w", manifestName, err)
	}
	isSupportedVersion := b.FormatVersion >= 1 && b.FormatVersion <= formatVersion
	if !isSupportedVersion || b.RangeCount < 1 || b.RangeCount > overlay.MaxRangeCount {
		return nil, fmt.Errorf("format_version %d with range_count %d is not supported", b.FormatVersion, b.RangeCount)
	}
	for index := 0; err == nil && index < b.RangeCount; index++ {
		_, err = b.readEntry(formatSnapshotName(wire.RangeID(index)))
	}
	for index := 0; err == nil && index < b.AuditPageCount; index++ {
		_, err = b.readEntry(formatAuditPageName(index))
	}
	if err == nil {
		_, err = b.readAlarms()
	}
	if err != nil {
		return nil, err
	}
	return b, nil
}

func (b *Backup) readEntry(name string) ([]byte, error) {
	entry, err := b.archive.Open(name)
	if err != nil {
		return nil, err
	}
	defer entry.Close()
	content, err := io.ReadAll(io.LimitReader(entry, maxEntryBytes+1))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	if len(content) > maxEntryBytes {
		return nil, fmt.Errorf("%s exceeds %d bytes", name, maxEntryBytes)
	}
	return content, nil
}
