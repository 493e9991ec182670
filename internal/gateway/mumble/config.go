package mumble

import (
	"errors"
	"fmt"
	"net"
	"net/netip"

	"ringtalk/internal/base/inputfile"
	"ringtalk/internal/network/tlsfile"
)

const defaultListenAddress = "127.0.0.1:64738"

// Config is the gateway's configuration file, which docs/mumble.md describes.
type Config struct {
	Listen        netip.AddrPort `yaml:"listen"`
	tlsfile.Files `yaml:",inline"`
	// Servers and Site are as in client.Config.
	Servers []string `yaml:"servers"`
	Site    string   `yaml:"site"`
	// AccountsDirectory has a credentials file and a password file for each account.
	AccountsDirectory string `yaml:"accounts_directory"`
}

// LoadConfig reads and validates a YAML file. An unknown key is an error, and paths are relative to the file.
func LoadConfig(path string) (Config, error) {
	config := Config{Listen: netip.MustParseAddrPort(defaultListenAddress), AccountsDirectory: "accounts"}
	content, err := inputfile.ReadText(path)
	if err == nil {
		err = inputfile.DecodeYAML(content, &config)
	}
	if err == nil {
		err = config.validate()
	}
	if err != nil {
		return config, fmt.Errorf("configuration %s: %w", path, err)
	}
	inputfile.ResolvePaths(path, &config.CertificateFile, &config.KeyFile, &config.AccountsDirectory)
	return config, nil
}

func (c *Config) validate() error {
	var problems []error
	if !c.Listen.IsValid() {
		problems = append(problems, errors.New("listen is empty"))
	}
	if len(c.Servers) == 0 {
		problems = append(problems, errors.New("servers is empty"))
	}
	for _, server := range c.Servers {
		if _, _, err := net.SplitHostPort(server); err != nil {
			problems = append(problems, fmt.Errorf("servers: %w", err))
		}
	}
	return errors.Join(problems...)
}
