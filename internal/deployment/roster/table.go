package roster

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

// maxTitleRows is how many rows may precede the header.
const maxTitleRows = 20

var whitespaceNormalizer = strings.NewReplacer("\r\n", "\n", "\r", "\n", "\u00a0", " ")

// table is a CSV reader positioned after the header.
type table struct {
	reader *csv.Reader
	// header holds the normalized headings.
	header []string
	// cellIndexes has the indexes of the cells that supply each column that the file has.
	cellIndexes map[string][]int
}

// decodeText converts content to UTF-8. A byte order mark overrides encodingName.
func decodeText(content []byte, encodingName string) (string, error) {
	encoding, err := htmlindex.Get(cmp.Or(encodingName, "utf-8"))
	if err != nil {
		return "", fmt.Errorf("encoding %q is unknown, expected a name such as utf-8 or windows-1252", encodingName)
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(encoding.NewDecoder()), content)
	return whitespaceNormalizer.Replace(norm.NFC.String(string(text))), err
}

// openTable chooses the delimiter and the header row that give the most known columns.
func openTable(text string, mapping Mapping) (table, error) {
	var best table
	for _, delimiter := range ",;\t|" {
		for titleRowCount := range maxTitleRows + 1 {
			if candidate := readHeader(text, delimiter, titleRowCount, mapping); candidate.isBetterThan(best) {
				best = candidate
			}
		}
	}
	if best.reader == nil {
		return best, fmt.Errorf("no header row has the column %q; the columns are %s, and --column name=HEADING maps another heading",
			cmp.Or(append(mapping.listHeadings(columnName), columnName)...), strings.Join(columns, ", "))
	}
	for _, heading := range mapping.listMappedHeadings() {
		if !slices.Contains(best.header, heading) {
			return best, fmt.Errorf("the header has no column %q, only %s", heading, strings.Join(best.header, ", "))
		}
	}
	for index, heading := range best.header {
		if firstIndex := slices.Index(best.header, heading); firstIndex < index && best.isImported(firstIndex) {
			return best, fmt.Errorf("the header has the column %q twice", heading)
		}
	}
	return best, nil
}

func readHeader(text string, delimiter rune, titleRowCount int, mapping Mapping) table {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = delimiter, -1, delimiter != '\t'
	for range titleRowCount {
		// A title need not be valid CSV.
		if _, err := reader.Read(); errors.Is(err, io.EOF) {
			break
		}
	}
	cells, err := reader.Read()
	if err != nil {
		return table{}
	}
	t := table{reader: reader, header: normalizeHeadings(cells), cellIndexes: map[string][]int{}}
	for _, column := range columns {
		for _, heading := range mapping.listHeadings(column) {
			if index := slices.Index(t.header, heading); index >= 0 {
				t.cellIndexes[column] = append(t.cellIndexes[column], index)
			}
		}
	}
	return t
}

func normalizeHeadings(cells []string) (headings []string) {
	for _, cell := range cells {
		headings = append(headings, normalizeHeading(cell))
	}
	return headings
}

func (t table) isBetterThan(other table) bool {
	return t.cellIndexes[columnName] != nil && len(t.cellIndexes) > len(other.cellIndexes)
}

func (t table) isImported(cellIndex int) bool {
	return slices.ContainsFunc(columns, func(column string) bool {
		return slices.Contains(t.cellIndexes[column], cellIndex)
	})
}

func (t table) listUnknownColumns() (headings []string) {
	for index, heading := range t.header {
		if heading != "" && !t.isImported(index) {
			headings = append(headings, heading)
		}
	}
	return headings
}

// isDataRow reports whether cells is neither blank nor a repetition of the header.
func (t table) isDataRow(cells []string) bool {
	return strings.TrimSpace(strings.Join(cells, "")) != "" && !slices.Equal(normalizeHeadings(cells), t.header)
}

// getCell returns the row's trimmed cells of a column, one per line. Spreadsheets may omit trailing empty cells.
func (t table) getCell(cells []string, column string) (cell string, hasColumn bool) {
	for _, index := range t.cellIndexes[column] {
		if index < len(cells) {
			cell = strings.TrimSpace(cell + "\n" + cells[index])
		}
	}
	return cell, t.cellIndexes[column] != nil
}

// checkCells detects a value outside the named columns, and text in another encoding.
func (t table) checkCells(cells []string) error {
	for index, cell := range cells {
		hasHeading := index < len(t.header) && t.header[index] != ""
		if !hasHeading && index > 0 && strings.TrimSpace(cell) != "" {
			return fmt.Errorf("cell %d, %q, has no column heading; a cell that contains %q must be quoted", index+1, cell, t.reader.Comma)
		}
		if strings.ContainsRune(cell, '\ufffd') && t.isImported(index) {
			return fmt.Errorf("cell %q is not valid in the file's encoding; save it as CSV UTF-8, or pass for example --encoding windows-1252", cell)
		}
	}
	return nil
}
