package sip

import (
	"context"
	"fmt"
	"time"

	"ringtalk/client"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/network/httpapi"
)

const (
	// maxRenewalCheckInterval is also the longest time between two attempts to renew.
	maxRenewalCheckInterval = 10 * time.Minute
	// renewalConnectionTime is how long an account without calls stays connected in order to renew.
	renewalConnectionTime = 10 * time.Second
	// renewalGroup is the key of the listener that keeps it connected. No group has that name.
	renewalGroup = "\x00renewal"
)

// configureRenewal gives each account its settings for renewal_urls. Without those, the client's default applies.
func (g *Gateway) configureRenewal() (err error) {
	enrollment := client.EnrollmentConfig{URLs: g.config.RenewalURLs}
	if len(enrollment.URLs) == 0 {
		return nil
	}
	if _, err := httpapi.NewCaller(httpapi.CallerConfig{URLs: enrollment.URLs}); err != nil {
		return fmt.Errorf("renewal_urls: %w", err)
	}
	if g.config.TLSAuthorityFile != "" {
		if enrollment.HTTPClient, err = httpapi.LoadHTTPSClient(g.config.TLSAuthorityFile); err != nil {
			return fmt.Errorf("tls_ca_file: %w", err)
		}
	}
	for _, account := range g.handsets {
		account.renewal = &client.RenewalConfig{
			EnrollmentConfig: enrollment,
			Save:             func(renewed *client.Credentials) error { return renewed.Save(account.credentialsFile) },
		}
	}
	return nil
}

// renewWhileIdle keeps the certificate valid between calls, until ctx ends. A connected handset renews its own.
func (s *sharedHandset) renewWhileIdle(ctx context.Context) {
	for {
		checkInterval, err := s.renewIfDue(ctx)
		if err != nil && ctx.Err() == nil {
			s.logger.Warn("certificate renewal failed", "error", err)
		}
		if !clock.Sleep(ctx, checkInterval) {
			return
		}
	}
}

func (s *sharedHandset) renewIfDue(ctx context.Context) (checkInterval time.Duration, err error) {
	current, err := client.LoadCredentials(s.credentialsFile)
	if err != nil {
		return maxRenewalCheckInterval, err
	}
	lifetime := max(current.ExpiresAt.Sub(current.IssuedAt), time.Second)
	checkInterval = min(lifetime/20, maxRenewalCheckInterval)
	// A handset renews at a random time up to two thirds of the lifetime.
	if time.Since(current.IssuedAt) < lifetime/3*2 {
		return checkInterval, nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	listener := &groupListener{group: renewalGroup, onEvent: func(client.Event) {}, cancel: cancel}
	if _, err := s.attachListener(listener); err != nil {
		return checkInterval, err
	}
	defer s.detachListener(listener)
	clock.Sleep(ctx, renewalConnectionTime)
	return checkInterval, nil
}
