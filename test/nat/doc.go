// Package nat tests the system behind the NAT and the packet queues of Linux, in network namespaces that the test creates.
package nat
