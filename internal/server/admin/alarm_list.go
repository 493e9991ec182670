package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"ringtalk/internal/alarm"
	"ringtalk/internal/network/httpapi"
)

// alarmViewGracePeriod covers the time in which a cut-off server finds that its peers do not answer.
const alarmViewGracePeriod = 3 * time.Second

const allAlarmsPath = alarmsPath + "?all=true"

// ListAlarms returns the unacknowledged alarms, and optionally the acknowledged ones, oldest first.
func (c *Client) ListAlarms(ctx context.Context, includesAcknowledged bool) ([]alarm.Info, error) {
	if includesAcknowledged {
		return c.listAlarms(ctx, allAlarmsPath, nil)
	}
	return c.listAlarms(ctx, alarmsPath, alarm.Info.IsAcknowledged)
}

// ListUnresolvedAlarms returns the alarms that consoles show, oldest first.
func (c *Client) ListUnresolvedAlarms(ctx context.Context) ([]alarm.Info, error) {
	return c.listAlarms(ctx, alarmsPath+"?unresolved=true", alarm.Info.IsResolved)
}

// listAlarms asks all servers, because one that is cut off may have the only copy of an alarm.
// isOmitted selects the alarms that path does not return. It is nil if there are none.
func (c *Client) listAlarms(ctx context.Context, path string, isOmitted func(alarm.Info) bool) ([]alarm.Info, error) {
	views, err := c.FetchViews(ctx, path, alarmViewGracePeriod)
	if err != nil {
		return nil, err
	}
	c.ReportPartialView(views[0].PartialCause)
	merged := map[alarm.Key]alarm.Info{}
	// omitted has the presses that the first server omits. It is fetched on the first difference.
	var omitted map[alarm.Key]uint64
	for index, view := range views {
		var alarms []alarm.Info
		if err := json.Unmarshal(view.Body, &alarms); err != nil {
			return nil, fmt.Errorf("decode the alarms of %s: %w", view.BaseURL, err)
		}
		for _, info := range alarms {
			key := alarm.Key{Handset: info.Handset, ID: info.ID}
			if known, isKnown := merged[key]; isKnown && known.Sequence >= info.Sequence {
				continue
			}
			if index > 0 && isOmitted != nil {
				if omitted == nil {
					omitted = c.fetchOmittedPresses(ctx, views[0], isOmitted)
				}
				if sequence, isListed := omitted[key]; isListed && sequence >= info.Sequence {
					continue
				}
			}
			merged[key] = info
			c.ReportPartialView(view.PartialCause)
		}
	}
	alarms := slices.AppendSeq([]alarm.Info{}, maps.Values(merged))
	slices.SortFunc(alarms, alarm.CompareByAge)
	return alarms, nil
}

// fetchOmittedPresses returns an empty map after an error, so that an alarm in doubt is listed.
func (c *Client) fetchOmittedPresses(
	ctx context.Context, view httpapi.View, isOmitted func(alarm.Info) bool,
) map[alarm.Key]uint64 {
	ctx, cancel := context.WithTimeout(ctx, serverProbeTimeout)
	defer cancel()
	var alarms []alarm.Info
	_ = c.CallServer(ctx, view.BaseURL, http.MethodGet, allAlarmsPath, &alarms)
	sequences := map[alarm.Key]uint64{}
	for _, info := range alarms {
		if isOmitted(info) {
			sequences[alarm.Key{Handset: info.Handset, ID: info.ID}] = info.Sequence
		}
	}
	return sequences
}
