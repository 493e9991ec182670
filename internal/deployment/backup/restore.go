package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/restore"
	"ringtalk/internal/cluster/directory/revocation"
	"ringtalk/internal/cluster/directory/state"
	"ringtalk/internal/server/admin"
	"ringtalk/internal/server/status"
)

const (
	// maxRestoreBytesInFlight bounds the snapshots that a server may have to apply at once. A larger one is sent alone.
	maxRestoreBytesInFlight = 1 << 20
	// maxIdleRestoreBytesInFlight is that bound while all ranges await their restore, so that there is no call to disturb.
	maxIdleRestoreBytesInFlight = 8 << 20
)

// auditRange is the range whose replicas hold the audit log. Every server holds the alarms.
const auditRange wire.RangeID = 0

// RestoreOptions restricts and permits a restore.
type RestoreOptions struct {
	// Ranges lists the ranges to restore. Empty means all.
	Ranges []wire.RangeID
	// Overwrites permits the replacement of ranges that hold groups or handsets.
	Overwrites bool
}

// Restore replaces the state of the ranges. It adds the backup's audit entries to those present if it restores
// their range, and its alarms if it restores all ranges.
// Each range starts a new generation, whose tokens exceed those granted after the backup was made.
// Later removals of members are repeated, as far as the servers know them.
func (b *Backup) Restore(
	ctx context.Context, client *admin.Client, options RestoreOptions,
) (admin.AccessReport, error) {
	if len(options.Ranges) == 0 {
		options.Ranges = b.listRanges()
	}
	options.Ranges = slices.Compact(slices.Sorted(slices.Values(options.Ranges)))
	status, err := client.GetStatus(ctx)
	if err == nil {
		err = b.checkTarget(ctx, client, status, options)
	}
	if err != nil {
		return admin.AccessReport{}, err
	}
	since := cmp.Or(b.ReplacedAt, b.CreatedAt).Add(-restore.MaxClockDifference)
	corrector := client.LoadAccessCorrector(ctx, status, since, options.Ranges)
	if len(options.Ranges) == b.RangeCount {
		err = b.restoreAlarms(ctx, client)
	}
	maxBytesInFlight := maxRestoreBytesInFlight
	if len(status.AwaitingRestore) == b.RangeCount {
		maxBytesInFlight = maxIdleRestoreBytesInFlight
	}
	err = errors.Join(err, b.restoreRanges(ctx, client, options.Ranges, corrector, maxBytesInFlight))
	if err == nil && slices.Contains(options.Ranges, auditRange) {
		// The repair reads the latest audit entries, among which it needs none of the backup.
		corrector.WaitForRepair(ctx, options.Ranges)
		err = b.restoreAuditLog(ctx, client)
	}
	if err != nil {
		err = fmt.Errorf("the restore is incomplete; repeat it with --overwrite: %w", err)
	} else {
		corrector.WaitForRepair(ctx, options.Ranges)
	}
	return corrector.GetReport(), err
}

func (b *Backup) restoreAuditLog(ctx context.Context, client *admin.Client) error {
	for index := range b.AuditPageCount {
		page, err := b.readEntry(formatAuditPageName(index))
		if err == nil {
			err = client.ImportAudit(ctx, page)
		}
		if err != nil {
			return err
		}
		client.ReportProgress("restored", index+1, b.AuditPageCount, "pages of the audit log")
	}
	return nil
}

// restoreRanges continues with one range at a time after a failure. On a slow link, concurrent uploads exceed the
// server's timeout for a body.
func (b *Backup) restoreRanges(
	ctx context.Context, client *admin.Client, ranges []wire.RangeID, corrector *admin.AccessCorrector,
	maxBytesInFlight int,
) error {
	inFlight := semaphore.NewWeighted(int64(maxBytesInFlight))
	var isSequential atomic.Bool
	return forEachRange(ctx, client, "restored", ranges, func(ctx context.Context, rangeID wire.RangeID) error {
		snapshot, err := b.readEntry(formatSnapshotName(rangeID))
		if err == nil {
			snapshot, err = corrector.CorrectSnapshot(snapshot)
		}
		if err != nil {
			return err
		}
		importRange := func(weight int) error {
			if err := inFlight.Acquire(ctx, int64(weight)); err != nil {
				return err
			}
			defer inFlight.Release(int64(weight))
			return client.ImportRange(ctx, rangeID, snapshot)
		}
		if len(snapshot) < maxBytesInFlight && !isSequential.Load() {
			if importRange(len(snapshot)) == nil {
				return nil
			}
			isSequential.Store(true)
		}
		return importRange(maxBytesInFlight)
	})
}

