package overlay

// IsMassFailure reports whether more servers are reported as failed than the loss of a site explains: over half of
// the ring, and more than its largest site if it has several. The probable cause is an overload or a partition, and
// to replace their replicas and copies would overload the rest, so that work waits. Servers that an operator has
// removed do not count.
func (o *Overlay) IsMassFailure() bool {
	if o.isMassFailure == nil {
		o.isMassFailure = new(o.exceedsSiteLoss())
	}
	return *o.isMassFailure
}

func (o *Overlay) exceedsSiteLoss() bool {
	memberCount, failedCount, largestSiteSize, siteSizes := 0, 0, 0, map[string]int{}
	for _, entry := range o.ring {
		if entry.State == StateLeft {
			continue
		}
		memberCount++
		siteSizes[entry.Site]++
		if largestSiteSize = max(largestSiteSize, siteSizes[entry.Site]); entry.isReportedFailed() {
			failedCount++
		}
	}
	return 2*failedCount > memberCount && (len(siteSizes) == 1 || failedCount > largestSiteSize)
}
