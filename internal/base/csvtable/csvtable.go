// Package csvtable writes CSV that keeps its columns in a spreadsheet whose separators are comma, semicolon and tab.
// encoding/csv quotes a field only for the comma.
package csvtable

import (
	"bufio"
	"io"
	"regexp"
	"strings"
)

// FormatHeader returns a byte order mark, which makes spreadsheets read a file as UTF-8, and the line of columns. These
// must be identifiers.
func FormatHeader(columns []string) string { return "\ufeff" + strings.Join(columns, ",") + "\n" }

// bareField matches a number, a time or one ASCII word, which no separator splits. Scripts find rows by such fields.
var bareField = regexp.MustCompile(`^([A-Za-z0-9][A-Za-z0-9_.:-]*)?$`)

// isPaddedNumber reports whether a spreadsheet would remove the leading zeros of an unquoted field.
func isPaddedNumber(field string) bool {
	return len(field) > 1 && field[0] == '0' && strings.Trim(field, "0123456789") == ""
}

func quoteField(field string) string { return `"` + strings.ReplaceAll(field, `"`, `""`) + `"` }

// FormatField quotes all text except a bareField. It needs no escaping against formulas, because the directory refuses a
// name that starts like one.
func FormatField(field string) string {
	if bareField.MatchString(field) {
		return field
	}
	return quoteField(field)
}

// WriteRows applies FormatField, and also quotes a name such as 00417.
func WriteRows(output io.Writer, rows [][]string) error {
	writer := bufio.NewWriter(output) // It keeps its first error for Flush.
	for _, row := range rows {
		for index, field := range row {
			if index > 0 {
				_ = writer.WriteByte(',')
			}
			format := FormatField
			if isPaddedNumber(field) {
				format = quoteField
			}
			_, _ = writer.WriteString(format(field))
		}
		_ = writer.WriteByte('\n')
	}
	return writer.Flush()
}
