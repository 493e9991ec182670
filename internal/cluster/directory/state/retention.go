package state

import "ringtalk/internal/cluster/directory"

// applyRetention sets the retention if seconds is not nil, and returns audit details. Even a change
// that replaces the group keeps it otherwise, so that a roster import cannot shorten it.
func (g *Group) applyRetention(seconds *int64) (details []string) {
	if seconds == nil || directory.Retention(*seconds) == g.Retention {
		return nil
	}
	g.Retention = directory.Retention(*seconds)
	g.longestRetention = max(g.longestRetention, g.Retention)
	return []string{"retention " + g.Retention.String()}
}

// changeRetention is Group.applyRetention that also records the replaced retention.
func (t *Transaction) changeRetention(group *Group, seconds *int64) (details []string) {
	replaced, isNew := group.Retention, group.Version == 0
	if details = group.applyRetention(seconds); len(details) > 0 && !isNew && t.MinorVersion >= AccessMinorVersion {
		group.FormerRetentions = group.FormerRetentions.IncludeDefault(replaced, t.DefaultRetention).
			AddRetention(replaced.Resolve(directory.ResolveDefault(t.DefaultRetention)), int64(t.Version/1000))
	}
	return details
}

// keepLaterRetentions gives an imported group the retentions that it had until the import.
func (g *Group) keepLaterRetentions(later *Group, importedAtMillis int64) {
	if later.FormerRetentions.GetEndMillis() > g.FormerRetentions.GetEndMillis() {
		g.FormerRetentions = later.FormerRetentions
	}
	if later.Retention != g.Retention {
		g.FormerRetentions = g.FormerRetentions.AddRetention(later.Retention.Resolve(0), importedAtMillis)
		g.FormerRetentions[len(g.FormerRetentions)-1].IncludesDefault = later.Retention == directory.RetentionDefault
	}
}

// hasLongerRetention compares two copies of a closed group. Its retention only rises, so the later change stands in for
// the overlay's retention, which an import does not know.
func (g *Group) hasLongerRetention(other *Group) bool {
	if g.Retention == directory.RetentionDefault || other.Retention == directory.RetentionDefault {
		return g.FormerRetentions.GetEndMillis() > other.FormerRetentions.GetEndMillis()
	}
	return g.Retention.Resolve(0) > other.Retention.Resolve(0)
}
