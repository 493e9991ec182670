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
	"ringtalk/internal/network/httpapi"
)

// AccessReport says what access a restore or a forced recovery kept from returning.
type AccessReport struct {
	// Corrections is sorted by group.
	Corrections []directory.AccessCorrection `json:"corrections,omitempty"`
	// UnreadSources has an error for each source of removals that could not be read.
	UnreadSources []string `json:"unread_sources,omitempty"`
}

// AccessCorrector repeats the removals of members that a range loses when it is rolled back.
// Only CorrectSnapshot and CorrectRange are safe for concurrent use.
type AccessCorrector struct {
	client     *Client
	rangeCount int
	since      time.Time
	// auditErr and handsetErr are nil once that source is in history.
	auditErr, handsetErr error
	repairErr            error
	history              directory.AccessHistory
	groupsByRange        map[wire.RangeID][]string

	mutex       sync.Mutex
	corrections map[string]directory.AccessCorrection
	// rolledBackVersions has the version of each group before its first correction.
	rolledBackVersions map[string]uint64
}

// restoreActor is the actor of the audit entries of a corrected snapshot. No handset can have this name.
const restoreActor = "(restore)"

var errNotRead = errors.New("not read")

// NewAccessCorrector returns a corrector for the changes since a time, or for all if since is zero.
func (c *Client) NewAccessCorrector(rangeCount int, since time.Time) *AccessCorrector {
	return &AccessCorrector{
		client: c, rangeCount: rangeCount, since: since, auditErr: errNotRead, handsetErr: errNotRead,
		corrections: map[string]directory.AccessCorrection{}, rolledBackVersions: map[string]uint64{},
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

// CorrectSnapshot returns a range of a backup without the access that has ended since. now is a server's time.
func (a *AccessCorrector) CorrectSnapshot(snapshot []byte, now time.Time) ([]byte, error) {
	corrected, corrections, err := a.history.CorrectSnapshot(snapshot, restoreActor, now)
	a.addCorrections(corrections...)
	return corrected, err
}

func (a *AccessCorrector) addCorrections(corrections ...directory.AccessCorrection) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, correction := range corrections {
		// A repeated correction of a group finds only the members that the first has left.
		earlier := a.corrections[correction.Group]
		correction.Removed = slices.Concat(earlier.Removed, correction.Removed)
		correction.Restricted = slices.Concat(earlier.Restricted, correction.Restricted)
		a.corrections[correction.Group] = correction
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
		report.UnreadSources = append(report.UnreadSources,
			"the memberships that handsets' records lack: "+a.repairErr.Error())
	}
	return report
}
