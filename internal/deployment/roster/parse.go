package roster

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"ringtalk/internal/cluster/directory"
)

// maxReportedRows is how many bad rows an error names.
const maxReportedRows = 20

// scientificNotation matches a long number that a spreadsheet has rounded, such as 3.56938E+14.
var scientificNotation = regexp.MustCompile(`^\d([.,]\d+)?E\+\d+$`)

// Roster is the content of a file.
type Roster struct {
	Rows []Row
	// IgnoredColumns lists the headings that name no known column.
	IgnoredColumns []string
}

// Parse reads and validates a whole file. encodingName is an HTML encoding label; empty means
// UTF-8. The error names the line of each bad row.
func Parse(content []byte, encodingName string) (Roster, error) {
	text, err := decodeText(content, encodingName)
	if err != nil {
		return Roster{}, err
	}
	input, err := openTable(text)
	if err != nil {
		return Roster{}, err
	}
	rows, failures := input.readRows()
	if len(failures) > 0 {
		return Roster{}, joinRowErrors(failures)
	}
	return Roster{Rows: rows, IgnoredColumns: input.listUnknownColumns()}, nil
}

func (t table) readRows() (rows []Row, failures []error) {
	linesByName := map[string]int{}
	for {
		cells, err := t.reader.Read()
		if errors.Is(err, io.EOF) {
			return rows, failures
		} else if err != nil {
			return nil, append(failures, err)
		}
		if !t.isDataRow(cells) {
			continue
		}
		row, err := t.parseRow(cells)
		if firstLine, isRepeated := linesByName[row.Name]; !isRepeated {
			linesByName[row.Name] = row.Line
		} else if err == nil {
			err = fmt.Errorf("handset %q is also on line %d", row.Name, firstLine)
		}
		if err != nil {
			failures = append(failures, fmt.Errorf("line %d: %w", row.Line, err))
		}
		rows = append(rows, row)
	}
}

func (t table) parseRow(cells []string) (Row, error) {
	line, _ := t.reader.FieldPos(0)
	name, _ := t.getCell(cells, columnName)
	role, _ := t.getCell(cells, columnRole)
	row := Row{
		Line:              line,
		Name:              name,
		Role:              strings.ToLower(role),
		Groups:            splitList(t.getCell(cells, columnGroups)),
		ReceiveOnlyGroups: splitList(t.getCell(cells, columnReceiveOnly)),
		Tags:              splitList(t.getCell(cells, columnTags)),
	}
	if err := t.checkCells(cells); err != nil {
		return row, err
	}
	return row, row.validate()
}

func splitList(cell string, hasColumn bool) []string {
	if !hasColumn {
		return nil
	}
	names := []string{}
	for name := range strings.FieldsFuncSeq(cell, func(r rune) bool { return r == ';' || r == ',' || r == '\n' }) {
		if name = strings.TrimSpace(name); name != "" {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (r Row) validate() error {
	groups := slices.Concat(r.Groups, r.ReceiveOnlyGroups)
	if scientificNotation.MatchString(r.Name) {
		return fmt.Errorf("name %q is a number that a spreadsheet has rounded; format the column as text", r.Name)
	}
	for _, group := range groups {
		if err := directory.ValidateName("group", group); err != nil {
			return err
		}
	}
	for _, group := range r.ReceiveOnlyGroups {
		if _, isRepeated := slices.BinarySearch(r.Groups, group); isRepeated {
			return fmt.Errorf("group %q is in both %s and %s", group, columnGroups, columnReceiveOnly)
		}
	}
	return directory.HandsetChange{Name: r.Name, Role: r.Role, Tags: r.Tags}.Validate()
}

func joinRowErrors(failures []error) error {
	if omittedCount := len(failures) - maxReportedRows; omittedCount > 0 {
		failures = append(failures[:maxReportedRows], fmt.Errorf("and %d more bad rows", omittedCount))
	}
	return errors.Join(failures...)
}
