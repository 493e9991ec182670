package overlay

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

// GetLastContact returns when another server last answered a ping, or zero if none has.
func (o *Overlay) GetLastContact() (contactAt clock.Time) {
	for _, link := range o.linkList {
		contactAt = max(contactAt, link.confirmedAt)
	}
	return contactAt
}

// GetLastSiteContact is GetLastContact for the servers of site.
func (o *Overlay) GetLastSiteContact(site string) (contactAt clock.Time) {
	for id, link := range o.links {
		if member, _ := o.GetMember(id); member.Site == site {
			contactAt = max(contactAt, link.confirmedAt)
		}
	}
	return contactAt
}

// HasAnsweredWithin reports whether id is this server, or a live one that has answered a ping within period.
func (o *Overlay) HasAnsweredWithin(id wire.ID, period time.Duration) bool {
	link := o.links[id]
	return id == o.self.ID || link != nil && !link.isDown && link.confirmedAt != 0 && o.env.Scheduler.Since(link.confirmedAt) < period
}
