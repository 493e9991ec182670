package admin

import (
	"context"
	"net/http"
	"slices"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/recording/query"
)

const callPolicyPath = "/v1/call-policy"

// CallSetting says who may have a private call with whom.
type CallSetting struct {
	Policy directory.CallPolicy `json:"policy"`
}

func (h *Handler) addCallRoutes() {
	h.route("GET "+callPolicyPath, identity.RoleDispatcher, func(r *request) (any, error) {
		policy, err := await(r, h.config.Directory.FetchCallPolicy)
		return CallSetting{policy}, err
	})
	h.routeChange("PUT "+callPolicyPath, identity.RoleOperator, withFixedScope(directoryservice.Scope{HasSetting: true}),
		withBody(func(r *request, setting CallSetting) (any, error) {
			return setting, r.runOnce(func() (isComplete bool, err error) {
				return true, awaitError(r, func(done func(error)) {
					r.getDirectory().SetCallPolicy(r.caller.Name, setting.Policy, done)
				})
			})
		}))
}

// isHiddenCall reports whether group is a private call of two other handsets, which only an operator may inspect.
func (r *request) isHiddenCall(group string) bool {
	return wire.IsCallGroup(group) && r.caller.Role < identity.RoleOperator && !wire.IsCallMember(group, r.caller.Name)
}

func (r *request) checkCallAccess(group string) error {
	if r.isHiddenCall(group) {
		return httpapi.NewError(http.StatusForbidden, "%q is a private call, open only to its two members and to operators", group)
	}
	return nil
}

// searchVisible is query.Service.Search without the hidden calls. It reads further pages until it has search.Limit
// recordings, and may return more.
func (r *request) searchVisible(service *query.Service, search query.Request, done func(query.Page, error)) {
	ctx := r.Context()
	var readPage func(earlier query.Page)
	readPage = func(earlier query.Page) {
		service.Search(search, func(page query.Page, err error) {
			visible := slices.DeleteFunc(page.Recordings, func(entry query.Entry) bool { return r.isHiddenCall(entry.Group) })
			page.Recordings = slices.Insert(earlier.Recordings, len(earlier.Recordings), visible...)
			page.UnreachableServers = append(page.UnreachableServers, earlier.UnreachableServers...)
			if earlier.LatestExpiry.After(page.LatestExpiry) {
				page.LatestExpiry = earlier.LatestExpiry
			}
			if err != nil || page.NextCursor == "" || len(page.Recordings) >= max(search.Limit, 1) {
				done(page, err)
			} else if search.Cursor = page.NextCursor; ctx.Err() == nil {
				readPage(page)
			}
		})
	}
	readPage(query.Page{Recordings: []query.Entry{}})
}

// GetCallPolicy returns who may have a private call with whom.
func (c *Client) GetCallPolicy(ctx context.Context) (CallSetting, error) {
	return fetchJSON[CallSetting](ctx, c, callPolicyPath)
}

// SetCallPolicy replaces the result of GetCallPolicy.
func (c *Client) SetCallPolicy(ctx context.Context, setting CallSetting) error {
	return c.callPrepared(ctx, http.MethodPut, callPolicyPath, setting, nil)
}
