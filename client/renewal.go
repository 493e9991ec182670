package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"ringtalk/internal/network/httpapi"
)

const (
	// renewalCheckInterval is how often the wall clock and the profile are examined. One long
	// timer would not count the time for which the device is suspended.
	renewalCheckInterval = 30 * time.Second
	// maxRenewalRetryInterval bounds the exponential backoff after a failed renewal.
	maxRenewalRetryInterval = time.Hour
)

// RenewalConfig configures automatic certificate renewal.
type RenewalConfig struct {
	EnrollmentConfig
	// Save stores renewed credentials for the next start. They are used only after it succeeds.
	// It is required, and runs on a goroutine of its own.
	Save func(*Credentials) error
}

func (c *RenewalConfig) validate() error {
	_, err := c.newCaller(nil)
	if c.Save == nil {
		err = errors.Join(err, fmt.Errorf("%w: Renewal.Save is nil", ErrInvalidConfig))
	}
	return err
}

// renewAutomatically renews the certificate whenever that is due, until the handset is closed or
// the certificate can no longer be renewed. Sessions, subscriptions and a held floor continue.
func (h *Handset) renewAutomatically(config Config) {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		<-h.loop.stopped
		cancel()
	}()
	current, retryInterval := config.Credentials, time.Duration(0)
	for h.waitUntilRenewalDue(current, retryInterval) {
		renewed, err := Renew(ctx, config.Renewal.EnrollmentConfig, current)
		if err == nil {
			err = config.Renewal.Save(renewed)
		}
		if err == nil {
			current, retryInterval = renewed, 0
			h.SetCredentials(renewed)
			config.Logger.Info("certificate renewed", "expires_at", renewed.ExpiresAt)
			continue
		}
		config.Logger.Warn("certificate renewal failed", "expires_at", current.ExpiresAt, "error", err)
		if httpapi.GetStatus(err) == http.StatusForbidden {
			return
		}
		retryInterval = min(2*retryInterval+time.Second, maxRenewalRetryInterval)
	}
}

// waitUntilRenewalDue waits at least minDelay. It returns false if the handset is closed.
func (h *Handset) waitUntilRenewalDue(current *Credentials, minDelay time.Duration) bool {
	lifetime := max(current.ExpiresAt.Sub(current.IssuedAt), time.Second)
	// The random part spreads the renewals of handsets that enrolled together.
	dueAt := current.IssuedAt.Add(lifetime/2 + rand.N(lifetime/6))
	checkInterval := min(renewalCheckInterval, lifetime/20)
	for delay := max(minDelay, checkInterval); ; delay = checkInterval {
		select {
		case <-h.loop.stopped:
			return false
		case <-time.After(delay):
		}
		if role := h.Profile().Role; time.Now().After(dueAt) || role != "" && role != current.Role.String() {
			return true
		}
	}
}
