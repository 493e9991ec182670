package handset

import (
	"slices"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset/recordingclient"
	"ringtalk/internal/handset/registration"
)

// The events about recordings. Each sets Group and Token.
const (
	EventBurstStored    EventType = "burst_stored"     // The burst of FrameCount frames is durable in two sites.
	EventBurstNotStored EventType = "burst_not_stored" // It is not confirmed as stored in this run, for Reason.
	EventBurstMissed    EventType = "burst_missed"     // PlayedFrameCount frames of Recording played, for Reason.
)

// EventBurstStoreFailed says that the bursts which an earlier run saved are lost, with Err.
const EventBurstStoreFailed EventType = "burst_store_failed"

// Recordings returns the part of the handset that lists and downloads recordings.
func (h *Handset) Recordings() *recordingclient.Client { return h.recordings }

func (h *Handset) startRecordingClient() {
	h.recordings = recordingclient.New(h.env, h.endpoint, recordingclient.Config{
		Sessions: h.pool, Exchanges: h.exchanges, Prefetch: h.config.PrefetchMissed, OnOutcome: h.quality.countBurst,
		ReportsPlayout: h.config.ReportsPlayout, Save: h.config.SaveBursts,
		MayHaveQueue: h.link.MayHaveQueue, IsLinkBlocked: h.link.IsBlocked,
		// The handsets of a gateway's user share its instance.
		SaveReceipts: h.config.SaveReceipts, RunID: h.config.Instance ^ uint64(h.env.WallClock().UnixNano()),
		OnMessageEnded: h.reportVoiceMessage, StatesReceiveOnly: h.statesReceiveOnly,
		IsInFallback: func(group string) bool { return h.Fallback().IsActive && h.Fallback().Group == group },
		OnUploadEnded: func(outcome recordingclient.UploadOutcome) {
			event := Event{
				Type: EventBurstStored, Group: outcome.Group, Token: outcome.Token, FrameCount: outcome.FrameCount,
				Reason: Reason(outcome.Reason), IsTruncated: outcome.IsTruncated,
			}
			if outcome.Reason != "" {
				event.Type = EventBurstNotStored
			}
			h.emitEvent(event)
		},
		OnMissed: func(info *wire.BurstInfo, playedFrameCount int, reason recordingclient.Reason) {
			h.emitEvent(Event{
				Type: EventBurstMissed, Group: info.Group, Token: info.Token, Talker: info.Talker,
				Priority: Priority(info.Priority), IsOrder: info.IsOrder,
				FrameCount:       int(info.FrameCount),
				PlayedFrameCount: playedFrameCount, Reason: Reason(reason), Recording: info,
			})
		},
	})
	h.RestoreBursts(h.config.SavedBursts, false)
	h.RestoreReceipts(h.config.SavedReceipts, false)
}

// RestoreReceipts adds the receipts of a further state like Config.SavedReceipts. Queuing them saves them.
func (h *Handset) RestoreReceipts(state []byte, _ bool) {
	if err := h.recordings.RestoreReceipts(state); err != nil {
		h.env.Logger.Error("the receipts of an earlier run are lost", "error", err)
	}
}

// RestoreBursts adds the bursts of a further state like Config.SavedBursts. With isChange it saves the result.
func (h *Handset) RestoreBursts(state []byte, isChange bool) {
	if err := h.recordings.RestoreUploads(state); err != nil {
		h.emitEvent(Event{Type: EventBurstStoreFailed, Err: err})
	}
	if isChange {
		h.recordings.RepeatSave()
	}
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
