// Package roster converts between the directory and a CSV file with one row per handset.
package roster

import (
	"encoding/csv"
	"io"
	"strings"

	"ringtalk/internal/cluster/directory"
)

// The columns. Only columnName is required. columnState is exported, and ignored on import.
const (
	columnName        = "name"
	columnRole        = "role"
	columnGroups      = "groups"
	columnReceiveOnly = "receive_only_groups"
	columnTags        = "tags"
	columnState       = "state"
)

var columns = []string{columnName, columnRole, columnGroups, columnReceiveOnly, columnTags, columnState}

// byteOrderMark makes spreadsheets read a file as UTF-8.
const byteOrderMark = "\ufeff"

// Row is one handset. Its lists are sorted, and are nil if the file lacks their column.
type Row struct {
	// Line is the row's first line in the file, counted from 1.
	Line              int                    `json:"-"`
	Name              string                 `json:"name"`
	Role              string                 `json:"role"`
	Groups            []string               `json:"groups"`
	ReceiveOnlyGroups []string               `json:"receive_only_groups"`
	Tags              []string               `json:"tags"`
	State             directory.HandsetState `json:"state"`
}

// Write writes rows in the format that Parse reads.
func Write(output io.Writer, rows []Row) error {
	records := [][]string{columns}
	for _, row := range rows {
		records = append(records, []string{
			row.Name, row.Role, joinList(row.Groups), joinList(row.ReceiveOnlyGroups), joinList(row.Tags), string(row.State),
		})
	}
	if _, err := io.WriteString(output, byteOrderMark); err != nil {
		return err
	}
	return csv.NewWriter(output).WriteAll(records)
}

func joinList(names []string) string { return strings.Join(names, "; ") }
