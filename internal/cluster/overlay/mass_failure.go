package overlay

// IsMassFailure reports whether more servers are reported as failed than the loss of a site explains: over half of
// the ring, and more than its largest site if it has several. The probable cause is an overload or a partition, and
// to replace their replicas and copies would overload the rest, so that work waits. Servers that an operator has
// removed do not count.
func (o *Overlay) IsMassFailure() bool {
	if o.isMassFailure == nil {
		o.isMassFailure = new(o.exceedsSiteLoss((*memberEntry).isReportedFailed))
	}
	return *o.isMassFailure
}

// IsMassFailureSuspected is IsMassFailure before the hold-down period has passed: it also counts the peers that
// this server finds to be down or stalled. It takes time in proportion to the ring.
func (o *Overlay) IsMassFailureSuspected() bool {
	return o.exceedsSiteLoss(func(entry *memberEntry) bool {
		return entry.isReportedFailed() || o.MeasureFailure(entry.ID) > 0
	})
}

func (o *Overlay) exceedsSiteLoss(hasFailed func(*memberEntry) bool) bool {
	memberCount, failedCount, largestSiteSize, siteSizes := 0, 0, 0, map[string]int{}
	for _, entry := range o.ring {
		if entry.State == StateLeft {
			continue
		}
		memberCount++
		siteSizes[entry.Site]++
		if largestSiteSize = max(largestSiteSize, siteSizes[entry.Site]); hasFailed(entry) {
			failedCount++
		}
	}
	return 2*failedCount > memberCount && (len(siteSizes) == 1 || failedCount > largestSiteSize)
}
