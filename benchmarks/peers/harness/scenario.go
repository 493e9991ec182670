// Package harness is the part of the side-by-side benchmark that all systems share: the group
// shapes, the payloads and their verification, the talkers' schedule and the CPU accounting.
package harness

import (
	"fmt"
	"net/netip"
	"strconv"
	"strings"
)

// maxClientCount keeps client addresses within 127.1.0.0/16.
const maxClientCount = 60_000

// Shape is a set of equal groups. The first member of each group talks and the others listen.
type Shape struct {
	GroupCount int
	// GroupSize includes the talker.
	GroupSize int
}

// ParseShape parses "GROUPSxMEMBERS", for example "100x10".
func ParseShape(text string) (Shape, error) {
	countText, sizeText, _ := strings.Cut(text, "x")
	groupCount, countErr := strconv.Atoi(countText)
	groupSize, sizeErr := strconv.Atoi(sizeText)
	if countErr != nil || sizeErr != nil || groupCount < 1 || groupSize < 2 || groupSize > maxClientCount/groupCount {
		return Shape{}, fmt.Errorf("invalid shape %q: expected GROUPSxMEMBERS with at least 2 members and at most %d clients",
			text, maxClientCount)
	}
	return Shape{GroupCount: groupCount, GroupSize: groupSize}, nil
}

// String returns the form that ParseShape accepts.
func (s Shape) String() string { return fmt.Sprintf("%dx%d", s.GroupCount, s.GroupSize) }

// Scenario is what one measurement asks of a system.
type Scenario struct {
	Shape
	// FramesPerDatagram is how many consecutive frames a talker sends in one message.
	FramesPerDatagram int
	// Executable is the path of the system's server program.
	Executable string
	// Directory is an empty directory for the system's configuration, data and logs.
	Directory string
	// ServerCores are the CPUs that all server processes of the system share.
	ServerCores []int
	// Clients holds the members of group 0, then those of group 1, and so on.
	Clients []*Client
}

// Client describes one group member and records what it receives.
type Client struct {
	Recorder
	Index      int
	GroupIndex int
	IsTalker   bool
	// Address is the client's own loopback address, to which it binds its sockets.
	Address netip.Addr
}

// CreateClients returns the clients of the shape, for Scenario.Clients.
func (s Shape) CreateClients() []*Client {
	clients := make([]*Client, s.GroupCount*s.GroupSize)
	for index := range clients {
		groupIndex := index / s.GroupSize
		clients[index] = &Client{
			Recorder:   Recorder{expectedGroup: uint32(groupIndex)},
			Index:      index,
			GroupIndex: groupIndex,
			IsTalker:   index%s.GroupSize == 0,
			Address:    netip.AddrFrom4([4]byte{127, 1, byte(index / 250), byte(1 + index%250)}),
		}
	}
	return clients
}
