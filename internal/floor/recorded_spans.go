package floor

import (
	"slices"

	"ringtalk/internal/base/wire"
)

// The range remembers which tokens should have a recording, because nothing else tells one that was lost together
// with both of its servers from one that has expired.

const (
	// A span covers at most this fraction of the retention, by which it outlives its first recording.
	spansPerRetention = 16
	// Only changes of the retention and of the generation make more spans than spansPerRetention.
	maxSpanCount         = 4 * spansPerRetention
	maxVersion4SpanCount = 2 * spansPerRetention
)

// ExtendExpiryFunc returns when a recording expires that started at startedAtMillis and was granted with the expiry
// expiresAtMillis. The result is later than that only after a raise of the retention.
type ExtendExpiryFunc func(startedAtMillis, expiresAtMillis int64) int64

// TrackRecording adds burst, which has the latest token, to the spans of state, and drops the expired ones. A nil
// expired selects the rule of protocol version 4.
func TrackRecording(state *wire.FloorState, burst *wire.BurstInfo, expired *wire.ExpiredSpans) {
	if !burst.IsRecorded() {
		return
	}
	countLimit := maxSpanCount
	isExpired := func(span *wire.RecordedSpan) bool { return slices.Contains(expired.LastTokens, span.LastToken) }
	if expired == nil {
		countLimit = maxVersion4SpanCount
		isExpired = func(span *wire.RecordedSpan) bool { return span.ExpiresAtMs <= burst.StartedAtMs }
	}
	spans := slices.DeleteFunc(state.RecordedSpans, isExpired)
	if count := len(spans); count == 0 || !canExtend(spans[count-1], burst) {
		spans = append(spans[max(count-countLimit+1, 0):],
			&wire.RecordedSpan{FirstToken: burst.Token, ExpiresAtMs: burst.ExpiresAtMs})
	}
	last := spans[len(spans)-1]
	last.LastToken = burst.Token
	if expired != nil {
		last.LastStartedAtMs = max(last.LastStartedAtMs, burst.StartedAtMs)
		last.LastExpiresAtMs = max(last.LastExpiresAtMs, burst.ExpiresAtMs)
	}
	state.RecordedSpans = spans
}

func canExtend(span *wire.RecordedSpan, burst *wire.BurstInfo) bool {
	excessMillis := burst.ExpiresAtMs - span.ExpiresAtMs
	return span.LastToken+1 == burst.Token &&
		excessMillis >= 0 && excessMillis <= (burst.ExpiresAtMs-burst.StartedAtMs)/spansPerRetention
}

// hasSpanExpired reports whether every recording of span has expired. A span of protocol version 4 has only the expiry
// of its first.
func hasSpanExpired(span *wire.RecordedSpan, nowMillis int64, extendExpiry ExtendExpiryFunc) bool {
	return max(span.ExpiresAtMs, span.LastExpiresAtMs) <= nowMillis &&
		(span.LastExpiresAtMs == 0 || extendExpiry(span.LastStartedAtMs, span.LastExpiresAtMs) <= nowMillis)
}

// ListExpiredSpans returns the argument of TrackRecording for a burst that starts at nowMillis. state may be nil.
func ListExpiredSpans(state *wire.FloorState, nowMillis int64, extendExpiry ExtendExpiryFunc) *wire.ExpiredSpans {
	expired := &wire.ExpiredSpans{}
	for _, span := range state.GetRecordedSpans() {
		if hasSpanExpired(span, nowMillis, extendExpiry) {
			expired.LastTokens = append(expired.LastTokens, span.LastToken)
		}
	}
	return expired
}

// ExpectsRecording reports whether token was granted for a recording whose span has not expired at the Unix time
// nowMillis. state may be nil.
func ExpectsRecording(state *wire.FloorState, token uint64, nowMillis int64, extendExpiry ExtendExpiryFunc) bool {
	return slices.ContainsFunc(state.GetRecordedSpans(), func(span *wire.RecordedSpan) bool {
		return span.FirstToken <= token && token <= span.LastToken && !hasSpanExpired(span, nowMillis, extendExpiry)
	})
}
