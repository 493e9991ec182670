package roster

import (
	"bytes"
	"fmt"

	"ringtalk/internal/base/inputfile"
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
	content, err := inputfile.Read(path, maxFileSize)
	for line := range bytes.FieldsFuncSeq(content, func(r rune) bool { return r == '\n' || r == '\r' }) {
		if len(line) > maxLineSize {
			return nil, fmt.Errorf("%s has a line of %d bytes, the limit is %d; expected CSV", path, len(line), maxLineSize)
		}
	}
	return content, err
}
