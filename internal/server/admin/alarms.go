package admin

import (
	"context"
	"encoding/json"
	"net/http"
	"strconv"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/server/status"
)

const (
	alarmsPath           = "/v1/alarms"
	acknowledgeAlarmPath = alarmsPath + "/acknowledge"
	importAlarmsPath     = alarmsPath + "/import"
)

// AlarmReference names the presses of one alarm that a dispatcher has seen.
type AlarmReference struct {
	Handset  string `json:"handset"`
	ID       string `json:"id"`
	Sequence uint64 `json:"sequence"`
}

// GroupAcknowledgement is the result of acknowledging a group's emergencies.
type GroupAcknowledgement struct {
	// RemainingCount counts the group's alarms that stay open because the caller has not seen them.
	RemainingCount int `json:"remaining_count"`
}

func (h *Handler) addAlarmRoutes() {
	const role = identity.RoleDispatcher
	h.route("GET "+alarmsPath, role, withConfirmedView(h.config.Node.Status.ConfirmAlarms, h.listAlarms))
	h.route("POST "+acknowledgeAlarmPath, role, withBody(func(r *request, seen AlarmReference) (any, error) {
		return await(r, func(done func(alarm.Info, error)) {
			key := alarm.Key{Handset: seen.Handset, ID: seen.ID}
			h.config.Node.Alarms.AcknowledgeAlarm(r.caller, key, seen.Sequence, done)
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

// addGroupAlarms sets status.Emergencies, and records that the caller has seen them.
func (h *Handler) addGroupAlarms(r *request, groupStatus *status.Group) {
	groupStatus.Emergencies = append([]string{}, h.config.Node.Alarms.ViewGroup(r.caller.Name, r.PathValue("name"))...)
}

// acknowledgeGroup needs neither the group nor a majority if the group has an alarm.
func (h *Handler) acknowledgeGroup(r *request) (any, error) {
	name, layers, hadAlarm := r.PathValue("name"), h.config.Node, false
	result, err := await(r, func(done func(GroupAcknowledgement, error)) {
		hadAlarm = len(layers.Alarms.ListGroupHandsets(name)) > 0
		layers.Alarms.AcknowledgeGroup(r.caller, name, func(remainingCount int, err error) {
			done(GroupAcknowledgement{RemainingCount: remainingCount}, err)
		})
	})
	if err == nil && !hadAlarm {
		_, err = h.getGroup(r)
	}
	return result, err
}

// listAlarms returns the alarms that this server knows even from a partial view, but never states from
// one that there are none.
func (h *Handler) listAlarms(r *request) (any, error) {
	includesAcknowledged, err := parseParameter(r, "all", strconv.ParseBool)
	if err != nil {
		return nil, err
	}
	alarms, err := awaitValue(r, func(done func([]alarm.Info)) {
		done(h.config.Node.Alarms.ListAlarms(includesAcknowledged))
	})
	if err == nil && len(alarms) == 0 {
		err = r.viewErr
	}
	return alarms, err
}

// AcknowledgeAlarm acknowledges the presses that seen names. The result is still open after a later press.
func (c *Client) AcknowledgeAlarm(ctx context.Context, seen AlarmReference) (alarm.Info, error) {
	return callForResult[alarm.Info](ctx, c, http.MethodPost, acknowledgeAlarmPath, seen)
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
