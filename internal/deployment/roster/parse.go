package roster

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/cluster/directory"
)

// maxReportedRows is how many bad rows an error names.
const maxReportedRows = 20

// scientificNotation matches a long number that a spreadsheet has rounded, such as 3.56938E+14.
var scientificNotation = regexp.MustCompile(`^\d([.,]\d+)?E\+\d+$`)

// midnightSuffix matches the time that a spreadsheet appends to a date.
var midnightSuffix = regexp.MustCompile(`[ T]+0?0:00(:00([.,]\d+)?)?$`)

// Roster is the content of a file.
type Roster struct {
	Rows []Row
	// IgnoredColumns lists the headings that name no known column.
	IgnoredColumns []string
}

// Parse reads and validates a whole file. encodingName is an HTML encoding label; empty means
// UTF-8. The error names the line of each bad row.
func Parse(content []byte, encodingName string, mapping Mapping) (Roster, error) {
	text, err := decodeText(content, encodingName)
	if err != nil {
		return Roster{}, err
	}
	input, err := openTable(text, mapping)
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
	linesByName, listedNameCount := map[string]int{}, 0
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
		listedNameCount += len(row.Groups) + len(row.ReceiveOnlyGroups) + len(row.Tags) + len(row.ScanGroups)
		if len(rows) > maxRowCount || listedNameCount > maxListedNameCount {
			return nil, []error{fmt.Errorf("line %d: a file may have at most %d rows, and %d memberships and tags; split it",
				row.Line, maxRowCount, maxListedNameCount)}
		}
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
	if cell, hasColumn := t.getCell(cells, columnDisplayName); hasColumn {
		row.DisplayName = new(strings.Join(strings.Fields(cell), " "))
	}
	if cell, hasColumn := t.getCell(cells, columnExpiresAt); hasColumn {
		expiresAt, err := parseExpiryCell(cell, time.Local)
		if row.ExpiresAt = &expiresAt; err != nil {
			return row, err
		}
	}
	var err error
	row.ProfileCells, err = t.parseProfileCells(cells)
	return row, cmp.Or(err, row.validate())
}

func parseExpiryCell(cell string, location *time.Location) (time.Time, error) {
	return ParseExpiry(midnightSuffix.ReplaceAllString(cell, ""), location)
}

// ParseExpiry converts a date, which means the end of that day in location, or a date with a time.
// Empty text, "never" and the year 9999 give the zero time.
func ParseExpiry(text string, location *time.Location) (time.Time, error) {
	isYear9999 := strings.HasPrefix(text, "9999") && len(text) >= len(time.DateOnly)
	if text == "" || strings.EqualFold(text, "never") || isYear9999 {
		return time.Time{}, nil
	}
	if parsed, err := time.Parse(time.RFC3339, text); err == nil {
		return parsed.UTC().Truncate(time.Millisecond), nil
	}
	for _, layout := range []string{"2006-1-2", "2006-1-2 15:04", "2006-1-2 15:04:05", "2 Jan 2006", "Jan 2, 2006"} {
		parsed, err := time.Parse(layout, strings.NewReplacer("/", "-", "T", " ").Replace(text))
		if err != nil {
			continue
		}
		if !strings.Contains(layout, ":") {
			return clock.FindStartOfDay(parsed.AddDate(0, 0, 1), location).UTC(), nil
		}
		parsed, err = clock.ResolveLocalTime(parsed, location)
		return parsed.UTC().Truncate(time.Millisecond), err
	}
	return time.Time{}, fmt.Errorf("expiry %q is not of the form YYYY-MM-DD, YYYY-MM-DD HH:MM or RFC 3339", text)
}

// splitList returns the names of a cell, sorted and without repetitions.
func splitList(cell string, hasColumn bool) []string {
	names := splitOrderedList(cell, hasColumn)
	slices.Sort(names)
	return slices.Compact(names)
}

// splitOrderedList returns nil only without the column.
func splitOrderedList(cell string, hasColumn bool) []string {
	if !hasColumn {
		return nil
	}
	names := []string{}
	for name := range strings.FieldsFuncSeq(cell, func(r rune) bool { return r == ';' || r == ',' || r == '\n' }) {
		if name = strings.TrimSpace(name); name != "" {
			names = append(names, name)
		}
	}
	return names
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
	return directory.HandsetChange{
		Name: r.Name, Role: r.Role, Tags: r.Tags, DisplayName: r.DisplayName, ExpiresAt: r.ExpiresAt,
	}.Validate()
}

func joinRowErrors(failures []error) error {
	if omittedCount := len(failures) - maxReportedRows; omittedCount > 0 {
		failures = append(failures[:maxReportedRows], fmt.Errorf("and %d more bad rows", omittedCount))
	}
	return errors.Join(failures...)
}
