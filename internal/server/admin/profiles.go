package admin

import (
	"context"
	"net/http"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/network/httpapi"
)

// ProfileChange replaces the named fields of a handset's profile, or all if Fields is empty.
type ProfileChange struct {
	directory.Profile
	Fields []string `json:"fields,omitempty"`
}

// addProfileRoutes lets a dispatcher change this one part of a handset, since a profile grants no access.
func (h *Handler) addProfileRoutes() {
	h.routeChange("POST "+handsetsPath+"/{name}/profile", identity.RoleDispatcher,
		withScopeBody(func(r *request, _ ProfileChange) directoryservice.Scope {
			return getHandsetScope(r, directory.HandsetChange{Mode: directory.ModeUpdate})
		}),
		withBody(h.replaceProfile))
}

func (h *Handler) replaceProfile(r *request, change ProfileChange) (any, error) {
	if err := directory.ValidateProfileFields(change.Fields); err != nil {
		return nil, err
	}
	handset, err := h.fetchHandset(r)
	if err != nil {
		return nil, err
	}
	// A change would define the handset, and so set its role, which only an operator may.
	if handset.IsUndefined {
		return nil, httpapi.NewError(http.StatusNotFound, "handset %q has not been added", handset.Name)
	}
	profile := handset.Profile.ReplaceFields(change.Profile, change.Fields)
	if err := profile.Validate(); err != nil {
		return nil, err
	}
	memberships, err := await(r, func(done func(map[string]directory.MemberSpec, error)) {
		h.config.Directory.FetchStandingMemberships(handset.Name, profile.ListGroups(), done)
	})
	if err != nil {
		return nil, err
	}
	if err := profile.CheckMemberships(handset.Name, handset.Profile, memberships); err != nil {
		return nil, err
	}
	return h.changeHandset(r, directory.HandsetChange{Mode: directory.ModeUpdate, Profile: &profile, ProfileFields: change.Fields})
}

// ReplaceProfile applies change to the profile of a handset. The zero value removes it.
func (c *Client) ReplaceProfile(ctx context.Context, handset string, change ProfileChange) error {
	return c.callPrepared(ctx, http.MethodPost, joinPath(handsetsPath, handset)+"/profile", change, nil)
}
