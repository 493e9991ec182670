package directory

import (
	"math"
	"slices"
	"time"

	"ringtalk/internal/base/wire"
)

// MaxFormerRetentions bounds a RetentionHistory, which only that many successive shortenings fill.
const MaxFormerRetentions = 16

// RetentionHistory lets a store apply a raise that was shortened before the store could write it. The ends of its
// elements rise, and their retentions fall once IncludeDefault has resolved them. It is immutable.
type RetentionHistory []*wire.FormerRetention

// AddRetention returns h with a retention that ended at endedAtMillis. If h is full, the bursts of its second element
// get the longer retention of the first.
func (h RetentionHistory) AddRetention(retention time.Duration, endedAtMillis int64) RetentionHistory {
	added := &wire.FormerRetention{
		RetentionS: int64(retention / time.Second),
		EndedAtMs:  max(endedAtMillis, h.GetEndMillis()),
	}
	h = append(slices.DeleteFunc(slices.Clone(h), func(former *wire.FormerRetention) bool {
		return former.RetentionS <= added.RetentionS && !former.IncludesDefault
	}), added)
	if len(h) > MaxFormerRetentions {
		h[1] = &wire.FormerRetention{
			RetentionS: max(h[0].RetentionS, h[1].RetentionS), EndedAtMs: h[1].EndedAtMs,
			IncludesDefault: h[0].IncludesDefault || h[1].IncludesDefault,
		}
		return h[1:]
	}
	return h
}

// GetEndMillis returns the Unix time at which the last retention of h ended, or zero.
func (h RetentionHistory) GetEndMillis() int64 {
	if len(h) == 0 {
		return 0
	}
	return h[len(h)-1].EndedAtMs
}

// IncludeDefault returns the history h of a group with the overlay's retentions that the group has followed.
func (h RetentionHistory) IncludeDefault(
	current Retention,
	setting *wire.DefaultRetention,
) (resolved RetentionHistory) {
	for _, former := range h {
		var finalDefault time.Duration
		if former.IncludesDefault {
			resolved, finalDefault = resolved.addDefaultsBefore(setting, former.EndedAtMs)
		}
		resolved = resolved.AddRetention(max(time.Duration(former.RetentionS)*time.Second, finalDefault), former.EndedAtMs)
	}
	if current == RetentionDefault {
		resolved, _ = resolved.addDefaultsBefore(setting, math.MaxInt64)
	}
	return resolved
}

// addDefaultsBefore returns h with the overlay's retentions that ended between its end and endMillis, and the
// overlay's retention at endMillis.
func (h RetentionHistory) addDefaultsBefore(
	setting *wire.DefaultRetention,
	endMillis int64,
) (RetentionHistory, time.Duration) {
	for _, former := range setting.GetFormer() {
		retention := time.Duration(former.RetentionS) * time.Second
		if former.EndedAtMs >= endMillis {
			return h, retention
		}
		if former.EndedAtMs > h.GetEndMillis() {
			h = h.AddRetention(retention, former.EndedAtMs)
		}
	}
	return h, ResolveDefault(setting)
}

// FindLongest returns the longest retention that ended after the grant of a burst, or zero.
func (h RetentionHistory) FindLongest(groupVersion uint64, startedAtMillis int64) time.Duration {
	for _, former := range h {
		// The version excludes a burst that a slow clock has dated before the group's change.
		if max(startedAtMillis, int64(groupVersion/1000)) < former.EndedAtMs {
			return time.Duration(former.RetentionS) * time.Second
		}
	}
	return 0
}

// ExtendExpiry returns the expiry of a burst that was granted with expiresAtMillis, after the retentions of h and then
// current. current does not apply to a burst that had expired when it began.
func (h RetentionHistory) ExtendExpiry(current time.Duration, startedAtMillis, expiresAtMillis int64) int64 {
	expiresAtMillis = max(expiresAtMillis, startedAtMillis+h.FindLongest(0, startedAtMillis).Milliseconds())
	if expiresAtMillis <= h.GetEndMillis() {
		return expiresAtMillis
	}
	return max(expiresAtMillis, startedAtMillis+current.Milliseconds())
}
