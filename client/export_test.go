package client

import "time"

// ResolveUDPAddress lets a test replace the name service.
var ResolveUDPAddress = &resolveUDPAddress

// SaveRenewed is the default RenewalConfig.Save.
var SaveRenewed = saveRenewed

// GetCertificateExpiry returns the expiry of the certificate in use.
func (h *Handset) GetCertificateExpiry() (expiresAt time.Time) {
	h.runOnLoop(func() { expiresAt = h.inline.core.Credentials().ExpiresAt })
	return expiresAt
}
