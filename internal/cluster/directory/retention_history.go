package directory

import (
	"math"
	"slices"
	"time"

	"ringtalk/internal/base/wire"
)

// maxFormerRetentions bounds a retentionHistory, which only that many successive shortenings fill.
const maxFormerRetentions = 16

// retentionHistory lets a store apply a raise that was shortened before the store could write it. The ends of its
// elements rise, and their retentions fall once includeDefault has resolved them. It is immutable.
type retentionHistory []*wire.FormerRetention

// addRetention returns h with a retention that ended at endedAtMillis. If h is full, the bursts of its second element
// get the longer retention of the first.
func (h retentionHistory) addRetention(retention time.Duration, endedAtMillis int64) retentionHistory {
	added := &wire.FormerRetention{RetentionS: int64(retention / time.Second), EndedAtMs: max(endedAtMillis, h.getEndMillis())}
	h = append(slices.DeleteFunc(slices.Clone(h), func(former *wire.FormerRetention) bool {
		return former.RetentionS <= added.RetentionS && !former.IncludesDefault
	}), added)
	if len(h) > maxFormerRetentions {
		h[1] = &wire.FormerRetention{
			RetentionS: max(h[0].RetentionS, h[1].RetentionS), EndedAtMs: h[1].EndedAtMs,
			IncludesDefault: h[0].IncludesDefault || h[1].IncludesDefault,
		}
		return h[1:]
	}
	return h
}

func (h retentionHistory) getEndMillis() int64 {
	if len(h) == 0 {
		return 0
	}
	return h[len(h)-1].EndedAtMs
}

// includeDefault returns the history h of a group with the overlay's retentions that the group has followed.
func (h retentionHistory) includeDefault(current Retention, setting *wire.DefaultRetention) (resolved retentionHistory) {
	for _, former := range h {
		var finalDefault time.Duration
		if former.IncludesDefault {
			resolved, finalDefault = resolved.addDefaultsBefore(setting, former.EndedAtMs)
		}
		resolved = resolved.addRetention(max(time.Duration(former.RetentionS)*time.Second, finalDefault), former.EndedAtMs)
	}
	if current == RetentionDefault {
		resolved, _ = resolved.addDefaultsBefore(setting, math.MaxInt64)
	}
	return resolved
}

// addDefaultsBefore returns h with the overlay's retentions that ended between its end and endMillis, and the
// overlay's retention at endMillis.
func (h retentionHistory) addDefaultsBefore(setting *wire.DefaultRetention, endMillis int64) (retentionHistory, time.Duration) {
	for _, former := range setting.GetFormer() {
		retention := time.Duration(former.RetentionS) * time.Second
		if former.EndedAtMs >= endMillis {
			return h, retention
		}
		if former.EndedAtMs > h.getEndMillis() {
			h = h.addRetention(retention, former.EndedAtMs)
		}
	}
	return h, resolveDefault(setting)
}

// findLongest returns the longest retention that ended after the grant of a burst, or zero.
func (h retentionHistory) findLongest(groupVersion uint64, startedAtMillis int64) time.Duration {
	for _, former := range h {
		// The version excludes a burst that a slow clock has dated before the group's change.
		if max(startedAtMillis, int64(groupVersion/1000)) < former.EndedAtMs {
			return time.Duration(former.RetentionS) * time.Second
		}
	}
	return 0
}

// changeRetention is Group.applyRetention that also records the replaced retention.
func (t *transaction) changeRetention(group *Group, seconds *int64) (details []string) {
	replaced, isNew := group.Retention, group.Version == 0
	if details = group.applyRetention(seconds); len(details) > 0 && !isNew && t.minorVersion >= accessMinorVersion {
		group.formerRetentions = group.formerRetentions.includeDefault(replaced, t.defaultRetention).
			addRetention(replaced.Resolve(resolveDefault(t.defaultRetention)), int64(t.version/1000))
	}
	return details
}

// keepLaterRetentions gives an imported group the retentions that it had until the import.
func (g *Group) keepLaterRetentions(later *Group, importedAtMillis int64) {
	if later.formerRetentions.getEndMillis() > g.formerRetentions.getEndMillis() {
		g.formerRetentions = later.formerRetentions
	}
	if later.Retention != g.Retention {
		g.formerRetentions = g.formerRetentions.addRetention(later.Retention.Resolve(0), importedAtMillis)
		g.formerRetentions[len(g.formerRetentions)-1].IncludesDefault = later.Retention == RetentionDefault
	}
}

// hasLongerRetention compares two copies of a closed group. Its retention only rises, so the later change stands in for
// the overlay's retention, which an import does not know.
func (g *Group) hasLongerRetention(other *Group) bool {
	if g.Retention == RetentionDefault || other.Retention == RetentionDefault {
		return g.formerRetentions.getEndMillis() > other.formerRetentions.getEndMillis()
	}
	return g.Retention.Resolve(0) > other.Retention.Resolve(0)
}

// ComputeExpiry is RecordingAccess.ComputeExpiry for a burst of group.
func (s *Service) ComputeExpiry(group *Group, groupVersion uint64, startedAtMillis int64) (expiresAtMillis int64) {
	history := group.formerRetentions.includeDefault(group.Retention, s.getDefaultRetention())
	return incarnationRetention{retention: s.ResolveRetention(group.Retention), history: history}.computeExpiry(groupVersion, startedAtMillis)
}
