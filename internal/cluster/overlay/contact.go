package overlay

import "ringtalk/internal/base/clock"

// GetLastContact returns when another server last answered a ping, or zero if none has.
func (o *Overlay) GetLastContact() (contactAt clock.Time) {
	for _, link := range o.linkList {
		contactAt = max(contactAt, link.confirmedAt)
	}
	return contactAt
}