func (b *Backup) checkTarget(
	ctx context.Context, client *admin.Client, clusterStatus status.Cluster, options RestoreOptions,
) error {
	switch {
	case int(slices.Max(options.Ranges)) >= b.RangeCount:
		return fmt.Errorf("range %d is not in the backup, which has ranges 0 to %d", slices.Max(options.Ranges), b.RangeCount-1)
	case clusterStatus.RangeCount != b.RangeCount:
		return fmt.Errorf("the overlay has %d ranges; initialize it with --ranges %d for this backup",
			clusterStatus.RangeCount, b.RangeCount)
	case clusterStatus.OverlayID != b.OverlayID && !options.Overwrites:
		return errors.New("the backup is of another overlay; initialize with --authority and its CA key, or pass --overwrite and enroll every handset again")
	case clusterStatus.Time.Before(b.CreatedAt):
		return fmt.Errorf("the clock of %s reads %s, before the backup's time %s; new tokens derive from it, so correct it first",
			clusterStatus.ReportedBy, clusterStatus.Time.Format(time.RFC3339), b.CreatedAt.Format(time.RFC3339))
	}
	if err := b.checkEmptiedRanges(clusterStatus.EmptiedAtMillis, options.Ranges); err != nil {
		return err
	}
	if err := b.checkMissingRanges(clusterStatus.AwaitingRestore, options.Ranges); err != nil {
		return err
	}
	if err := b.checkRevocations(client, clusterStatus, options.Ranges); err != nil {
		return err
	}
	if options.Overwrites {
		return b.checkOperators(ctx, client, options.Ranges)
	}
	unawaited := slices.DeleteFunc(slices.Clone(options.Ranges), func(rangeID wire.RangeID) bool {
		return slices.Contains(clusterStatus.AwaitingRestore, rangeID)
	})
	if len(unawaited) == 0 {
		return nil
	}
	return b.checkRangesAreEmpty(ctx, client, unawaited)
}

func (b *Backup) inspectRange(rangeID wire.RangeID) (restore.SnapshotInfo, error) {
	exported, err := b.readEntry(formatSnapshotName(rangeID))
	if err != nil {
		return restore.SnapshotInfo{}, err
	}
	return restore.InspectSnapshot(exported)
}

// checkMissingRanges refuses to replace a working range with the empty state of one that awaited its restore.
func (b *Backup) checkMissingRanges(awaiting, ranges []wire.RangeID) error {
	var missing []wire.RangeID
	for _, rangeID := range ranges {
		if slices.Contains(awaiting, rangeID) {
			continue
		}
		info, err := b.inspectRange(rangeID)
		if err != nil {
			return fmt.Errorf("range %d: %w", rangeID, err)
		}
		if info.RestoreState.GetAwaitsRestore() {
			missing = append(missing, rangeID)
		}
	}
	if len(missing) > 0 {
		return fmt.Errorf("nothing was changed: the backup lacks the ranges %v, which awaited their restore when it was written; "+
			"name the others with --range", missing)
	}
	return nil
}

// checkRevocations refuses a restore whose revocations, which go by name and date, would also end the certificates of
// the target. That happens if it was initialized before them, as a standby.
func (b *Backup) checkRevocations(client *admin.Client, clusterStatus status.Cluster, ranges []wire.RangeID) error {
	info, err := b.inspectRange(state.RevocationRange)
	if err != nil {
		return fmt.Errorf("range %d: %w", state.RevocationRange, err)
	}
	var problems []string
	entries, restoresList := revocation.Entries(info.Revocations), slices.Contains(ranges, state.RevocationRange)
	for _, server := range clusterStatus.Servers {
		if issuedAt := server.CertificateIssuedAt; restoresList && !issuedAt.IsZero() && entries.RevokesServer(server.Name, issuedAt) {
			problems = append(problems, fmt.Sprintf("server %[1]s: run 'ringtalk authority renew-server %[1]s', and copy its new files", server.Name))
		}
	}
	restoresOperator := restoresList || slices.Contains(ranges, wire.HandsetID(client.GetName()).Range(b.RangeCount))
	if restoresOperator && client.GetName() == directory.FirstOperatorName && entries.RevokesFirstOperator(client.GetIssuedAt()) {
		problems = append(problems, "the first operator: run 'ringtalk authority renew-operator'")
	}
	if len(problems) > 0 {
		return fmt.Errorf("nothing was changed: the backup would revoke these certificates, which are older than its revocations of their names:\n  %s",
			strings.Join(problems, "\n  "))
	}
	return nil
}

