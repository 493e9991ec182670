package roster

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/server/admin"
)

const codeFileHeader = byteOrderMark + "name,enrollment_code,expires_at\n"

// CodeFile is a CSV file of enrollment codes that only its owner can read. Codes are only appended.
type CodeFile struct{ Path string }

// Code is one line of a CodeFile.
type Code struct{ Text, ExpiresAt string }

// ReadCodes returns the latest code of each handset in the file, which need not exist. It refuses
// a file in another format, to which codes must not be appended.
func (f CodeFile) ReadCodes() (map[string]Code, error) {
	content, err := ReadFile(f.Path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read enrollment codes: %w", err)
	}
	body, hasHeader := bytes.CutPrefix(content, []byte(codeFileHeader))
	reader := csv.NewReader(bytes.NewReader(body))
	reader.FieldsPerRecord = strings.Count(codeFileHeader, ",") + 1
	records, err := reader.ReadAll()
	if len(content) > 0 && (!hasHeader || err != nil || !bytes.HasSuffix(content, []byte("\n"))) {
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
	file, err := os.OpenFile(f.Path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return fmt.Errorf("write enrollment codes: %w", err)
	}
	info, err := file.Stat()
	if err == nil && info.Size() == 0 {
		_, err = file.WriteString(codeFileHeader)
	}
	return errors.Join(err, csv.NewWriter(file).WriteAll(records), file.Sync(), file.Close())
}
