package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/network/httpapi"
)

const (
	// renewalCheckInterval is how often the wall clock and the profile are examined. One long
	// timer would not count the time for which the device is suspended.
	renewalCheckInterval = 30 * time.Second
	// maxRenewalRetryInterval bounds the exponential backoff after a failed renewal.
	maxRenewalRetryInterval = time.Hour
	// A renewal inside the session asks up to maxRenewalAttempts servers, each for renewalAttemptTimeout.
	maxRenewalAttempts     = 5
	renewalAttemptTimeout  = time.Second
	connectionPollInterval = 100 * time.Millisecond
)

// RenewalConfig configures automatic certificate renewal.
type RenewalConfig struct {
	// EnrollmentConfig is optional. With URLs, each renewal uses HTTPS and replaces the key. Without, it uses
	// the handset's session and keeps the key.
	EnrollmentConfig
	// Save stores renewed credentials for the next start. They are used only after it succeeds.
	// It is required, and runs on a goroutine of its own.
	Save func(*Credentials) error
}

// applyDefaultRenewal sets c.Renewal, and continues from the latest certificate of an earlier run.
func (c *Config) applyDefaultRenewal() {
	if c.Renewal == nil && c.Credentials != nil && !c.Credentials.IsDelegated {
		path := c.Credentials.Path
		c.Renewal = &RenewalConfig{Save: func(renewed *Credentials) error { return saveRenewed(renewed, path) }}
		c.Credentials = loadRenewed(c.Credentials)
	}
}

func (c *RenewalConfig) validate() (err error) {
	if len(c.URLs) > 0 {
		_, err = c.newCaller(nil)
	}
	if c.Save == nil {
		err = errors.Join(err, fmt.Errorf("%w: Renewal.Save is nil", ErrInvalidConfig))
	}
	return err
}

// renewAutomatically renews the certificate whenever that is due, until the handset is closed or
// the certificate can no longer be renewed. Sessions, subscriptions and a held floor continue.
func (h *Handset) renewAutomatically(config Config) {
	ctx := h.loop.lifetime
	current, retryInterval := config.Credentials, time.Duration(0)
	renew := func() (*Credentials, error) { return Renew(ctx, config.Renewal.EnrollmentConfig, current) }
	usesHTTPS := len(config.Renewal.URLs) > 0
	if !usesHTTPS {
		answers := h.receiveRenewalAnswers()
		renew = func() (*Credentials, error) { return h.renewInSession(ctx, current, answers) }
	}
	for h.waitUntilRenewalDue(current, retryInterval, usesHTTPS) {
		renewed, err := renew()
		if err == nil {
			err = config.Renewal.Save(renewed)
		}
		if err == nil {
			// The delay bounds the renewals of a device whose wall clock is far ahead.
			current, retryInterval = renewed, min(renewed.ExpiresAt.Sub(renewed.IssuedAt)/20, renewalCheckInterval)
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

type renewalAnswer struct {
	response []byte
	err      error
}

func (h *Handset) receiveRenewalAnswers() <-chan renewalAnswer {
	// A late answer must not wait here until the next renewal, so the channel has no buffer.
	answers := make(chan renewalAnswer)
	h.runOnLoop(func() {
		h.inline.core.OnRenewal(func(response []byte, err error) {
			select {
			case answers <- renewalAnswer{response, err}:
			default:
			}
		})
	})
	return answers
}

func (h *Handset) renewInSession(
	ctx context.Context, current *Credentials, answers <-chan renewalAnswer,
) (*Credentials, error) {
	ctx, cancel := context.WithTimeout(ctx, maxRenewalAttempts*renewalAttemptTimeout)
	defer cancel()
	failure := errors.New("no server has answered the renewal request")
	for attempt := 0; attempt < maxRenewalAttempts && ctx.Err() == nil; {
		timeout := connectionPollInterval
		h.runOnLoop(func() {
			if h.inline.core.RequestRenewal(attempt) {
				attempt, timeout = attempt+1, renewalAttemptTimeout
			}
		})
		select {
		case answer := <-answers:
			if failure = answer.err; failure == nil {
				return decodeRenewed(answer.response, current)
			}
		case <-time.After(timeout):
		}
	}
	return nil, failure
}

// waitUntilRenewalDue waits at least minDelay. It returns false if the handset is closed.
func (h *Handset) waitUntilRenewalDue(current *Credentials, minDelay time.Duration, followsRole bool) bool {
	lifetime := max(current.ExpiresAt.Sub(current.IssuedAt), time.Second)
	// The random part spreads the renewals of handsets that enrolled together.
	dueAt := current.IssuedAt.Add(lifetime/2 + rand.N(lifetime/6))
	checkInterval := min(renewalCheckInterval, lifetime/20)
	for delay := minDelay; clock.Sleep(h.loop.lifetime, delay); delay = checkInterval {
		if time.Now().After(dueAt) || followsRole && h.hasOtherRole(current) {
			return true
		}
	}
	return false
}

func (h *Handset) hasOtherRole(current *Credentials) bool {
	role := h.Profile().Role
	return role != "" && role != current.Role.String()
}
