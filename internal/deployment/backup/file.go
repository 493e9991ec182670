package backup

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"fmt"
	"io"

	"ringtalk/internal/cluster/overlay"
)

func formatSnapshotName(index int) string { return fmt.Sprint("ranges/", index) }

func formatAuditPageName(index int) string { return fmt.Sprint("audit/", index) }

// Encode returns the content of the file.
func (b *Backup) Encode() ([]byte, error) {
	var content bytes.Buffer
	archive := zip.NewWriter(&content)
	manifest, err := archive.Create(manifestName)
	if err == nil {
		err = json.NewEncoder(manifest).Encode(b.Manifest)
	}
	writeEntries := func(formatName func(int) string, contents [][]byte) {
		for index := 0; err == nil && index < len(contents); index++ {
			var entry io.Writer
			if entry, err = archive.Create(formatName(index)); err == nil {
				_, err = entry.Write(contents[index])
			}
		}
	}
	writeEntries(formatSnapshotName, b.snapshots)
	writeEntries(formatAuditPageName, b.auditPages)
	if err == nil {
		err = archive.Close()
	}
	return content.Bytes(), err
}

// Decode parses a file and verifies all of its checksums.
func Decode(content []byte) (*Backup, error) {
	archive, err := zip.NewReader(bytes.NewReader(content), int64(len(content)))
	if err != nil {
		return nil, err
	}
	remainingSize := int64(maxContentSize)
	readEntry := func(name string) ([]byte, error) {
		entry, err := archive.Open(name)
		if err != nil {
			return nil, err
		}
		defer entry.Close()
		data, err := io.ReadAll(io.LimitReader(entry, remainingSize))
		if remainingSize -= int64(len(data)); remainingSize == 0 {
			err = fmt.Errorf("the content exceeds %d bytes", int64(maxContentSize))
		}
		return data, err
	}
	backup := &Backup{}
	manifest, err := readEntry(manifestName)
	if err == nil {
		err = json.Unmarshal(manifest, &backup.Manifest)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", manifestName, err)
	}
	if backup.FormatVersion < 1 || backup.FormatVersion > formatVersion || backup.RangeCount < 1 || backup.RangeCount > overlay.MaxRangeCount {
		return nil, fmt.Errorf("format_version %d with range_count %d is not supported", backup.FormatVersion, backup.RangeCount)
	}
	backup.snapshots = make([][]byte, backup.RangeCount)
	for index := range backup.snapshots {
		if backup.snapshots[index], err = readEntry(formatSnapshotName(index)); err != nil {
			return nil, fmt.Errorf("range %d: %w", index, err)
		}
	}
	for index := range backup.AuditPageCount {
		page, err := readEntry(formatAuditPageName(index))
		if err != nil {
			return nil, fmt.Errorf("audit page %d: %w", index, err)
		}
		backup.auditPages = append(backup.auditPages, page)
	}
	return backup, nil
}
