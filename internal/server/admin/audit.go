package admin

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
)

const auditPath = "/v1/audit"

func (h *Handler) addAuditRoutes() {
	h.route("GET "+auditPath, identity.RoleOperator, h.listAudit)
}

func (h *Handler) listAudit(r *request) (any, error) {
	limit, limitErr := parseParameter(r, "limit", strconv.Atoi)
	since, sinceErr := parseParameter(r, "since", func(text string) (time.Time, error) { return time.Parse(time.RFC3339, text) })
	if err := cmp.Or(limitErr, sinceErr); err != nil {
		return nil, err
	}
	filter := directory.AuditFilter{Actor: r.URL.Query().Get("actor"), Target: r.URL.Query().Get("target"), Since: since, Limit: limit}
	return await(r, func(done func([]directory.AuditEntry, error)) { h.config.Directory.ListAudit(filter, done) })
}

// ListAudit returns the newest matching audit entries, newest first.
func (c *Client) ListAudit(ctx context.Context, filter directory.AuditFilter) ([]directory.AuditEntry, error) {
	query := url.Values{
		"actor":  {filter.Actor},
		"target": {filter.Target},
		"since":  {filter.Since.Format(time.RFC3339Nano)},
		"limit":  {strconv.Itoa(filter.Limit)},
	}
	return callForResult[[]directory.AuditEntry](ctx, c, http.MethodGet, auditPath+"?"+query.Encode(), nil)
}
