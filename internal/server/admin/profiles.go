package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/network/httpapi"
)

// profileFieldsKey is the JSON name of directory.HandsetChange.ProfileFields.
const profileFieldsKey = "profile_fields"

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

// changeHandsetFields is changeHandsets for changes whose Profile may have only the fields that ProfileFields names. It
// refuses those while the ranges can only replace a whole profile.
func (h *Handler) changeHandsetFields(r *request, changes []directory.HandsetChange) ([]ChangeResult, error) {
	if slices.ContainsFunc(changes, func(change directory.HandsetChange) bool { return len(change.ProfileFields) > 0 }) {
		version, err := awaitValue(r, func(done func(wire.ProtocolVersion)) { done(h.config.Node.Overlay.ClusterVersion()) })
		if err != nil {
			return nil, err
		}
		if version < wire.ProtocolVersion5 {
			return nil, httpapi.NewError(http.StatusBadRequest,
				"field %q needs cluster version %d; finish the upgrade, or send the whole profile without it",
				profileFieldsKey, wire.ProtocolVersion5)
		}
	}
	return h.changeHandsets(r, changes)
}

// isFieldRefused reports whether err refuses a request for its JSON field key, as a server that does not know it does.
func isFieldRefused(err error, key string) bool {
	return httpapi.GetStatus(err) == http.StatusBadRequest && strings.Contains(err.Error(), fmt.Sprintf("field %q", key))
}

// ReplaceProfile applies change to the profile of a handset. The zero value removes it.
func (c *Client) ReplaceProfile(ctx context.Context, handset string, change ProfileChange) error {
	path := joinPath(handsetsPath, handset) + "/profile"
	err := c.callPrepared(ctx, http.MethodPost, path, change, nil)
	if !isFieldRefused(err, "fields") {
		return err
	}
	// A server of protocol version 4 takes only a whole profile.
	current, err := c.GetHandset(ctx, handset)
	if err != nil {
		return err
	}
	return c.callPrepared(ctx, http.MethodPost, path, current.Profile.ReplaceFields(change.Profile, change.Fields), nil)
}

// ChangeHandsetsWithWholeProfiles is ChangeHandsets for changes whose Profile also has the fields that ProfileFields
// omits. It replaces those too until the overlay has protocol version 5.
func (c *Client) ChangeHandsetsWithWholeProfiles(ctx context.Context, changes []directory.HandsetChange) ([]ChangeResult, error) {
	results, err := c.ChangeHandsets(ctx, changes)
	if !isFieldRefused(err, profileFieldsKey) {
		return results, err
	}
	changes = slices.Clone(changes)
	for index := range changes {
		changes[index].ProfileFields = nil
	}
	return c.ChangeHandsets(ctx, changes)
}
