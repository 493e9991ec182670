package roster

import (
	"fmt"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// Mapping gives the normalized headings of a file's columns for some of ours. Several are joined,
// and none makes the import ignore our column.
type Mapping map[string][]string

// Add parses COLUMN=HEADING.
func (m Mapping) Add(text string) error {
	column, heading, hasSeparator := strings.Cut(text, "=")
	if column = normalizeHeading(column); !hasSeparator || column == columnState || !slices.Contains(columns, column) {
		importedColumns := slices.DeleteFunc(slices.Clone(columns), func(column string) bool {
			return column == columnState
		})
		return fmt.Errorf("expected COLUMN=HEADING, where COLUMN is one of %s", strings.Join(importedColumns, ", "))
	}
	if heading = normalizeHeading(heading); heading == "" {
		m[column] = nil
		return nil
	}
	singleValueColumns := []string{
		columnName, columnRole, columnExpiresAt, columnHomeGroup, columnEmergencyGroup, columnIsLocked, columnDispatcher,
	}
	if len(m[column]) > 0 && slices.Contains(singleValueColumns, column) {
		return fmt.Errorf("column %s takes only one heading", column)
	}
	m[column] = append(m[column], heading)
	return nil
}

// listHeadings returns the headings that supply column: the mapped ones, or else the column's own
// name, unless that is mapped to another column.
func (m Mapping) listHeadings(column string) []string {
	if headings, isMapped := m[column]; isMapped || slices.Contains(m.listMappedHeadings(), column) {
		return headings
	}
	return []string{column}
}

func (m Mapping) listMappedHeadings() (headings []string) {
	for _, column := range columns {
		headings = append(headings, m[column]...)
	}
	return headings
}

// normalizeHeading ignores case, and the kind and amount of space or dashes between words.
func normalizeHeading(text string) string {
	words := strings.Fields(strings.ReplaceAll(strings.ToLower(norm.NFC.String(text)), "-", " "))
	return strings.Join(words, "_")
}
