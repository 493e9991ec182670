package roster

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"ringtalk/internal/base/csvtable"
	"ringtalk/internal/base/sliceutil"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/server/admin"
)

var codeFileHeader = csvtable.FormatHeader([]string{"name", "enrollment_code", "expires_at"})

// CodeFile is a CSV file of enrollment codes that only its owner can read. Codes are only appended.
type CodeFile struct{ Path string }

// Code is one line of a CodeFile.
type Code struct{ Text, ExpiresAt string }

// IsUsable reports whether c is the latest code of handset, and has not expired.
func (c Code) IsUsable(handset directory.HandsetInfo) bool {
	return c.ExpiresAt == handset.CodeExpiresAt.Format(time.RFC3339) && handset.CodeExpiresAt.After(time.Now())
}

// repairLastLine terminates a last line that lacks only its line break. It removes what an interrupted write has left of
// any other line, or of the header.
func repairLastLine(content []byte) []byte {
	if !bytes.HasPrefix(content, []byte(codeFileHeader)) && !strings.HasPrefix(codeFileHeader, string(content)) {
		return content
	}
	lineStart := bytes.LastIndexByte(content, '\n') + 1
	if fields, err := csv.NewReader(bytes.NewReader(content[lineStart:])).Read(); err == nil {
		// The expiry is the last field, and no prefix of it is valid.
		if _, err := time.Parse(time.RFC3339, fields[len(fields)-1]); err == nil && len(fields) > 1 {
			return append(slices.Clip(content), '\n')
		}
	}
	return content[:lineStart]
}

// ReadCodes returns the latest code of each handset in the file, which need not exist. It refuses
// a file in another format, to which codes must not be appended.
func (f CodeFile) ReadCodes() (map[string]Code, error) {
	content, err := ReadFile(f.Path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read enrollment codes: %w", err)
	}
	content = repairLastLine(content)
	body, hasHeader := bytes.CutPrefix(content, []byte(codeFileHeader))
	reader := csv.NewReader(bytes.NewReader(body))
	reader.FieldsPerRecord = strings.Count(codeFileHeader, ",") + 1
	records, err := reader.ReadAll()
	if len(content) > 0 && (!hasHeader || err != nil) {
		return nil, fmt.Errorf("%s exists and is not an unmodified file of enrollment codes; pass another path with --codes", f.Path)
	}
	codes := map[string]Code{}
	for _, record := range records {
		codes[record[0]] = Code{Text: record[1], ExpiresAt: record[2]}
	}
	return codes, nil
}

func (f CodeFile) appendCodes(changes []directory.HandsetChange, results []admin.ChangeResult) error {
	var records [][]string
	for index, result := range results {
		if result.EnrollmentCode != "" {
			records = append(records, []string{
				changes[index].Name, result.EnrollmentCode, result.CodeExpiresAt.Format(time.RFC3339),
			})
		}
	}
	if len(records) == 0 {
		return nil
	}
	return f.appendRecords(records)
}

// appendRecords creates the file if necessary and appends records durably.
func (f CodeFile) appendRecords(records [][]string) error {
	file, err := os.OpenFile(f.Path, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return fmt.Errorf("write enrollment codes: %w", err)
	}
	content, err := io.ReadAll(file)
	size := len(repairLastLine(content))
	if err == nil && size < len(content) {
		err = file.Truncate(int64(size))
	}
	var lines strings.Builder
	if size == 0 {
		lines.WriteString(codeFileHeader)
	} else if size > len(content) {
		lines.WriteByte('\n')
	}
	for _, record := range records {
		lines.WriteString(strings.Join(sliceutil.ConvertAll(record, csvtable.FormatField), ",") + "\n")
	}
	if err == nil {
		_, err = file.WriteString(lines.String())
	}
	return errors.Join(err, file.Sync(), file.Close())
}
