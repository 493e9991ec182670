package overlay

import (
	"fmt"
	"strconv"
	"strings"
)

// hostSeparator precedes the port number in the name of a server that was enrolled together with the others of
// its host. Unlike an address, the name is certified, and known before the server first starts.
const hostSeparator = ".port"

// FormatServerName returns the name of the server on one port of a host with several servers.
func FormatServerName(host string, port int) string { return fmt.Sprint(host, hostSeparator, port) }

// ParseHostName returns the host of a name that FormatServerName returned, or else "".
func ParseHostName(serverName string) string {
	index := strings.LastIndex(serverName, hostSeparator)
	if index < 0 {
		return ""
	}
	if _, err := strconv.ParseUint(serverName[index+len(hostSeparator):], 10, 16); err != nil {
		return ""
	}
	return serverName[:index]
}

// SharesHost reports whether both servers were enrolled for one host, or else have the same site and IP address.
func (m *Member) SharesHost(other *Member) bool {
	if ParseHostName(m.Name) != "" && ParseHostName(other.Name) != "" {
		return m.sharesHostName(other)
	}
	return m.Site == other.Site && m.Address.IsValid() && m.Address.Addr() == other.Address.Addr()
}

func (m *Member) sharesHostName(other *Member) bool {
	host := ParseHostName(m.Name)
	return host != "" && host == ParseHostName(other.Name)
}
