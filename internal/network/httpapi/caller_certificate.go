package httpapi

import "time"

// GetIssuedAt returns the issue date of the caller's certificate.
func (c *Caller) GetIssuedAt() time.Time { return c.config.Credentials.IssuedAt }
