//go:build !linux

package mumble

import "net"

// countUnacknowledgedBytes is unknown here, so only maxPendingBytes and the socket's buffer bound the backlog.
func countUnacknowledgedBytes(*net.TCPConn) (count int64, isKnown bool) { return 0, true }
