// Package idlerenewal keeps the certificate of a gateway's account valid while nobody uses the account. A connected
// handset renews its own.
package idlerenewal

import (
	"context"
	"log/slog"
	"time"

	"ringtalk/client"
	"ringtalk/internal/base/clock"
)

const (
	// maxCheckInterval is also the longest time between two attempts to renew.
	maxCheckInterval = 10 * time.Minute
	// connectionTime is how long an account stays connected in order to renew.
	connectionTime = 10 * time.Second
)

// Run calls stayConnected whenever the certificate in credentialsFile is due, until ctx ends. stayConnected keeps the
// account's handset connected until its own context ends.
func Run(ctx context.Context, credentialsFile string, logger *slog.Logger, stayConnected func(context.Context) error) {
	for {
		checkInterval, err := renewIfDue(ctx, credentialsFile, stayConnected)
		if err != nil && ctx.Err() == nil {
			logger.Warn("certificate renewal failed", "error", err)
		}
		if !clock.Sleep(ctx, checkInterval) {
			return
		}
	}
}

func renewIfDue(
	ctx context.Context, credentialsFile string, stayConnected func(context.Context) error,
) (checkInterval time.Duration, err error) {
	current, err := client.LoadCredentials(credentialsFile)
	if err != nil {
		return maxCheckInterval, err
	}
	lifetime := max(current.ExpiresAt.Sub(current.IssuedAt), time.Second)
	checkInterval = min(lifetime/20, maxCheckInterval)
	// A handset renews at a random time up to two thirds of the lifetime.
	if time.Since(current.IssuedAt) < lifetime/3*2 {
		return checkInterval, nil
	}
	ctx, cancel := context.WithTimeout(ctx, connectionTime)
	defer cancel()
	return checkInterval, stayConnected(ctx)
}
