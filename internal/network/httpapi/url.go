package httpapi

import "net"

// IsLoopback reports whether the host of a host:port is "localhost" or a loopback IP address.
func IsLoopback(hostPort string) bool {
	host, _, _ := net.SplitHostPort(hostPort)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// GetDefaultURL returns the base URL of a server that is configured with only its UDP host:port: the
// TCP port of the same number, with TLS unless the host is loopback.
func GetDefaultURL(hostPort string) string {
	if IsLoopback(hostPort) {
		return "http://" + hostPort
	}
	return "https://" + hostPort
}
