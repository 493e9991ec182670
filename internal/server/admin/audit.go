package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/majority"
	"ringtalk/internal/network/httpapi"
)

const auditPath = "/v1/audit"

// Limits on the entries of one response.
const (
	DefaultAuditLimit = 100
	MaxAuditLimit     = 10_000
	// shortPageBytes ends the response to a request with short_pages. An entry can name 1,000 members, so
	// MaxAuditLimit entries can take longer than httpapi.RequestTimeout.
	shortPageBytes = 2 << 20
)

func (h *Handler) addAuditRoutes() {
	h.route("GET "+auditPath, identity.RoleOperator, h.listAudit)
	h.route("POST "+auditPath, identity.RoleOperator, withBody(func(r *request, entries []audit.Entry) (any, error) {
		for index, entry := range entries {
			if _, err := entry.Time.UTC().MarshalText(); err != nil {
				return nil, httpapi.NewError(http.StatusBadRequest, "the time of entry %d is invalid in UTC: %v", index, err)
			}
		}
		importEntries := func(done func(error)) { h.config.Node.Audit.Archive.Import(entries, done) }
		if err := awaitError(r, importEntries); err != nil {
			return nil, err
		}
		return noContent{}, h.recordAudit(r, "audit.import", "", strconv.Itoa(len(entries))+" entries")
	}))
}

// recordAudit stores an action of the caller that changes no range.
func (h *Handler) recordAudit(r *request, action, target, detail string) error {
	entry := audit.Entry{Actor: r.caller.Name, Action: action, Target: target, Detail: detail}
	return awaitError(r, func(done func(error)) { h.config.Directory.CommitAudit(entry, done) })
}

// awaitOperation is await for an audited action. It does not start for an abandoned request. If it succeeds, the
// entry from describe is stored even if the request has ended.
func awaitOperation[T any](r *request, start func(done func(T, error)), describe func(T) audit.Entry) (T, error) {
	return await(r, func(done func(T, error)) {
		if r.isAbandoned() {
			var none T
			done(none, context.DeadlineExceeded)
			return
		}
		start(func(value T, err error) {
			if err != nil {
				done(value, err)
				return
			}
			entry := describe(value)
			entry.Actor = r.caller.Name
			r.handler.config.Directory.CommitAudit(entry, func(err error) { done(value, err) })
		})
	})
}

func (h *Handler) listAudit(r *request) (any, error) {
	limit, limitErr := parseParameter(r, "limit", strconv.Atoi)
	since, sinceErr := parseParameter(r, "since", func(text string) (time.Time, error) {
		return time.Parse(time.RFC3339, text)
	})
	before, beforeErr := parseParameter(r, "before", audit.ParseID)
	permitsShortPage, shortErr := parseParameter(r, "short_pages", strconv.ParseBool)
	if err := cmp.Or(limitErr, sinceErr, beforeErr, shortErr); err != nil {
		return nil, err
	}
	if limit < 0 || limit > MaxAuditLimit {
		return nil, httpapi.NewError(http.StatusBadRequest, "limit is %d, expected 1 to %d", limit, MaxAuditLimit)
	}
	query := r.URL.Query()
	return h.fetchAudit(r, permitsShortPage, audit.Filter{
		Actor: query.Get("actor"), Target: query.Get("target"), Since: since, Before: before,
		Limit: cmp.Or(limit, DefaultAuditLimit),
	})
}

// fetchAudit returns fewer than filter.Limit entries only if there are no more, or if permitsShortPage.
func (h *Handler) fetchAudit(r *request, permitsShortPage bool, filter audit.Filter) ([]audit.Entry, error) {
	entries := []audit.Entry{}
	for byteCount := 0; ; {
		page, err := await(r, func(done func(audit.Page, error)) { h.config.Node.Audit.FetchPage(filter, done) })
		if errors.Is(err, majority.ErrPartialView) {
			r.writer.Header().Set(httpapi.PartialViewHeader, err.Error())
			err = nil
		}
		entries = append(entries, page.Entries...)
		byteCount += audit.Transfer{Entries: page.Entries}.CountBytes()
		if err != nil || page.Next == "" || len(page.Entries) == filter.Limit || permitsShortPage && byteCount >= shortPageBytes {
			return entries, err
		}
		filter.Before, filter.Limit = page.Next, filter.Limit-len(page.Entries)
	}
}

// VisitAudit passes the matching entries to visit in pages, newest first. A filter.Limit of zero selects all.
func (c *Client) VisitAudit(ctx context.Context, filter audit.Filter, visit func([]audit.Entry) error) error {
	for remainingCount, readCount := filter.Limit, 0; ; {
		page := filter
		page.Limit = min(cmp.Or(remainingCount, MaxAuditLimit), MaxAuditLimit)
		entries, err := c.fetchAuditPage(ctx, page)
		if err != nil || len(entries) == 0 {
			return err
		}
		readCount += len(entries)
		c.ReportProgress("read", readCount, filter.Limit, "audit entries")
		filter.Before = entries[len(entries)-1].ID
		if err := visit(entries); err != nil || len(entries) == remainingCount {
			return err
		}
		remainingCount = max(remainingCount-len(entries), 0)
	}
}

// fetchAuditPage returns no entry only if filter selects none.
func (c *Client) fetchAuditPage(ctx context.Context, filter audit.Filter) ([]audit.Entry, error) {
	query := url.Values{
		"actor": {filter.Actor}, "target": {filter.Target}, "since": {filter.Since.Format(time.RFC3339Nano)},
		"before": {string(filter.Before)}, "limit": {strconv.Itoa(filter.Limit)}, "short_pages": {"true"},
	}
	return fetchJSON[[]audit.Entry](ctx, c, auditPath+"?"+query.Encode())
}

// ListAudit returns the entries of VisitAudit.
func (c *Client) ListAudit(ctx context.Context, filter audit.Filter) ([]audit.Entry, error) {
	entries := []audit.Entry{}
	err := c.VisitAudit(ctx, filter, func(page []audit.Entry) error {
		entries = append(entries, page...)
		return nil
	})
	return entries, err
}

// ImportAudit adds a JSON array of entries that ListAudit returned, for a restore.
func (c *Client) ImportAudit(ctx context.Context, entries json.RawMessage) error {
	return c.Call(ctx, http.MethodPost, auditPath, entries, nil)
}
