package floor

import (
	"slices"

	"ringtalk/internal/base/wire"
)

// The range remembers which tokens should have a recording, because nothing else tells one that was lost together
// with both of its servers from one that has expired.

const (
	// A span covers at most this fraction of the retention, by which its last recording outlives it.
	spansPerRetention = 16
	// Only changes of the retention and of the generation make more spans.
	maxSpanCount = 2 * spansPerRetention
)

// TrackRecording adds burst, which has the latest token, to the spans of state, and drops those that have expired.
func TrackRecording(state *wire.FloorState, burst *wire.BurstInfo) {
	if !burst.IsRecorded() {
		return
	}
	spans := slices.DeleteFunc(state.RecordedSpans, func(span *wire.RecordedSpan) bool {
		return span.ExpiresAtMs <= burst.StartedAtMs
	})
	if count := len(spans); count > 0 && canExtend(spans[count-1], burst) {
		spans[count-1].LastToken = burst.Token
	} else {
		spans = append(spans[max(count-maxSpanCount+1, 0):],
			&wire.RecordedSpan{FirstToken: burst.Token, LastToken: burst.Token, ExpiresAtMs: burst.ExpiresAtMs})
	}
	state.RecordedSpans = spans
}

func canExtend(span *wire.RecordedSpan, burst *wire.BurstInfo) bool {
	excessMillis := burst.ExpiresAtMs - span.ExpiresAtMs
	return span.LastToken+1 == burst.Token &&
		excessMillis >= 0 && excessMillis <= (burst.ExpiresAtMs-burst.StartedAtMs)/spansPerRetention
}

// ExpectsRecording reports whether token was granted for a recording that is certain not to have expired at the Unix
// time nowMillis. state may be nil.
func ExpectsRecording(state *wire.FloorState, token uint64, nowMillis int64) bool {
	return slices.ContainsFunc(state.GetRecordedSpans(), func(span *wire.RecordedSpan) bool {
		return span.FirstToken <= token && token <= span.LastToken && nowMillis < span.ExpiresAtMs
	})
}
