// Package serverconfig reads, validates and writes a server's configuration file.
package serverconfig

import (
	"cmp"
	"fmt"
	"os"
	"time"

	"go.yaml.in/yaml/v3"

	"ringtalk/internal/base/inputfile"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// Config is the content of the file. docs/operations.md describes each key.
type Config struct {
	Site string `yaml:"site"`
	// Address is the host:port at which servers and handsets reach the UDP socket.
	Address string `yaml:"address"`
	// Listen is the local ip:port of the UDP socket. Empty means the port of Address, on all
	// interfaces unless Address is a loopback address.
	Listen     string   `yaml:"listen,omitempty"`
	Bootstrap  []string `yaml:"bootstrap,omitempty"`
	RangeCount int      `yaml:"range_count"`

	// Relative paths start at the directory of the configuration file.
	CredentialsFile string `yaml:"credentials_file"`
	// AuthorityFile holds the CA key or a share of it.
	// It enables handset enrollment and certificate renewal on this server.
	AuthorityFile string `yaml:"authority_file,omitempty"`
	DataDirectory string `yaml:"data_directory"`
	// RuntimeDirectory holds the marker which proves that DataDirectory is not an old copy. It must
	// never be backed up or restored. Empty means $RUNTIME_DIRECTORY, which systemd sets; without
	// either, a restarted replica must consult both of its peers.
	RuntimeDirectory string `yaml:"runtime_directory,omitempty"`
	// MarkerDirectory holds that marker instead, synced with every write, so that the proof outlasts a reboot and calls
	// resume when any majority of the sites has power. It has no default, because a snapshot that turns it back together
	// with DataDirectory can repeat floor tokens. Set it if the server has a volume that no snapshot or backup includes
	// (journal/replica-recovery.md).
	MarkerDirectory string `yaml:"marker_directory,omitempty"`
	// RecordingDirectory holds the recordings. Empty means the directory recordings in DataDirectory.
	RecordingDirectory string `yaml:"recording_directory,omitempty"`

	HTTP    HTTP `yaml:"http"`
	Options `yaml:",inline"`
}

// HTTP configures the listener of the admin API, the metrics and the browser gateway.
type HTTP struct {
	// URL is the base URL that clients use. Its scheme is https unless its host is loopback.
	URL string `yaml:"url"`
	// Listen defaults as Config.Listen does, from URL.
	Listen string `yaml:"listen,omitempty"`
	// CertificateFile and KeyFile are PEM files for browsers. They are reloaded when they change.
	CertificateFile string `yaml:"certificate_file,omitempty"`
	KeyFile         string `yaml:"key_file,omitempty"`
	// Plaintext serves without TLS on any interface, for a proxy that terminates TLS.
	Plaintext bool `yaml:"plaintext,omitempty"`
}

// Options holds the settings that are usually equal on all servers.
type Options struct {
	// HoldDown is overlay.Config.HoldDown.
	HoldDown time.Duration `yaml:"hold_down,omitempty"`
	// CertificateLifetime applies to the handset certificates that it issues. Zero means one year.
	CertificateLifetime time.Duration `yaml:"certificate_lifetime,omitempty"`
	// ServersValidFrom revokes the server certificates issued earlier: those of an overlay that this one replaces.
	ServersValidFrom time.Time `yaml:"servers_valid_from,omitempty"`
	// MinProtocolVersion keeps a release with a lower protocol version from starting. Those before version 3 refuse the key itself.
	MinProtocolVersion wire.ProtocolVersion `yaml:"min_protocol_version,omitempty"`
	// AuditRetention is how long this server keeps an audit entry. Zero means one year.
	AuditRetention time.Duration `yaml:"audit_retention,omitempty"`
	// RecordingRetention is this server's offer for the overlay's retention; see OfferDefaultRetention in directory.
	RecordingRetention directory.Retention `yaml:"recording_retention,omitempty"`
	// RecordingMinFreeMB is the space in MiB that recordings leave free. Zero means a tenth of the file
	// system, from 32 to 2048.
	RecordingMinFreeMB uint32 `yaml:"recording_min_free_mb,omitempty"`
	// LinkPacketsPerSecond is what the server's link carries, sent plus received. Zero leaves it to the measurement,
	// which cannot find the limit of a link that allows long bursts.
	LinkPacketsPerSecond int `yaml:"link_packets_per_second,omitempty"`
	// LogLevel is debug, info (the default), warn or error.
	LogLevel string `yaml:"log_level,omitempty"`
	// LogFormat is json (the default) or text.
	LogFormat string `yaml:"log_format,omitempty"`
	// Profiling serves /debug/pprof to loopback clients. It is off because a profile costs CPU and
	// needs no credentials; turn it on to find a bottleneck (journal/operations.md).
	Profiling bool `yaml:"profiling,omitempty"`
	// FaultInjection lets an operator isolate the server, and delays traffic between sites. It is
	// off because it causes outages; only test clusters turn it on (journal/operations.md).
	FaultInjection *FaultInjection `yaml:"fault_injection,omitempty"`
}

// FaultInjection configures the impairment of traffic between servers.
type FaultInjection struct {
	// SiteDelay is added to each datagram sent to a server in another site.
	SiteDelay time.Duration `yaml:"site_delay"`
	// LinkPacketsPerSecond emulates a link with that limit on datagrams, sent plus received. Zero means none.
	LinkPacketsPerSecond int `yaml:"link_packets_per_second,omitempty"`
}

// Load reads and validates the file at path, and resolves its relative paths.
func Load(path string) (Config, error) {
	content, err := inputfile.ReadText(path)
	if err != nil {
		return Config{}, fmt.Errorf("read configuration: %w", err)
	}
	config, err := Parse(content)
	if err != nil {
		return Config{}, fmt.Errorf("configuration %s: %w", path, err)
	}
	config.RuntimeDirectory = cmp.Or(config.RuntimeDirectory, os.Getenv("RUNTIME_DIRECTORY"))
	inputfile.ResolvePaths(path, &config.CredentialsFile, &config.AuthorityFile, &config.DataDirectory,
		&config.RuntimeDirectory, &config.MarkerDirectory, &config.RecordingDirectory,
		&config.HTTP.CertificateFile, &config.HTTP.KeyFile)
	return config, config.Validate()
}

// Parse decodes and validates YAML. An unknown key is an error.
func Parse(content []byte) (Config, error) {
	var config Config
	if err := inputfile.DecodeYAML(content, &config); err != nil {
		return Config{}, err
	}
	return config, config.Validate()
}

// Save writes the configuration to path.
func (c Config) Save(path string) error {
	content, err := yaml.Marshal(c)
	if err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o644)
}
