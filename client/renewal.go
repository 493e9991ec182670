package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"ringtalk/internal/base/clock"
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

// applyDefaultRenewal sets c.Renewal, and continues from the latest certificate of an earlier run. If that read times
// out and c.Credentials are unexpired, it returns a function that waits for the result.
func (c *Config) applyDefaultRenewal() (awaitRenewed func() *Credentials) {
	configured := c.Credentials
	if c.Renewal != nil || configured.IsDelegated {
		return nil
	}
	c.Renewal = &RenewalConfig{Save: func(renewed *Credentials) error { return saveRenewed(renewed, configured.Path) }}
	awaitRenewed = sync.OnceValue(func() *Credentials { return loadRenewed(configured) })
	if renewed := c.selectRenewed(awaitRenewed); renewed != nil {
		c.Credentials, awaitRenewed = renewed, nil
	}
	return awaitRenewed
}

// selectRenewed returns the result of load, or nil if that read times out and c.Credentials are unexpired.
func (c *Config) selectRenewed(load func() *Credentials) *Credentials {
	ctx, cancel := c.createReadContext()
	defer cancel()
	if c.Credentials.CheckExpiry(time.Now()) != nil {
		return load()
	}
	renewed, _ := clock.RunUntilDone(ctx, func() (*Credentials, error) { return load(), nil })
	return renewed
}

// applyRenewed uses the result of a read that timed out. After a CA key rotation, no server accepts an earlier certificate.
func (h *Handset) applyRenewed(awaitRenewed func() *Credentials) {
	renewed := awaitRenewed()
	h.runOnLoop(func() {
		if renewed.IssuedAt.After(h.inline.core.Credentials().IssuedAt) {
			h.replaceCredentials(renewed)
			h.inline.NotifyNetworkChange()
		}
	})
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

// renewAutomatically renews the certificate whenever that is due, until the handset is closed. Sessions,
// subscriptions and a held floor continue.
func (h *Handset) renewAutomatically(config Config, isDefaultRenewal bool) {
	renew := func(ctx context.Context, current *Credentials) (*Credentials, error) {
		return Renew(ctx, config.Renewal.EnrollmentConfig, current)
	}
	if len(config.Renewal.URLs) == 0 {
		answers := h.receiveRenewalAnswers()
		renew = func(ctx context.Context, current *Credentials) (*Credentials, error) {
			return h.renewInSession(ctx, current, answers)
		}
	}
	save := config.Renewal.Save
	var unsaved *Credentials
	if isDefaultRenewal {
		// It keeps the key, so an unsaved certificate is safe to use, whereas the saved one would expire.
		config.Renewal = &RenewalConfig{Save: func(renewed *Credentials) error {
			unsaved = nil
			if err := save(renewed); err != nil {
				config.Logger.Warn("cannot save the renewed certificate", "error", err)
				unsaved = renewed
			}
			return nil
		}}
	}
	retrySave := func(current *Credentials) {
		if unsaved != nil && unsaved.Serial == current.Serial && save(unsaved) == nil {
			unsaved = nil
		}
	}
	for minDelay := time.Duration(0); ; {
		ctx, current, err := h.watchCredentials()
		if err != nil {
			return
		}
		h.renewUntilReplaced(ctx, config, current, minDelay, renew, retrySave)
		// The delay bounds the renewals of a device whose wall clock is far ahead.
		minDelay = min(current.ExpiresAt.Sub(current.IssuedAt)/20, renewalCheckInterval)
	}
}

// watchCredentials returns the credentials in use, and a context that ends with SetCredentials or Close.
func (h *Handset) watchCredentials() (ctx context.Context, current *Credentials, err error) {
	err = h.callInline(func() error {
		ctx, h.cancelRenewal = context.WithCancel(h.loop.lifetime)
		current = (*Credentials)(h.inline.core.Credentials())
		return nil
	})
	return ctx, current, err
}

// renewUntilReplaced also repeats a refused renewal, because a proxy may have refused it, and access can be extended.
func (h *Handset) renewUntilReplaced(
	ctx context.Context, config Config, current *Credentials, delay time.Duration,
	renew func(context.Context, *Credentials) (*Credentials, error), retrySave func(current *Credentials),
) {
	for h.waitUntilRenewalDue(ctx, current, delay, len(config.Renewal.URLs) > 0, retrySave) {
		renewed, err := renew(ctx, current)
		if ctx.Err() != nil {
			return
		}
		if err == nil {
			err = config.Renewal.Save(renewed)
		}
		if err == nil {
			h.runOnLoop(func() {
				if ctx.Err() == nil {
					h.replaceCredentials(renewed)
				}
			})
			config.Logger.Info("certificate renewed", "expires_at", renewed.ExpiresAt)
			return
		}
		config.Logger.Warn("certificate renewal failed", "expires_at", current.ExpiresAt, "error", err)
		delay = min(2*delay+time.Second, maxRenewalRetryInterval)
	}
}

// replaceCredentials belongs to the loop's goroutine.
func (h *Handset) replaceCredentials(credentials *Credentials) {
	h.inline.SetCredentials(credentials)
	if h.cancelRenewal != nil {
		h.cancelRenewal()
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

// waitUntilRenewalDue waits at least minDelay, and calls onCheck at each check. It returns false if ctx ends.
func (h *Handset) waitUntilRenewalDue(
	ctx context.Context, current *Credentials, minDelay time.Duration, followsRole bool, onCheck func(current *Credentials),
) bool {
	lifetime := max(current.ExpiresAt.Sub(current.IssuedAt), time.Second)
	// The random part spreads the renewals of handsets that enrolled together.
	dueAt := current.IssuedAt.Add(lifetime/2 + rand.N(lifetime/6))
	checkInterval := min(renewalCheckInterval, lifetime/20)
	for delay := minDelay; clock.Sleep(ctx, delay); delay = checkInterval {
		onCheck(current)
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
