package roster

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

const sampleFile = "name,role,groups,tags\nJosé,dispatcher,north;south,line\n007,,north,\n"

func parseWithoutLines(t *testing.T, content, encoding string) []Row {
	t.Helper()
	parsed, err := Parse([]byte(content), encoding, nil)
	require.NoError(t, err)
	for index := range parsed.Rows {
		parsed.Rows[index].Line = 0
	}
	return parsed.Rows
}

func TestParseAcceptsSpreadsheetVariants(t *testing.T) {
	expected := []Row{
		{Name: "José", Role: "dispatcher", Groups: []string{"north", "south"}, Tags: []string{"line"}},
		{Name: "007", Groups: []string{"north"}, Tags: []string{}},
	}
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(sampleFile, ",", "\t"))
	require.NoError(t, err)
	for name, content := range map[string]string{
		"plain":               sampleFile,
		"BOM and CRLF":        "\ufeff" + strings.ReplaceAll(sampleFile, "\n", "\r\n"),
		"CR":                  strings.ReplaceAll(sampleFile, "\n", "\r"),
		"UTF-16 with tabs":    utf16,
		"decomposed accent":   strings.ReplaceAll(sampleFile, "é", "e\u0301"),
		"title and blank row": "Name,\"Storm\" roster\nname,Smith\n,,,\n" + sampleFile + ",,,\n",
		"repeated header":     sampleFile + "name,role,groups,tags\n",
		"semicolons":          "sep=;\nname;role;groups;tags\nJosé;dispatcher;\"north;south\";line\n007;;north;\n",
		"typed":               " Tags , Name ,ROLE,Groups,\nline, José\u00a0,Dispatcher, \"south,\nnorth, south\",\n,007,,north",
	} {
		t.Run(name, func(t *testing.T) { assert.Equal(t, expected, parseWithoutLines(t, content, "")) })
	}
	assert.Equal(t, expected, parseWithoutLines(t, strings.ReplaceAll(sampleFile, "é", "\xe9"), "windows-1252"))
}

func TestParseNamesBadRows(t *testing.T) {
	for content, expectedText := range map[string]string{
		"":                                     `no header row has the column "name"`,
		"name,tags,Tags\n":                     `column "tags" twice`,
		sampleFile + "bob,chief\n":             `line 4: `,
		sampleFile + "\n007\n":                 `line 5: handset "007" is also on line 3`,
		sampleFile + ",crew\n":                 "line 4: handset name is empty",
		sampleFile + "bob,,north,line,south\n": `line 4: cell 5, "south", has no column heading`,
		sampleFile + "Ren\xe9\n":               "--encoding windows-1252",
		sampleFile + "3.56938E+14\n":           "format the column as text",
		sampleFile + "bob,,#REF!\n":            `line 4: group name "#REF!"`,
		sampleFile + "\"bob\ncarol\n":          "line 4",
		"name,groups,receive-only groups\nbob,north,north": `line 2: group "north" is in both`,
		"name\n" + strings.Repeat("=A1\n", 25):             "and 5 more bad rows",
	} {
		parsed, err := Parse([]byte(content), "", nil)
		assert.ErrorContains(t, err, expectedText)
		assert.Empty(t, parsed.Rows)
	}
}

func TestParseReportsUnknownColumns(t *testing.T) {
	parsed, err := Parse([]byte("name,Phone\nbob,555\n"), "", nil)
	require.NoError(t, err)
	assert.Equal(t, []string{"phone"}, parsed.IgnoredColumns)
}

func parseMapped(t *testing.T, content string, columns ...string) (Roster, error) {
	mapping := Mapping{}
	for _, column := range columns {
		require.NoError(t, mapping.Add(column))
	}
	return Parse([]byte(content), "", mapping)
}

func TestParseMapsColumnsOfAnotherSystem(t *testing.T) {
	const content = "Staff list\n\"Employee\nID\";Name;Surname;Role;Crew;Depot\n0042;Ann;de la Cruz;Lineworker;north;\n"
	columns := []string{"name=Employee ID", "display_name=Name", "display_name=SURNAME", "role=", "groups=Crew", "groups=Depot"}
	parsed, err := parseMapped(t, content, columns...)
	require.NoError(t, err)
	assert.Equal(t, []Row{{Line: 4, Name: "0042", DisplayName: new("Ann de la Cruz"), Groups: []string{"north"}}}, parsed.Rows)
	assert.Equal(t, []string{"role"}, parsed.IgnoredColumns)

	_, err = parseMapped(t, content, append(columns, "tags=Trade")...)
	assert.ErrorContains(t, err, `the header has no column "trade", only employee_id, name`)
	_, err = parseMapped(t, content, "name=Badge")
	assert.ErrorContains(t, err, `no header row has the column "badge"`)
	_, err = parseMapped(t, "name,display name\nbob,=1+1\n")
	assert.ErrorContains(t, err, "line 2: display name")
	assert.ErrorContains(t, Mapping{}.Add("phone=Mobile"), "expected COLUMN=HEADING")
}

func TestParseExpiry(t *testing.T) {
	location := time.FixedZone("", -5*3600)
	for text, expected := range map[string]string{
		"2030-02-01": "2030-02-02T05:00:00Z", "2030/2/1 00:00:00": "2030-02-02T05:00:00Z",
		"2030-02-01 17:30": "2030-02-01T22:30:00Z", "2030-02-01T00:00:00+01:00": "2030-01-31T23:00:00Z",
	} {
		parsed, err := parseExpiryCell(text, location)
		require.NoError(t, err)
		assert.Equal(t, expected, parsed.Format(time.RFC3339))
	}
	for _, text := range []string{"01/02/2030", "1/2/30", "47515", "2030-02-30"} {
		_, err := ParseExpiry(text, location)
		assert.ErrorContains(t, err, "YYYY-MM-DD")
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(sampleFile))
	f.Fuzz(func(t *testing.T, content []byte) {
		parsed, err := Parse(content, "", nil)
		if err != nil {
			return
		}
		var first, second bytes.Buffer
		require.NoError(t, Write(&first, parsed.Rows))
		require.NoError(t, Write(&second, parseWithoutLines(t, first.String(), "")))
		require.Equal(t, first.String(), second.String())
	})
}
