package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/server/status"
)

const (
	alarmsPath           = "/v1/alarms"
	acknowledgeAlarmPath = alarmsPath + "/acknowledge"
	resolveAlarmPath     = alarmsPath + "/resolve"
	alarmNotesPath       = alarmsPath + "/notes"
	importAlarmsPath     = alarmsPath + "/import"
)

// AlarmReference names the presses of one alarm that a dispatcher has seen.
type AlarmReference struct {
	Handset  string `json:"handset"`
	ID       string `json:"id"`
	Sequence uint64 `json:"sequence"`
}

// AlarmNote is a request to add Text to an alarm.
type AlarmNote struct {
	Handset string `json:"handset"`
	ID      string `json:"id"`
	Text    string `json:"text"`
	// NoteID makes the request idempotent. If it is empty, the server generates one.
	NoteID string `json:"note_id,omitempty"`
}

// GroupAcknowledgement is the result of acknowledging a group's emergencies.
type GroupAcknowledgement struct {
	// RemainingCount counts the group's alarms that stay open because the caller has not seen them.
	RemainingCount int `json:"remaining_count"`
	// IsUnconfirmed means that an acknowledgement is not yet confirmed by a second site.
	IsUnconfirmed bool `json:"is_unconfirmed,omitempty"`
}

func (h *Handler) addAlarmRoutes() {
	const role = identity.RoleDispatcher
	h.route("GET "+alarmsPath, role, withConfirmedView(h.config.Node.Status.ConfirmAlarms, h.listAlarms))
	h.route("POST "+acknowledgeAlarmPath, role, withBody(func(r *request, seen AlarmReference) (any, error) {
		return h.applyAlarmAction(r, seen.encodeAction(false))
	}))
	h.route("POST "+resolveAlarmPath, role, withBody(func(r *request, seen AlarmReference) (any, error) {
		return h.applyAlarmAction(r, seen.encodeAction(true))
	}))
	h.route("POST "+alarmNotesPath, role, withBody(func(r *request, note AlarmNote) (any, error) {
		// Every alarm has a press with a sequence of at least 1.
		return h.applyAlarmAction(r, &wire.AlarmAction{
			Handset: note.Handset, Id: note.ID, Sequence: 1,
			Note: &wire.AlarmNote{Id: cmp.Or(note.NoteID, generateNoteID()), Text: note.Text},
		})
	}))
	h.route("POST "+
		importAlarmsPath, identity.RoleOperator, withBody(func(r *request, alarms []alarm.Info) (any, error) {
		return noContent{}, awaitError(r, func(done func(error)) {
			h.config.Node.Alarms.ImportAlarms(alarms, done)
		})
	}))
	h.route("POST "+groupsPath+"/{name}/acknowledge-emergency", role, h.acknowledgeGroup)
}

func (a AlarmReference) encodeAction(isResolution bool) *wire.AlarmAction {
	return &wire.AlarmAction{
		Handset: a.Handset, Id: a.ID, Sequence: a.Sequence, IsAcknowledgement: true, NeedsResolution: true,
		IsResolution: isResolution,
	}
}

func generateNoteID() string { return strings.ToLower(rand.Text()) }

// applyAlarmAction denies the alarm only after this server has the open alarms of a majority.
func (h *Handler) applyAlarmAction(r *request, action *wire.AlarmAction) (any, error) {
	stored, err := h.storeAlarmAction(r, action)
	if !apierror.HasCode(err, apierror.CodeNotFound) {
		return stored, err
	}
	viewErr := awaitError(r, h.config.Node.Status.ConfirmAlarms)
	if stored, err = h.storeAlarmAction(r, action); !apierror.HasCode(err, apierror.CodeNotFound) {
		return stored, err
	} else if viewErr != nil {
		return nil, fmt.Errorf("this server has not received alarm %q of handset %q: %w", action.Id, action.Handset, viewErr)
	}
	// A list of alarms includes those that only a cut-off server has, so the client must reach that server too.
	denial := convertError(err)
	hasSilentPeer, err := awaitValue(r, func(done func(bool)) {
		ring := h.config.Node.Overlay
		done(len(slices.DeleteFunc(ring.ListPeers(), ring.IsAlive)) > 0)
	})
	if hasSilentPeer {
		denial.Reason = httpapi.ReasonPartialView
	}
	return nil, cmp.Or[error](err, denial)
}

