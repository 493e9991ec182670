package roster

import (
	"bytes"
	"fmt"
	"io"
	"os"
)

// Limits on one file, which is held in memory.
const (
	maxFileSize        = 128 << 20
	maxLineSize        = 1 << 20
	maxRowCount        = 500_000
	maxListedNameCount = 4_000_000
)

// ReadFile returns the content of a roster or of a file of codes, unless it exceeds a limit.
func ReadFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	var content []byte
	if err == nil && info.Size() <= maxFileSize {
		// A pipe has no size.
		content, err = io.ReadAll(io.LimitReader(file, maxFileSize+1))
	}
	if err != nil {
		return nil, err
	}
	if max(info.Size(), int64(len(content))) > maxFileSize {
		return nil, fmt.Errorf("%s exceeds the limit of %d MiB; split it, or remove unused columns", path, maxFileSize>>20)
	}
	for line := range bytes.FieldsFuncSeq(content, func(r rune) bool { return r == '\n' || r == '\r' }) {
		if len(line) > maxLineSize {
			return nil, fmt.Errorf("%s has a line of %d bytes, the limit is %d; expected CSV", path, len(line), maxLineSize)
		}
	}
	return content, nil
}
