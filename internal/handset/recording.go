package handset

import (
	"slices"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset/recordingclient"
	"ringtalk/internal/handset/registration"
)

// The events about recordings. Each sets Group and Token.
const (
	EventBurstStored    EventType = "burst_stored"     // The handset's burst of FrameCount frames is durable in two sites.
	EventBurstNotStored EventType = "burst_not_stored" // It is not confirmed as stored, for Reason, and never will be.
	EventBurstMissed    EventType = "burst_missed"     // Only PlayedFrameCount frames of Recording were played, for Reason.
)

// Recordings returns the part of the handset that lists and downloads recordings.
func (h *Handset) Recordings() *recordingclient.Client { return h.recordings }

func (h *Handset) startRecordingClient() {
	h.recordings = recordingclient.New(h.env, h.endpoint, recordingclient.Config{
		Sessions: h.pool, Prefetch: h.config.PrefetchMissed,
		OnUploadEnded: func(group string, token uint64, frameCount int, reason recordingclient.Reason) {
			event := Event{Type: EventBurstStored, Group: group, Token: token, FrameCount: frameCount, Reason: Reason(reason)}
			if reason != "" {
				event.Type = EventBurstNotStored
			}
			h.emitEvent(event)
		},
		OnMissed: func(info *wire.BurstInfo, playedFrameCount int, reason recordingclient.Reason) {
			h.emitEvent(Event{
				Type: EventBurstMissed, Group: info.Group, Token: info.Token, Talker: info.Talker,
				Priority:   Priority(info.Priority),
				FrameCount: int(info.FrameCount), PlayedFrameCount: playedFrameCount, Reason: Reason(reason), Recording: info,
			})
		},
	})
}

func listGroupNames(profile registration.Profile) (names []string) {
	for _, membership := range slices.Concat(profile.Groups, profile.Incidents) {
		names = append(names, membership.Name)
	}
	return names
}

// HasOpenPress reports whether the handset requests or holds the floor of any group.
func (h *Handset) HasOpenPress() bool {
	return slices.ContainsFunc(h.calls, func(candidate *call) bool { return candidate.getOpenPress() != nil })
}
