package serverconfig

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/network/httpapi"
)

// minLinkPacketsPerSecond carries an idle server's traffic and one burst of a small group. A lower value is probably
// in another unit.
const minLinkPacketsPerSecond = 500

const maxURLSize = 255

var labelPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// ValidateLabel checks the name of a server or a site.
func ValidateLabel(key, value string) error {
	return checkValue(labelPattern.MatchString(value), key, value, "1 to 63 letters, digits, '.', '_' or '-', starting with a letter or digit")
}

// Validate returns one error per invalid key.
func (c Config) Validate() error {
	problems := []error{
		ValidateLabel("site", c.Site),
		validateHostPort("address", c.Address),
		validateListen("listen", c.Listen),
		checkValue(c.RangeCount >= 1 && c.RangeCount <= overlay.MaxRangeCount, "range_count",
			c.RangeCount, fmt.Sprint("1 to ", overlay.MaxRangeCount)),
		checkValue(c.CredentialsFile != "", "credentials_file", "", "a path"),
		checkValue(c.DataDirectory != "", "data_directory", "", "a path"),
		checkValue(c.CertificateLifetime == 0 || c.CertificateLifetime >= time.Second, "certificate_lifetime",
			c.CertificateLifetime, "at least 1s"),
		checkValue(!isInside(c.RuntimeDirectory, c.DataDirectory),
			"runtime_directory", c.RuntimeDirectory, "a path outside data_directory"),
		checkValue(!isInside(c.MarkerDirectory, c.DataDirectory) && !isInside(c.MarkerDirectory, c.RecordingDirectory),
			"marker_directory", c.MarkerDirectory, "a path outside data_directory and recording_directory"),
		checkValue(c.AuditRetention == 0 || c.AuditRetention >= time.Hour, "audit_retention",
			c.AuditRetention, "at least 1h"),
		checkValue(c.LinkPacketsPerSecond == 0 || c.LinkPacketsPerSecond >= minLinkPacketsPerSecond,
			"link_packets_per_second", c.LinkPacketsPerSecond, fmt.Sprint("at least ", minLinkPacketsPerSecond)),
		checkValue(c.HoldDown == 0 || c.HoldDown >= time.Second, "hold_down", c.HoldDown, "at least 1s"),
		checkValue(slices.Contains([]string{"", "debug", "info", "warn", "error"}, c.LogLevel), "log_level", c.LogLevel,
			"debug, info, warn or error"),
		checkValue(slices.Contains([]string{"", "json", "text"}, c.LogFormat), "log_format",
			c.LogFormat, "json or text"),
		checkValue(c.MinProtocolVersion <= wire.CurrentProtocolVersion, "min_protocol_version", int(c.MinProtocolVersion),
			fmt.Sprintf("at most %d, which this release has; upgrade it", wire.CurrentProtocolVersion)),
		c.HTTP.validate(),
	}
	for _, address := range c.Bootstrap {
		problems = append(problems, validateHostPort("bootstrap", address))
	}
	if faults := c.FaultInjection; faults != nil {
		problems = append(problems, checkValue(faults.SiteDelay >= 0 && faults.SiteDelay <= time.Second,
			"fault_injection.site_delay", faults.SiteDelay, "0s to 1s"))
		problems = append(problems, checkValue(faults.LinkPacketsPerSecond >= 0,
			"fault_injection.link_packets_per_second", faults.LinkPacketsPerSecond, "0 or more"))
	}
	return errors.Join(problems...)
}

// isInside reports whether path is directory or lies below it. An empty argument names no directory.
func isInside(path, directory string) bool {
	return path != "" && directory != "" && strings.HasPrefix(resolveLinks(path)+"/", resolveLinks(directory)+"/")
}

// resolveLinks follows the symbolic links in the part of path that exists.
func resolveLinks(path string) string {
	path = filepath.Clean(path)
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	if parent := filepath.Dir(path); parent != path {
		return filepath.Join(resolveLinks(parent), filepath.Base(path))
	}
	return path
}

func (h HTTP) validate() error {
	parsed, err := url.Parse(h.URL)
	isBaseURL := err == nil && (h.URL == "http://"+parsed.Host || h.URL == "https://"+parsed.Host)
	if !isBaseURL || parsed.Hostname() == "" || len(h.URL) > maxURLSize {
		return checkValue(false, "http.url", h.URL, "https://HOST:PORT without a path")
	}
	err = errors.Join(validateHostPort("http.url", h.getHostPort()), validateListen("http.listen", h.Listen))
	if err != nil {
		return err
	}
	return errors.Join(
		checkValue(h.UsesTLS() || h.Plaintext || httpapi.IsLoopback(h.GetListenAddress()), "http.url", h.URL,
			"https on an interface other than loopback (set http.plaintext behind a TLS proxy)"),
		checkValue((h.CertificateFile != "") == h.UsesTLS(), "http.certificate_file", h.CertificateFile,
			"a path exactly if the listener serves TLS"),
		checkValue((h.KeyFile != "") == h.UsesTLS(), "http.key_file", h.KeyFile,
			"a path exactly if the listener serves TLS"),
	)
}

func validateHostPort(key, address string) error {
	host, portText, _ := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	isValid := host != "" && portErr == nil && port != 0 && !net.ParseIP(host).IsUnspecified()
	return checkValue(isValid, key, address, "a reachable HOST:PORT")
}

func validateListen(key, address string) error {
	parsed, err := netip.ParseAddrPort(address)
	return checkValue(address == "" || (err == nil && parsed.Port() != 0), key, address,
		"IP:PORT, such as 0.0.0.0:7400")
}

func checkValue(isValid bool, key string, value any, expected string) error {
	if isValid {
		return nil
	}
	return fmt.Errorf("%s is %q, expected %s", key, fmt.Sprint(value), expected)
}
