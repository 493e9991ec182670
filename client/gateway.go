package client

import "time"

// This file has the methods for a gateway, which runs a handset on behalf of a remote user.

// Resume is Press for a user who numbers the requests, in increasing order. If another handset with
// the same Credentials and Instance made request, this one takes it over with its queue position or
// token, and continues the burst at nextSequence. It joins group for the press if necessary.
//
// Only Release ends such a request at the controller, also after EventRefused or EventFloorEnded,
// because only the user knows when it has stopped talking.
func (h *Handset) Resume(group string, request RequestID, priority Priority, nextSequence uint32) error {
	return h.callInline(func() error {
		err := h.scanner.joinGroup(group, false)
		if err == nil {
			h.scanner.setPressOpen(group, true)
			err = h.inline.Resume(group, request, priority, nextSequence)
		}
		return err
	})
}

// Abandon forgets the open press in group without ending it, because another handset has resumed it.
func (h *Handset) Abandon(group string) {
	h.runOnLoop(func() {
		h.inline.Abandon(group)
		h.scanner.setPressOpen(group, false)
	})
}

// SetCredentials replaces the credentials with newer ones of the same handset, such as its user's
// next delegation. Sessions and holds continue.
func (h *Handset) SetCredentials(credentials *Credentials) {
	h.runOnLoop(func() { h.inline.SetCredentials(credentials) })
}

// SendFrameCapturedAt is SendFrame for audio that was captured age ago.
func (h *Handset) SendFrameCapturedAt(group string, payload []byte, age time.Duration) error {
	return h.callInline(func() error { return h.inline.SendFrameCapturedAt(group, payload, age) })
}
