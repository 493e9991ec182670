package browser

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"ringtalk/client"
	"ringtalk/internal/network/httpapi"
)

// maxOpenRanges bounds the queries that one message of a page can start.
const maxOpenRanges = 128

// recordingFields is a client.RecordingInfo.
type recordingFields struct {
	Group       string          `json:"group"`
	Token       uint64          `json:"token,string"`
	Talker      string          `json:"talker"`
	Priority    client.Priority `json:"priority"`
	IsOrder     bool            `json:"isOrder,omitempty"`
	StartedAt   time.Time       `json:"startedAt"`
	CapturedAt  time.Time       `json:"capturedAt,omitzero"`
	FrameCount  int             `json:"frameCount"`
	IsComplete  bool            `json:"isComplete"`
	IsAvailable bool            `json:"isAvailable"`
}

func describeRecording(info client.RecordingInfo) recordingFields {
	return recordingFields{
		Group: info.Group, Token: info.Token, Talker: info.Talker, Priority: info.Priority, StartedAt: info.StartedAt,
		FrameCount: info.FrameCount, IsComplete: info.IsComplete, IsAvailable: info.IsAvailable, IsOrder: info.IsOrder,
		CapturedAt: info.CapturedAt,
	}
}

// reportMissedBursts makes the handset report the bursts after each (group, token) that the page last heard.
func (s *session) reportMissedBursts(lastTokens [][2]string) error {
	for _, entry := range lastTokens {
		token, err := strconv.ParseUint(entry[1], 10, 64)
		if err != nil {
			return fmt.Errorf("last token of group %q: %w", entry[0], err)
		}
		s.handset.ReportMissedAfter(entry[0], token)
	}
	return nil
}

// reportOpenRanges makes the handset report the bursts of the earlier tokens that the page has not accounted for.
func (s *session) reportOpenRanges(entries [][3]string) error {
	if len(entries) > maxOpenRanges {
		return fmt.Errorf("the page names %d open ranges, expected at most %d", len(entries), maxOpenRanges)
	}
	var ranges []client.OpenRange
	for _, entry := range entries {
		afterToken, afterErr := strconv.ParseUint(entry[1], 10, 64)
		lastToken, lastErr := strconv.ParseUint(entry[2], 10, 64)
		if err := errors.Join(afterErr, lastErr); err != nil {
			return fmt.Errorf("open range of group %q: %w", entry[0], err)
		}
		ranges = append(ranges, client.OpenRange{Group: entry[0], AfterToken: afterToken, LastToken: lastToken})
	}
	s.handset.ReportMissedIn(ranges)
	return nil
}

func (s *session) listRecordings(ctx context.Context, group string, beforeToken uint64) (any, error) {
	page, err := s.handset.ListRecordings(ctx, group, beforeToken)
	recordings := []recordingFields{}
	for _, info := range page.Recordings {
		recordings = append(recordings, describeRecording(info))
	}
	return map[string]any{
		"recordings": recordings, "nextToken": strconv.FormatUint(page.NextToken, 10), "isPartial": page.IsPartial,
		"listedAt": time.Now(), "mayOmitLost": !page.LostBefore.IsZero(),
	}, explainRecordingError(err)
}

func (s *session) fetchRecording(ctx context.Context, group string, token uint64) (any, error) {
	recording, err := s.handset.FetchRecording(ctx, group, token)
	return map[string]any{"frames": recording.Frames, "isComplete": recording.IsComplete}, explainRecordingError(err)
}

// explainRecordingError gives err the status by which the page selects its text.
func explainRecordingError(err error) error {
	status := http.StatusServiceUnavailable
	switch {
	case err == nil:
		return nil
	case errors.Is(err, client.ErrNotEntitled):
		status = http.StatusForbidden
	case errors.Is(err, client.ErrRecordingLost):
		status = http.StatusGone
	case errors.Is(err, client.ErrNoRecording):
		status = http.StatusNotFound
	}
	return httpapi.NewError(status, "%v", err)
}
