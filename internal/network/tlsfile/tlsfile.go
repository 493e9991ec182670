// Package tlsfile serves TLS with a certificate whose files may be replaced at run time.
package tlsfile

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"ringtalk/internal/base/clock"
)

const reloadInterval = time.Minute

// Files is the part of a configuration file that names the PEM files.
type Files struct {
	CertificateFile string `yaml:"certificate_file"`
	KeyFile         string `yaml:"key_file"`
}

// Certificate is the latest valid content of Files. It is safe for concurrent use.
type Certificate struct {
	files   Files
	current atomic.Pointer[tls.Certificate]
}

// Load reads files for the first time.
func Load(files Files) (*Certificate, error) {
	if files.CertificateFile == "" || files.KeyFile == "" {
		return nil, errors.New("certificate_file or key_file is empty")
	}
	loaded := &Certificate{files: files}
	return loaded, loaded.reload()
}

// NewServerConfig returns a configuration whose handshakes never wait for the disk.
func (c *Certificate) NewServerConfig() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.current.Load(), nil },
	}
}

// WatchFiles reads the files every minute until ctx ends. After an error the previous certificate stays in use.
func (c *Certificate) WatchFiles(ctx context.Context, logger *slog.Logger) {
	for clock.Sleep(ctx, reloadInterval) {
		if err := c.reload(); err != nil {
			logger.Error("cannot reload the TLS certificate", "error", err)
		}
	}
}

func (c *Certificate) reload() error {
	loaded, err := tls.LoadX509KeyPair(c.files.CertificateFile, c.files.KeyFile)
	if err != nil {
		return fmt.Errorf("certificate_file %s and key_file %s: %w", c.files.CertificateFile, c.files.KeyFile, err)
	}
	c.current.Store(&loaded)
	return nil
}
