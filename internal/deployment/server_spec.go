package deployment

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"unicode"

	"ringtalk/internal/network/httpapi"
)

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
// and '#' starts a comment.
func ParseServerList(text string) ([]ServerSpec, error) {
	var specs []ServerSpec
	for index, line := range strings.Split(text, "\n") {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.FieldsFunc(line, func(character rune) bool { return character == ',' || unicode.IsSpace(character) })
		switch len(fields) {
		case 0:
		case 3, 4:
			fields = append(fields, "")
			specs = append(specs, ServerSpec{Name: fields[0], Site: fields[1], Address: fields[2], URL: fields[3]})
		default:
			return nil, fmt.Errorf("line %d is %q, expected NAME SITE HOST:PORT [URL]", index+1, line)
		}
	}
	if len(specs) == 0 {
		return nil, errors.New("no server is given; expected at least one NAME,SITE,HOST:PORT")
	}
	return specs, nil
}

// RestrictAuthority gives the whole CA key to the named servers, and nothing to the others. "none" names no server.
func RestrictAuthority(servers []ServerSpec, names []string) error {
	for _, name := range names {
		if name != "none" && !slices.ContainsFunc(servers, func(server ServerSpec) bool { return server.Name == name }) {
			return fmt.Errorf("server %q is to get the CA key, but is not in the list of servers", name)
		}
	}
	for index := range servers {
		isNamed := slices.Contains(names, servers[index].Name)
		servers[index].HoldsAuthority, servers[index].OmitsAuthority = isNamed, !isNamed
	}
	return nil
}
