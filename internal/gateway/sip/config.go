package sip

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"

	"ringtalk/internal/base/inputfile"
	"ringtalk/internal/gateway/audio"
	"ringtalk/internal/network/tlsfile"
)

const (
	// minPasswordLength resists guessing, online and from a captured digest.
	minPasswordLength = 12

	defaultListenAddress  = "127.0.0.1:5060"
	defaultTLSPort        = 5061
	defaultFirstMediaPort = 16384
	defaultLastMediaPort  = 32767
)

// Config is the gateway's configuration file. Servers and Accounts are required.
type Config struct {
	// Listen is the UDP and TCP address for SIP. The default is 127.0.0.1:5060.
	Listen netip.AddrPort `yaml:"listen"`
	// TLS serves SIP over TLS too. It is off because it needs a certificate that the phones trust. Turn it on if calls
	// cross an untrusted network. See journal/sip-gateway.md.
	TLS *TLSConfig `yaml:"tls"`
	// Advertise is the IP address at which callers reach the gateway. The default is that of Listen.
	Advertise netip.Addr `yaml:"advertise"`
	// MediaPorts supplies an even port and the following one to each call.
	MediaPorts PortRange `yaml:"media_ports"`
	// Servers and Site are as in client.Config.
	Servers []string `yaml:"servers"`
	Site    string   `yaml:"site"`
	// RenewalURLs lists HTTP base URLs of servers, at which certificates are renewed with a new key.
	// Without it they are renewed through Servers, with the same key.
	RenewalURLs []string `yaml:"renewal_urls"`
	// TLSAuthorityFile has the CAs to trust at RenewalURLs. The default is $RINGTALK_TLS_CA, or else the system's CAs.
	TLSAuthorityFile string    `yaml:"tls_ca_file"`
	Accounts         []Account `yaml:"accounts"`
}

// TLSConfig describes the port for SIP over TLS.
type TLSConfig struct {
	// Listen is its TCP address. The default is port 5061 of the IP address of Config.Listen.
	Listen        netip.AddrPort `yaml:"listen"`
	tlsfile.Files `yaml:",inline"`
	// IsRequired refuses every call without both TLS and SRTP.
	IsRequired bool `yaml:"required"`
}

// PortRange is an inclusive range of UDP ports. The zero value means 16384 to 32767.
type PortRange struct {
	First uint16 `yaml:"first"`
	Last  uint16 `yaml:"last"`
}

// Account lets a SIP user act as an enrolled handset. The SIP user name is the handset's name.
type Account struct {
	CredentialsFile string `yaml:"credentials_file"`
	Password        string `yaml:"password"`
	// VoiceThresholdDBFS, unless it is zero, makes louder audio request the floor. It is off because a phone's background
	// noise would take the floor. Turn it on for a radio gateway that sends no DTMF. See journal/sip-gateway.md.
	VoiceThresholdDBFS float64 `yaml:"voice_threshold_dbfs"`
	// FollowsIncidents moves a call into each incident of the account. It is off because the caller then no longer hears
	// the dialed group. Turn it on for a phone or a radio gateway. See journal/sip-gateway.md.
	FollowsIncidents bool `yaml:"follow_incidents"`
}

// LoadConfig reads a YAML file. An unknown key is an error, and paths are relative to the file.
func LoadConfig(path string) (config Config, err error) {
	content, err := inputfile.ReadText(path)
	if err != nil {
		return config, fmt.Errorf("read SIP configuration: %w", err)
	}
	if err := inputfile.DecodeYAML(content, &config); err != nil {
		return config, fmt.Errorf("SIP configuration %s: %w", path, err)
	}
	inputfile.ResolvePaths(path, &config.TLSAuthorityFile)
	if config.TLS != nil {
		inputfile.ResolvePaths(path, &config.TLS.CertificateFile, &config.TLS.KeyFile)
	}
	for index := range config.Accounts {
		inputfile.ResolvePaths(path, &config.Accounts[index].CredentialsFile)
	}
	return config, nil
}

func (c *Config) applyDefaults() {
	c.TLSAuthorityFile = cmp.Or(c.TLSAuthorityFile, os.Getenv("RINGTALK_TLS_CA"))
	if !c.Listen.IsValid() {
		c.Listen = netip.MustParseAddrPort(defaultListenAddress)
	}
	if c.TLS != nil && !c.TLS.Listen.IsValid() {
		c.TLS.Listen = netip.AddrPortFrom(c.Listen.Addr(), defaultTLSPort)
	}
	if !c.Advertise.IsValid() {
		c.Advertise = c.Listen.Addr()
	}
	if c.MediaPorts == (PortRange{}) {
		c.MediaPorts = PortRange{First: defaultFirstMediaPort, Last: defaultLastMediaPort}
	}
}

func (c *Config) requiresEncryption() bool { return c.TLS != nil && c.TLS.IsRequired }

func (c *Config) validate() error {
	var problems []error
	if c.Advertise.IsUnspecified() {
		problems = append(problems,
			fmt.Errorf("advertise must be set to a specific IP address when listen is %s", c.Listen))
	}
	if ports := c.MediaPorts; ports.First == 0 || ports.First%2 != 0 || ports.Last <= ports.First {
		problems = append(problems,
			fmt.Errorf("media_ports %d to %d: first must be even, positive and below last", ports.First, ports.Last))
	}
	if len(c.Servers) == 0 {
		problems = append(problems, errors.New("servers is empty"))
	}
	for _, server := range c.Servers {
		if _, _, err := net.SplitHostPort(server); err != nil {
			problems = append(problems, fmt.Errorf("servers: %w", err))
		}
	}
	if len(c.Accounts) == 0 {
		problems = append(problems, errors.New("accounts is empty"))
	}
	for index, account := range c.Accounts {
		if account.CredentialsFile == "" {
			problems = append(problems, fmt.Errorf("accounts[%d].credentials_file is empty", index))
		}
		if err := audio.ValidateThreshold(account.VoiceThresholdDBFS); err != nil {
			problems = append(problems, fmt.Errorf("accounts[%d].%w", index, err))
		}
		if len(account.Password) < minPasswordLength {
			problems = append(problems,
				fmt.Errorf("accounts[%d].password must have at least %d characters", index, minPasswordLength))
		}
	}
	return errors.Join(problems...)
}
