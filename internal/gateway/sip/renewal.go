package sip

import (
	"context"
	"fmt"

	"ringtalk/client"
	"ringtalk/internal/gateway/idlerenewal"
	"ringtalk/internal/network/httpapi"
)

// renewalGroup is the key of the listener that keeps an account connected in order to renew. No group has that name.
const renewalGroup = "\x00renewal"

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

// renewWhileIdle keeps the certificate valid between calls, until ctx ends.
func (s *sharedHandset) renewWhileIdle(ctx context.Context) {
	idlerenewal.Run(ctx, s.credentialsFile, s.logger, func(ctx context.Context) error {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		listener := &groupListener{group: renewalGroup, onEvent: func(client.Event) {}, cancel: cancel}
		if _, err := s.attachListener(listener); err != nil {
			return err
		}
		defer s.detachListener(listener)
		<-ctx.Done()
		return nil
	})
}
