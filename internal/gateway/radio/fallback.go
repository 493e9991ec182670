package radio

import "ringtalk/internal/gateway/floorproxy"

// updateFallback announces when Talk moves to the site's fallback group, and when it returns. Speech that is queued
// for another group stays there.
func (r *radio) updateFallback() {
	fallback, group := r.handset.Fallback(), ""
	if fallback.Replaces(r.selectedGroup) {
		group = fallback.Group
	}
	if group == r.fallbackGroup {
		return
	}
	r.fallbackGroup = group
	r.logger.Info("talk group changed", "group", r.getTalkGroup())
	if group == "" {
		r.output.queueTone(floorproxy.ToneReturned)
	} else {
		r.output.queueTone(floorproxy.ToneFallback)
	}
}

func (r *radio) getTalkGroup() string {
	if r.fallbackGroup != "" {
		return r.fallbackGroup
	}
	return r.selectedGroup
}
