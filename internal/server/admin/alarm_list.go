package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"time"

	"ringtalk/internal/alarm"
	"ringtalk/internal/network/httpapi"
)

// alarmViewGracePeriod covers the time in which a cut-off server finds that its peers do not answer.
const alarmViewGracePeriod = 3 * time.Second

// ListAlarms returns the unacknowledged alarms, and optionally the acknowledged ones, oldest first. It asks
// all servers, because one that is cut off may have the only copy of an alarm.
func (c *Client) ListAlarms(ctx context.Context, includesAcknowledged bool) ([]alarm.Info, error) {
	views, err := c.FetchViews(ctx, formatAlarmsPath(includesAcknowledged), alarmViewGracePeriod)
	if err != nil {
		return nil, err
	}
	c.ReportPartialView(views[0].PartialCause)
	merged := map[alarm.Key]alarm.Info{}
	// acknowledged has the presses that the first server knows as acknowledged. It is fetched on the first difference.
	var acknowledged map[alarm.Key]uint64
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
			if index > 0 && !includesAcknowledged {
				if acknowledged == nil {
					acknowledged = c.fetchAcknowledgedPresses(ctx, views[0])
				}
				if sequence, isListed := acknowledged[key]; isListed && sequence >= info.Sequence {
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

// fetchAcknowledgedPresses returns an empty map after an error, so that an alarm in doubt is listed.
func (c *Client) fetchAcknowledgedPresses(ctx context.Context, view httpapi.View) map[alarm.Key]uint64 {
	ctx, cancel := context.WithTimeout(ctx, serverProbeTimeout)
	defer cancel()
	var alarms []alarm.Info
	_ = c.CallServer(ctx, view.BaseURL, http.MethodGet, formatAlarmsPath(true), &alarms)
	sequences := map[alarm.Key]uint64{}
	for _, info := range alarms {
		if info.State == alarm.StateAcknowledged {
			sequences[alarm.Key{Handset: info.Handset, ID: info.ID}] = info.Sequence
		}
	}
	return sequences
}

func formatAlarmsPath(includesAcknowledged bool) string {
	return alarmsPath + "?all=" + strconv.FormatBool(includesAcknowledged)
}
