package deployment

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/network/httpapi"
)

const maxServersPerHost = 256

// ServerSpec describes one server to enroll.
type ServerSpec struct {
	Name string `yaml:"name"`
	Site string `yaml:"site"`
	// Address is the UDP host:port. The server listens on all interfaces unless the host is loopback.
	Address string `yaml:"address"`
	// URL is the base URL of the HTTP listener. Empty means the TCP port with the number of the UDP
	// port, with TLS unless the host is loopback.
	URL string `yaml:"url,omitempty"`
	// A server gets a share of the CA key by default. With OmitsAuthority it gets nothing, and issues no
	// certificates. With HoldsAuthority it gets the whole key, so its disk can create operators and servers.
	OmitsAuthority bool `yaml:"omits_authority,omitempty"`
	HoldsAuthority bool `yaml:"holds_authority,omitempty"`
}

// GetURL returns URL or its default.
func (s ServerSpec) GetURL() string {
	return cmp.Or(s.URL, httpapi.GetDefaultURL(s.Address))
}

// getHost returns the host of the URL in lower case. The URL must be valid.
func (s ServerSpec) getHost() string {
	parsed, err := url.Parse(s.GetURL())
	if err != nil {
		return ""
	}
	return strings.TrimSuffix(strings.ToLower(parsed.Hostname()), ".")
}

// ParseServerList parses one "NAME SITE HOST:PORT [URL]" per line. Commas also separate fields,
// and '#' starts a comment. A PORT of the form FIRST-LAST yields one server per port.
func ParseServerList(text string) ([]ServerSpec, error) {
	var specs []ServerSpec
	for index, line := range strings.Split(text, "\n") {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.FieldsFunc(line, func(character rune) bool {
			return character == ',' || unicode.IsSpace(character)
		})
		switch len(fields) {
		case 0:
		case 3, 4:
			fields = append(fields, "")
			expanded, err := ServerSpec{
				Name: fields[0], Site: fields[1], Address: fields[2], URL: fields[3],
			}.expandPorts()
			if err != nil {
				return nil, fmt.Errorf("line %d: %w", index+1, err)
			}
			specs = append(specs, expanded...)
		default:
			return nil, fmt.Errorf("line %d is %q, expected NAME SITE HOST:PORT [URL]", index+1, line)
		}
	}
	if len(specs) == 0 {
		return nil, errors.New("no server is given; expected at least one NAME,SITE,HOST:PORT")
	}
	return specs, nil
}

// expandPorts returns s, or one server per port if s.Address has a range. The ports of URL count up likewise.
func (s ServerSpec) expandPorts() (servers []ServerSpec, _ error) {
	host, ports, _ := net.SplitHostPort(s.Address)
	firstText, lastText, isRange := strings.Cut(ports, "-")
	if !isRange {
		return []ServerSpec{s}, nil
	}
	first, firstErr := strconv.Atoi(firstText)
	last, lastErr := strconv.Atoi(lastText)
	if firstErr != nil || lastErr != nil || last < first || last-first >= maxServersPerHost || last > math.MaxUint16 {
		return nil, fmt.Errorf("the ports of %s are %q, expected FIRST-LAST with at most %d ports",
			s.Name, ports, maxServersPerHost)
	}
	if _, err := addToPort(s.URL, 1); s.URL != "" && err != nil {
		return nil, fmt.Errorf("the URL of %s is %q, expected one that ends with the first server's port", s.Name, s.URL)
	}
	for port := first; port <= last; port++ {
		server := s
		server.Name = overlay.FormatServerName(s.Name, port)
		servers = append(servers, server)
	}
	return MoveServers(servers, net.JoinHostPort(host, strconv.Itoa(first)), s.URL)
}

// RestrictAuthority gives the whole CA key to the named servers, and nothing to the others. "none" names no server.
func RestrictAuthority(servers []ServerSpec, names []string) error {
	for _, name := range names {
		isListed := slices.ContainsFunc(servers, func(server ServerSpec) bool { return server.Name == name })
		if name != "none" && !isListed {
			return fmt.Errorf("server %q is to get the CA key, but is not in the list of servers", name)
		}
	}
	for index := range servers {
		isNamed := slices.Contains(names, servers[index].Name)
		servers[index].HoldsAuthority, servers[index].OmitsAuthority = isNamed, !isNamed
	}
	return nil
}

// MoveServers gives the first server address and baseURL, and the others the following ports. An empty one is kept.
func MoveServers(servers []ServerSpec, address, baseURL string) (moved []ServerSpec, err error) {
	for index, server := range servers {
		if address != "" {
			server.Address, err = addToPort(address, index)
		}
		if baseURL != "" && err == nil {
			server.URL, err = addToPort(baseURL, index)
		}
		if err != nil {
			return nil, err
		}
		moved = append(moved, server)
	}
	return moved, nil
}

// addToPort adds offset to the port with which an address or a URL ends.
func addToPort(text string, offset int) (string, error) {
	if offset == 0 {
		return text, nil
	}
	separatorIndex := strings.LastIndexByte(text, ':') + 1
	port, err := strconv.Atoi(text[separatorIndex:])
	if err != nil {
		return "", fmt.Errorf("%q does not end with the first server's port", text)
	}
	return text[:separatorIndex] + strconv.Itoa(port+offset), nil
}
