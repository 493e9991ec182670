package admin

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ringtalk/internal/cluster/audit"
)

const (
	// maxAuditScans bounds the periods that ScanAudit reads at once. Each page takes several round trips between sites.
	maxAuditScans = 6
	// pagesPerPeriod is how many pages a reader of ScanAudit expects to read before the period of the next one.
	pagesPerPeriod = 4
)

// auditScan is one call of ScanAudit.
type auditScan struct {
	client *Client
	group  *errgroup.Group
	// mutex guards visit and entryCount.
	mutex      sync.Mutex
	visit      func([]audit.Entry) error
	entryCount int
}

// ScanAudit passes all entries since a time to visit, one page at a time, in no particular order.
func (c *Client) ScanAudit(ctx context.Context, since time.Time, visit func([]audit.Entry) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxAuditScans)
	scan := &auditScan{client: c, group: group, visit: visit}
	group.Go(func() error { return scan.readPeriod(ctx, audit.Filter{Since: since, Limit: MaxAuditLimit}) })
	return group.Wait()
}

// readPeriod leaves the older part of its period to another reader whenever one may start.
func (s *auditScan) readPeriod(ctx context.Context, filter audit.Filter) error {
	for {
		entries, err := s.client.fetchAuditPage(ctx, filter)
		if err != nil || len(entries) == 0 {
			return err
		}
		newest, oldest := entries[0], entries[len(entries)-1]
		filter.Before = oldest.ID
		if split := oldest.Time.Add(-pagesPerPeriod * newest.Time.Sub(oldest.Time)); split.After(filter.Since) {
			older := audit.Filter{Since: filter.Since, Before: audit.NewTimeID(split), Limit: filter.Limit}
			if s.group.TryGo(func() error { return s.readPeriod(ctx, older) }) {
				filter.Since = split
			}
		}
		if err := s.visitPage(entries); err != nil {
			return err
		}
	}
}

func (s *auditScan) visitPage(entries []audit.Entry) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.entryCount += len(entries)
	s.client.ReportProgress("read", s.entryCount, 0, "audit entries")
	return s.visit(entries)
}
