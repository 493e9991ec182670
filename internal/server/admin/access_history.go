package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/restore"
	"ringtalk/internal/network/httpapi"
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

// AccessCorrector repeats the removals of members that a range loses when it is rolled back.
// Only CorrectSnapshot and CorrectRange are safe for concurrent use.
type AccessCorrector struct {
	client     *Client
	rangeCount int
	// startedAt is a server's time.
	startedAt, since time.Time
	// auditErr and handsetErr are nil once that source is in history.
	auditErr, handsetErr error
	repairErr            error
	history              restore.AccessHistory
	groupsByRange        map[wire.RangeID][]string

	mutex       sync.Mutex
	corrections map[string]restore.AccessCorrection
	// rolledBackVersions has the version of each group before its first correction.
	rolledBackVersions map[string]uint64
}

var errNotRead = errors.New("not read")

// NewAccessCorrector returns a corrector for the changes since a time, or for all if since is zero.
func (c *Client) NewAccessCorrector(clusterStatus status.Cluster, since time.Time) *AccessCorrector {
	return &AccessCorrector{
		client: c, rangeCount: clusterStatus.RangeCount,
		startedAt: clusterStatus.Time, since: since, auditErr: errNotRead, handsetErr: errNotRead,
		corrections: map[string]restore.AccessCorrection{}, rolledBackVersions: map[string]uint64{},
	}
}

// LoadHistory reads the sources that it has not read yet. The handsets' records need a majority in every
// range. A source that is unavailable is no reason to leave a range without service, so the report names it.
func (a *AccessCorrector) LoadHistory(ctx context.Context, includesHandsets bool) {
	// The listing waits for every recovered range, so the server then knows where the audit log is.
	var handsets []Handset
	if includesHandsets && a.handsetErr != nil {
		handsets, a.handsetErr = a.client.ListHandsets(ctx)
	}
	if a.auditErr != nil {
		a.auditErr = a.client.VisitAudit(ctx, audit.Filter{Since: a.since}, func(entries []audit.Entry) error {
			for _, entry := range entries {
				a.history.AddAuditEntry(entry)
			}
			return nil
		})
	}
	for _, handset := range handsets {
		a.history.AddHandset(handset.HandsetInfo)
	}
	a.groupsByRange = a.history.ListGroupsByRange(a.rangeCount)
}

// CorrectSnapshot returns a range of a backup without the access that has ended since.
func (a *AccessCorrector) CorrectSnapshot(snapshot []byte) ([]byte, error) {
	corrected, corrections, err := a.history.CorrectSnapshot(snapshot, restore.Import{
		Time: a.startedAt, IsHistoryComplete: a.auditErr == nil && a.handsetErr == nil,
	})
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

// CorrectRange must directly follow the range's recovery, while its first grants still wait.
// It may be repeated after LoadHistory.
func (a *AccessCorrector) CorrectRange(ctx context.Context, rangeID wire.RangeID) error {
	var failures []error
	for _, name := range a.groupsByRange[rangeID] {
		if err := a.correctGroup(ctx, name); err != nil && httpapi.GetStatus(err) != http.StatusNotFound {
			failures = append(failures, fmt.Errorf("group %q may have members that had been removed: %w", name, err))
		}
	}
	return errors.Join(failures...)
}

func (a *AccessCorrector) correctGroup(ctx context.Context, name string) error {
	group, err := a.client.GetGroup(ctx, name)
	if err != nil {
		return err
	}
	a.mutex.Lock()
	group.Version = cmp.Or(a.rolledBackVersions[name], group.Version)
	a.rolledBackVersions[name] = group.Version
	a.mutex.Unlock()

	if group.IsIncident {
		// Only the range's own repair can tell a lapse from a change by name.
		return nil
	}
	corrections, err := a.history.CorrectGroup(group, func(change directory.GroupChange) error {
		return a.client.ChangeGroup(ctx, change)
	})
	a.addCorrections(corrections...)
	return err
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