// ListKeptSettings describes each setting of the overlay that differs from the backup's. A restore keeps the later one.
func (b *Backup) ListKeptSettings(ctx context.Context, client *admin.Client) (kept []string, err error) {
	info, inspectErr := b.inspectRange(state.RevocationRange)
	retention, retentionErr := client.GetDefaultRetention(ctx)
	calls, policyErr := client.GetCallPolicy(ctx)
	if err := cmp.Or(inspectErr, retentionErr, policyErr); err != nil {
		return nil, err
	}
	savedRetention, savedPolicy := revocation.Entries(info.Revocations).GetSettings()
	if retention.Retention != savedRetention {
		kept = append(kept, fmt.Sprintf("the retention is %s; the backup's is set by 'ringtalk recording retention %s'", retention.Retention, savedRetention))
	}
	if calls.Policy != savedPolicy {
		kept = append(kept, fmt.Sprintf("the call policy is %s; the backup's is set by 'ringtalk call-policy %s'", calls.Policy, savedPolicy))
	}
	return kept, nil
}

// checkEmptiedRanges refuses a restore that would stop halfway, at a range that has continued without this backup.
func (b *Backup) checkEmptiedRanges(emptiedAtMillis map[wire.RangeID]int64, ranges []wire.RangeID) error {
	for _, rangeID := range ranges {
		if emptiedAtMillis[rangeID] == 0 {
			continue
		}
		info, readErr := b.inspectRange(rangeID)
		refusal := state.CheckRestorable(&wire.RestoreState{EmptiedAtMs: emptiedAtMillis[rangeID]}, info.RestoreState)
		if err := cmp.Or(readErr, refusal); err != nil {
			return fmt.Errorf("range %d: %w", rangeID, err)
		}
	}
	return nil
}

// ContinueEmpty ends the wait of ranges for their restore without a backup, and returns them. If ranges is empty, it
// selects all that wait.
func ContinueEmpty(ctx context.Context, client *admin.Client, ranges []wire.RangeID) ([]wire.RangeID, error) {
	clusterStatus, err := client.GetStatus(ctx)
	switch {
	case err != nil:
		return nil, err
	case len(ranges) > 0:
	case len(clusterStatus.WithoutMajority) > 0:
		return nil, fmt.Errorf("nothing was changed: %d ranges have no majority; name the others with --range",
			len(clusterStatus.WithoutMajority))
	case len(clusterStatus.AwaitingRestore) == 0:
		return nil, errors.New("no range awaits a restore")
	default:
		ranges = clusterStatus.AwaitingRestore
	}
	return ranges, forEachRange(ctx, client, "started", ranges, client.ContinueEmpty)
}

// checkOperators refuses a restore that would stop halfway, at the range of its own operator or of the first one.
func (b *Backup) checkOperators(ctx context.Context, client *admin.Client, ranges []wire.RangeID) error {
	for _, name := range slices.Compact([]string{client.GetName(), directory.FirstOperatorName}) {
		rangeID := wire.HandsetID(name).Range(b.RangeCount)
		if !slices.Contains(ranges, rangeID) {
			continue
		}
		exported, readErr := b.readEntry(formatSnapshotName(rangeID))
		current, exportErr := client.ExportRange(ctx, rangeID)
		if err := errors.Join(readErr, exportErr); err != nil {
			return fmt.Errorf("range %d: %w", rangeID, err)
		}
		if err := restore.CheckImport(client.GetName(), exported, current); err != nil {
			return err
		}
	}
	return nil
}

func (b *Backup) checkRangesAreEmpty(ctx context.Context, client *admin.Client, ranges []wire.RangeID) error {
	groups, groupErr := client.ListRestoredGroups(ctx)
	handsets, handsetErr := client.ListRestoredHandsets(ctx)
	if err := errors.Join(groupErr, handsetErr); err != nil {
		return err
	}
	occupants := map[wire.RangeID]string{}
	for _, handset := range handsets {
		if !handset.IsUndefined {
			occupants[wire.HandsetID(handset.Name).Range(b.RangeCount)] = fmt.Sprintf("handset %q", handset.Name)
		}
	}
	for _, group := range groups {
		occupants[wire.GroupID(group.Name).Range(b.RangeCount)] = fmt.Sprintf("group %q", group.Name)
	}
	for _, rangeID := range ranges {
		if occupant, isOccupied := occupants[rangeID]; isOccupied {
			return fmt.Errorf("range %d is not empty: it holds %s; pass --overwrite to replace it", rangeID, occupant)
		}
	}
	return nil
}
