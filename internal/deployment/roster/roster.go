// Package roster converts between the directory and a CSV file with one row per handset.
package roster

import (
	"io"
	"slices"
	"strings"
	"time"

	"ringtalk/internal/base/csvtable"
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
	columnDisplayName = "display_name"
	columnExpiresAt   = "expires_at"

	columnHomeGroup      = "home_group"
	columnScanGroups     = "scan_groups"
	columnEmergencyGroup = "emergency_group"
	columnIsLocked       = "is_selection_locked"
	columnDispatcher     = "dispatcher"
)

var columns = []string{
	columnName, columnRole, columnGroups, columnReceiveOnly,
	columnTags, columnState, columnDisplayName, columnExpiresAt,
	columnHomeGroup, columnScanGroups, columnEmergencyGroup, columnIsLocked, columnDispatcher,
}

// Row is one handset. Its lists are sorted, except ScanGroups. A list or pointer is nil if the file lacks its column.
type Row struct {
	// Line is the row's first line in the file, counted from 1.
	Line              int                    `json:"-"`
	Name              string                 `json:"name"`
	Role              string                 `json:"role"`
	Groups            []string               `json:"groups"`
	ReceiveOnlyGroups []string               `json:"receive_only_groups"`
	Tags              []string               `json:"tags"`
	State             directory.HandsetState `json:"state"`
	DisplayName       *string                `json:"display_name,omitempty"`
	// ExpiresAt points to the zero time if the access does not end.
	ExpiresAt *time.Time `json:"expires_at,omitempty"`
	ProfileCells
}

// Write writes rows in the format that Parse reads. It omits the last column if all its cells are empty, then the
// profile's other columns if theirs are, and then the two before them.
func Write(output io.Writer, rows []Row) error {
	records, columnCount := [][]string{}, slices.Index(columns, columnDisplayName)
	for _, row := range rows {
		var displayName, expiresAt string
		if row.DisplayName != nil {
			displayName = *row.DisplayName
		}
		if row.ExpiresAt != nil && !row.ExpiresAt.IsZero() {
			expiresAt = row.ExpiresAt.Format(time.RFC3339Nano)
		}
		if displayName+expiresAt != "" {
			columnCount = max(columnCount, slices.Index(columns, columnHomeGroup))
		}
		profile := row.mergeInto(directory.Profile{})
		if !profile.IsZero() {
			columnCount = max(columnCount, slices.Index(columns, columnDispatcher))
		}
		if profile.Dispatcher != "" {
			columnCount = len(columns)
		}
		records = append(records, []string{
			row.Name, row.Role, joinList(row.Groups),
			joinList(row.ReceiveOnlyGroups), joinList(row.Tags), string(row.State),
			displayName, expiresAt,
			profile.HomeGroup, joinList(profile.ScanGroups), profile.EmergencyGroup, formatFlag(profile.IsSelectionLocked),
			profile.Dispatcher,
		})
	}
	for index := range records {
		records[index] = records[index][:columnCount]
	}
	if _, err := io.WriteString(output, csvtable.FormatHeader(columns[:columnCount])); err != nil {
		return err
	}
	return csvtable.WriteRows(output, records)
}

func joinList(names []string) string { return strings.Join(names, "; ") }
