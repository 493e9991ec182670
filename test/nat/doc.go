// Package nat tests relays behind the NAT of Linux, in network namespaces that the test creates.
package nat
