package driver

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

const (
	// commandTimeout covers all attempts of a command, and exceeds the longest injected outage.
	commandTimeout       = 2 * time.Minute
	commandRetryInterval = 500 * time.Millisecond
)

// runCommand runs ringtalk as the operator until it succeeds, and returns its standard output. The
// command must be idempotent. A repeated deletion that finds nothing has succeeded.
func (d *driver) runCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	for attempt := 0; ; attempt++ {
		var diagnostics bytes.Buffer
		command := exec.CommandContext(ctx, d.Binary, arguments...)
		command.Stderr = &diagnostics
		command.Env = []string{
			"RINGTALK_URL=" + strings.Join(d.URLs, ","),
			"RINGTALK_CREDENTIALS=" + filepath.Join(d.OverlayDirectory, "operator.credentials"),
			"RINGTALK_TLS_CA=" + filepath.Join(d.OverlayDirectory, "tls-ca.pem"),
		}
		output, err := command.Output()
		if err == nil ||
			attempt > 0 && arguments[1] == "close" && strings.Contains(diagnostics.String(), "does not exist") {
			return output, nil
		}
		err = fmt.Errorf("ringtalk %s: %w: %s", strings.Join(arguments, " "), err, bytes.TrimSpace(diagnostics.Bytes()))
		if !sleepFor(ctx, commandRetryInterval) {
			return nil, err
		}
		slog.Info("repeating a command", "error", err)
	}
}
