package admin

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/directory/restore"
	"ringtalk/internal/server/status"
)

// AccessReport says what access a restore or a forced recovery kept from returning.
type AccessReport struct {
	// Corrections is sorted by group.
	Corrections []restore.AccessCorrection `json:"corrections,omitempty"`
	// UnreadSources has an error for each source of removals that could not be read.
	UnreadSources []string `json:"unread_sources,omitempty"`
	// PendingRepair says why the servers have not finished the repair of the ranges. They continue it.
	PendingRepair string `json:"pending_repair,omitempty"`
}

// AccessCorrector repeats the removals of members in the snapshots of a restore, and collects the corrections of the
// ranges' own repair. Only CorrectSnapshot is safe for concurrent use.
type AccessCorrector struct {
	client  *Client
	options restore.Import
	history restore.AccessHistory
	// auditErr and handsetErr say why history lacks that source.
	auditErr, handsetErr error
	repairErr            error

	mutex       sync.Mutex
	corrections map[string]restore.AccessCorrection
}

func (c *Client) newAccessCorrector() *AccessCorrector {
	return &AccessCorrector{client: c, corrections: map[string]restore.AccessCorrection{}}
}

// LoadAccessCorrector reads the changes since a time, for a restore of rangeIDs. The handsets' records need a majority
// in every range. A source that is unavailable is no reason to leave a range without service, so the report names it.
func (c *Client) LoadAccessCorrector(
	ctx context.Context, clusterStatus status.Cluster, since time.Time, rangeIDs []wire.RangeID,
) *AccessCorrector {
	a := c.newAccessCorrector()
	// The listing waits for every recovered range, so the server then knows where the audit log is.
	var handsets []Handset
	handsets, a.handsetErr = c.ListRestoredHandsets(ctx)
	a.auditErr = c.ScanAudit(ctx, since, func(entries []audit.Entry) error {
		for _, entry := range entries {
			a.history.AddAuditEntry(entry)
		}
		return nil
	})
	for _, handset := range handsets {
		a.history.AddHandset(handset.HandsetInfo)
	}
	a.options = restore.Import{Time: clusterStatus.Time, IsHistoryComplete: a.auditErr == nil && a.handsetErr == nil}
	a.options.Ranges, a.options.ClusterVersion = rangeIDs, clusterStatus.ClusterVersion
	return a
}

// CorrectSnapshot returns a range of a backup without the access that has ended since.
func (a *AccessCorrector) CorrectSnapshot(snapshot []byte) ([]byte, error) {
	corrected, corrections, err := a.history.CorrectSnapshot(snapshot, a.options)
	a.addCorrections(corrections...)
	return corrected, err
}

func (a *AccessCorrector) addCorrections(corrections ...restore.AccessCorrection) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, correction := range corrections {
		a.corrections[correction.Group] = correction.Merge(a.corrections[correction.Group])
	}
}

// GetReport must follow the last correction.
func (a *AccessCorrector) GetReport() AccessReport {
	var report AccessReport
	for _, group := range slices.Sorted(maps.Keys(a.corrections)) {
		report.Corrections = append(report.Corrections, a.corrections[group])
	}
	if a.auditErr != nil {
		report.UnreadSources = append(report.UnreadSources, "the audit log: "+a.auditErr.Error())
	}
	if a.handsetErr != nil {
		report.UnreadSources = append(report.UnreadSources, "the handsets' records: "+a.handsetErr.Error())
	}
	if a.repairErr != nil {
		report.PendingRepair = a.repairErr.Error()
	}
	return report
}