// storeAlarmAction returns the alarm once a second site has confirmed action, or else with IsUnconfirmed.
func (h *Handler) storeAlarmAction(r *request, action *wire.AlarmAction) (alarm.Info, error) {
	alarms, key := h.config.Node.Alarms, alarm.Key{Handset: action.Handset, ID: action.Id}
	return await(r, func(done func(alarm.Info, error)) {
		alarms.ApplyAction(r.caller, action, func(stored alarm.Info, err error) {
			if err != nil {
				done(stored, err)
				return
			}
			alarms.WaitForConfirmation([]alarm.Key{key}, func(isConfirmed bool) {
				stored.IsUnconfirmed = !isConfirmed
				done(stored, nil)
			})
		})
	})
}

// addGroupAlarms sets status.Emergencies, and records that the caller has seen them.
func (h *Handler) addGroupAlarms(r *request, groupStatus *status.Group) {
	groupStatus.Emergencies = append([]string{}, h.config.Node.Alarms.ViewGroup(r.caller.Name, r.PathValue("name"))...)
}

// acknowledgeGroup needs neither the group nor a majority if the group has an alarm.
func (h *Handler) acknowledgeGroup(r *request) (any, error) {
	name, alarms := r.PathValue("name"), h.config.Node.Alarms
	hasAlarm, err := awaitValue(r, func(done func(bool)) { done(len(alarms.ListGroupAlarms(name)) > 0) })
	if err == nil && !hasAlarm {
		// The statement that no alarm remains needs the alarms of a majority.
		if err = awaitError(r, h.config.Node.Status.ConfirmAlarms); err == nil {
			_, err = h.getGroup(r)
		}
	}
	if err != nil {
		return nil, err
	}
	return await(r, func(done func(GroupAcknowledgement, error)) {
		keys := alarms.ListGroupAlarms(name)
		alarms.AcknowledgeGroup(r.caller, name, func(remainingCount int, err error) {
			alarms.WaitForConfirmation(keys, func(isConfirmed bool) {
				done(GroupAcknowledgement{RemainingCount: remainingCount, IsUnconfirmed: !isConfirmed}, err)
			})
		})
	})
}

// listAlarms returns the alarms that this server knows even from a partial view, but never states from
// one that there are none.
func (h *Handler) listAlarms(r *request) (any, error) {
	includesAll, allErr := parseParameter(r, "all", strconv.ParseBool)
	includesUnresolved, unresolvedErr := parseParameter(r, "unresolved", strconv.ParseBool)
	if err := cmp.Or(allErr, unresolvedErr); err != nil {
		return nil, err
	}
	alarms, err := awaitValue(r, func(done func([]alarm.Info)) {
		done(h.config.Node.Alarms.ListAlarms(includesAll || includesUnresolved))
	})
	if !includesAll {
		alarms = slices.DeleteFunc(alarms, alarm.Info.IsResolved)
	}
	if err == nil && len(alarms) == 0 {
		err = r.viewErr
	}
	return alarms, err
}

// AcknowledgeAlarm acknowledges the presses that seen names. The result is still open after a later press.
func (c *Client) AcknowledgeAlarm(ctx context.Context, seen AlarmReference) (alarm.Info, error) {
	return callForResult[alarm.Info](ctx, c, http.MethodPost, acknowledgeAlarmPath, seen)
}

// ResolveAlarm resolves the presses that seen names, and acknowledges them if nobody has.
func (c *Client) ResolveAlarm(ctx context.Context, seen AlarmReference) (alarm.Info, error) {
	return callForResult[alarm.Info](ctx, c, http.MethodPost, resolveAlarmPath, seen)
}

// AddAlarmNote adds note once, however many servers the request reaches.
func (c *Client) AddAlarmNote(ctx context.Context, note AlarmNote) (alarm.Info, error) {
	note.NoteID = cmp.Or(note.NoteID, generateNoteID())
	return callForResult[alarm.Info](ctx, c, http.MethodPost, alarmNotesPath, note)
}

// ImportAlarms adds the alarms of an earlier ListAlarms, given as JSON. An acknowledgement that the
// servers still have continues to apply.
func (c *Client) ImportAlarms(ctx context.Context, alarms json.RawMessage) error {
	return c.Call(ctx, http.MethodPost, importAlarmsPath, alarms, nil)
}

// AcknowledgeEmergency acknowledges the group's alarms that ShowGroup has returned to this caller.
func (c *Client) AcknowledgeEmergency(ctx context.Context, group string) (GroupAcknowledgement, error) {
	return callForResult[GroupAcknowledgement](ctx, c, http.MethodPost,
		joinPath(groupsPath, group)+"/acknowledge-emergency", nil)
}
