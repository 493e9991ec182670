package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"strconv"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
)

const defaultSearchLimit = 50

func (h *Handler) addSearchRoutes() {
	h.route("GET /v1/search", identity.RoleDispatcher, func(r *request) (any, error) {
		limit, limitErr := parseParameter(r, "limit", strconv.Atoi)
		includesFormer, formerErr := parseParameter(r, "former", strconv.ParseBool)
		if err := cmp.Or(limitErr, formerErr); err != nil {
			return nil, err
		}
		parameters := r.URL.Query()
		query := directory.SearchQuery{
			Kind: directory.SearchKind(parameters.Get("kind")), Text: parameters.Get("text"),
			After: parameters.Get("after"), Limit: cmp.Or(limit, defaultSearchLimit), IncludesFormer: includesFormer,
		}
		return await(r, func(done func(directory.SearchResult, error)) { h.config.Directory.Search(query, done) })
	})
}

// SearchHandsets returns the closest handsets whose name or display name contains every word of text.
func (c *Client) SearchHandsets(ctx context.Context, text string) (directory.SearchResult, error) {
	path := fmt.Sprint("/v1/search?kind=handset&limit=", directory.MaxSearchLimit, "&text=", url.QueryEscape(text))
	return fetchJSON[directory.SearchResult](ctx, c, path)
}
