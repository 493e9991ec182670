package admin

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/recording"
	"ringtalk/internal/recording/query"
	"ringtalk/internal/recording/receipt"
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

// selectVisible passes entries to done, without the hidden calls and those of a deleted handset that had the caller's
// name.
func (r *request) selectVisible(entries []query.Entry, done func([]query.Entry, error)) {
	if r.caller.Role >= identity.RoleOperator {
		done(entries, nil)
		return
	}
	entries = slices.DeleteFunc(entries, func(entry query.Entry) bool { return r.isHiddenCall(entry.Group) })
	getVersion := func(entry query.Entry) uint64 {
		return entry.HolderVersions.GetMemberVersion(entry.Group, r.caller.Name)
	}
	directoryservice.SelectOfCurrentHolder(r.handler.config.Directory, r.caller.Name, entries, getVersion, func(own []query.Entry, err error) {
		if err != nil {
			done(nil, err)
		} else {
			r.selectSinceDeletion(own, done)
		}
	})
}

// selectSinceDeletion compares dates, for the calls without holder versions and the deletions that a record has lost.
// Only a call that precedes the caller's certificate needs a read of the directory.
func (r *request) selectSinceDeletion(entries []query.Entry, done func([]query.Entry, error)) {
	isCallBefore := func(instant time.Time) func(query.Entry) bool {
		return func(entry query.Entry) bool { return wire.IsCallGroup(entry.Group) && entry.StartedAt.Before(instant) }
	}
	earliestStart := r.caller.IssuedAt
	for _, entry := range entries {
		if isCallBefore(earliestStart)(entry) {
			earliestStart = entry.StartedAt
		}
	}
	if earliestStart.Equal(r.caller.IssuedAt) {
		done(entries, nil)
		return
	}
	// The peer of a deleted handset can talk in their call for up to CallExpiryMargin.
	since := earliestStart.Add(-directoryservice.CallExpiryMargin)
	r.handler.config.Directory.FetchDeletionTime(r.caller.Name, since, func(deletedAt time.Time, err error) {
		isOfPredecessor := func(entry query.Entry) bool {
			return isCallBefore(deletedAt.Add(directoryservice.CallExpiryMargin))(entry) && isCallBefore(r.caller.IssuedAt)(entry)
		}
		if err != nil {
			done(nil, err)
		} else {
			done(slices.DeleteFunc(entries, isOfPredecessor), nil)
		}
	})
}

func describeDeliveredBurst(delivery receipt.Delivery) query.Entry {
	return query.Entry{StartedAt: delivery.StartedAt, HolderVersions: delivery.HolderVersions}
}

// awaitBurst is awaitAudited for a result about one burst. It refuses a burst that selectVisible omits.
func awaitBurst[T any](
	r *request, entry directory.AuditEntry, getBurst func(T) query.Entry, start func(*recording.Service, func(T, error)),
) (T, error) {
	return awaitAudited(r, entry, func(service *recording.Service, done func(T, error)) {
		start(service, func(result T, err error) {
			if err != nil {
				r.addUnknownGroupReason(entry.Target, err, func(err error) { done(result, err) })
				return
			}
			burst := getBurst(result)
			burst.Group = entry.Target
			r.selectVisible([]query.Entry{burst}, func(visible []query.Entry, err error) {
				if err == nil && len(visible) == 0 {
					err = httpapi.NewError(http.StatusForbidden,
						"the burst of %q is from a private call of an earlier handset named %q", entry.Target, r.caller.Name)
				}
				done(result, err)
			})
		})
	})
}

// searchVisible is query.Service.Search with selectVisible. It reads further pages until it has search.Limit
// recordings, and may return more.
func (r *request) searchVisible(service *query.Service, search query.Request, done func(query.Page, error)) {
	ctx := r.Context()
	var readPage func(earlier query.Page)
	readPage = func(earlier query.Page) {
		service.Search(search, func(page query.Page, err error) {
			isUnstored := map[query.Entry]bool{}
			for _, entry := range page.UnstoredRecordings {
				isUnstored[entry] = true
			}
			r.selectVisible(slices.Concat(page.Recordings, page.UnstoredRecordings), func(visible []query.Entry, accessErr error) {
				page.Recordings, page.UnstoredRecordings = earlier.Recordings, earlier.UnstoredRecordings
				for _, entry := range visible {
					if isUnstored[entry] {
						page.UnstoredRecordings = append(page.UnstoredRecordings, entry)
					} else {
						page.Recordings = append(page.Recordings, entry)
					}
				}
				page.OmitsCalls = search.Group == "" && r.caller.Role < identity.RoleOperator
				page.UnreachableServers = append(page.UnreachableServers, earlier.UnreachableServers...)
				page.UnreachableSites = page.UnreachableSites.Merge(earlier.UnreachableSites)
				if earlier.LatestExpiry.After(page.LatestExpiry) {
					page.LatestExpiry = earlier.LatestExpiry
				}
				if err = cmp.Or(err, accessErr); err != nil || page.NextCursor == "" ||
					len(page.Recordings) >= max(search.Limit, 1) {
					done(page, err)
				} else if search.Cursor = page.NextCursor; ctx.Err() == nil {
					readPage(page)
				}
			})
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
