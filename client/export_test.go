package client

import "time"

// LookupHost lets a test replace the name service.
var LookupHost = &lookupHost

// SaveRenewed is the default RenewalConfig.Save.
var SaveRenewed = saveRenewed

// GetCertificateExpiry returns the expiry of the certificate in use.
func (h *Handset) GetCertificateExpiry() (expiresAt time.Time) {
	h.runOnLoop(func() { expiresAt = h.inline.core.Credentials().ExpiresAt })
	return expiresAt
}

// RenewOnce sends one renewal request. It may be called once, and belongs to the loop's goroutine.
func (h *InlineHandset) RenewOnce(done func(*Credentials, error)) (isSent bool) {
	h.core.OnRenewal(func(response []byte, err error) {
		if err != nil {
			done(nil, err)
		} else {
			done(decodeRenewed(response, (*Credentials)(h.core.Credentials())))
		}
	})
	return h.core.RequestRenewal(0)
}

// ListKnownServerURLs returns the URLs that the handset keeps for its tunnels.
func (h *Handset) ListKnownServerURLs() (urls []string) {
	h.runOnLoop(func() {
		for _, known := range h.inline.fallback.servers {
			urls = append(urls, known.url)
		}
	})
	return urls
}
