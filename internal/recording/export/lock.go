package export

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"ringtalk/internal/base/clock"
)

const lockPollInterval = 50 * time.Millisecond

// lockManifest waits until no other export uses the directory. Closing the manifest releases the lock.
// A file system without locks does not prevent an export.
func (d *outputDirectory) lockManifest(ctx context.Context) error {
	for errors.Is(unix.Flock(int(d.manifest.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK) {
		if !clock.Sleep(ctx, lockPollInterval) {
			return fmt.Errorf("another export is writing to %s: %w", d.path, ctx.Err())
		}
	}
	return nil
}
