package sip

import (
	"context"
	"fmt"
	"time"

	"ringtalk/client"
	"ringtalk/internal/network/httpapi"
)

// maxRenewalCheckInterval is also the longest time between two attempts to renew.
const maxRenewalCheckInterval = 10 * time.Minute

// configureRenewal gives each account its renewal settings, if the configuration has renewal_urls.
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
	for s.renewal != nil {
		checkInterval, err := s.renewIfDue(ctx)
		if err != nil && ctx.Err() == nil {
			s.logger.Warn("certificate renewal failed; check renewal_urls and tls_ca_file", "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(checkInterval):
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
	s.mutex.Lock()
	isConnected := s.connection != nil
	s.mutex.Unlock()
	if isConnected || time.Since(current.IssuedAt) < lifetime/2 {
		return checkInterval, nil
	}
	renewed, err := client.Renew(ctx, s.renewal.EnrollmentConfig, current)
	if err != nil {
		return checkInterval, err
	}
	return checkInterval, s.renewal.Save(renewed)
}
