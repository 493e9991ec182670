package roster

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

const sampleFile = "name,role,groups,tags\nJosé,dispatcher,north;south,line\n007,,north,\n"

func parseWithoutLines(t *testing.T, content, encoding string) []Row {
	t.Helper()
	parsed, err := Parse([]byte(content), encoding)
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
		"BOM and CRLF":        byteOrderMark + strings.ReplaceAll(sampleFile, "\n", "\r\n"),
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
		parsed, err := Parse([]byte(content), "")
		assert.ErrorContains(t, err, expectedText)
		assert.Empty(t, parsed.Rows)
	}
}

func TestParseReportsUnknownColumns(t *testing.T) {
	parsed, err := Parse([]byte("name,Phone\nbob,555\n"), "")
	require.NoError(t, err)
	assert.Equal(t, []string{"phone"}, parsed.IgnoredColumns)
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(sampleFile))
	f.Fuzz(func(t *testing.T, content []byte) {
		parsed, err := Parse(content, "")
		if err != nil {
			return
		}
		var first, second bytes.Buffer
		require.NoError(t, Write(&first, parsed.Rows))
		require.NoError(t, Write(&second, parseWithoutLines(t, first.String(), "")))
		require.Equal(t, first.String(), second.String())
	})
}
