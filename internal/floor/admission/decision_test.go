package admission

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/wire"
)

func TestGatewaysBlockABurstOnlyIfMostOfItLacksRoom(t *testing.T) {
	replica, fanout := Cost{Server: wire.ID{1}, DatagramRate: 100}, Cost{Server: wire.ID{2}, DatagramRate: 100}
	small := Cost{Server: wire.ID{3}, DatagramRate: 65, IsGateway: true}
	large := Cost{Server: wire.ID{4}, DatagramRate: 250, IsGateway: true}
	costs := []Cost{replica, fanout, small, large}
	for name, test := range map[string]struct{ full, expected []Cost }{
		"one gateway":                         {full: []Cost{large}},
		"a fan-out server":                    {full: []Cost{fanout, small}, expected: []Cost{fanout}},
		"gateways with most of the listeners": {full: []Cost{small, large}, expected: []Cost{small, large}},
	} {
		hasRoom := func(cost Cost) bool { return !slices.Contains(test.full, cost) }
		assert.ElementsMatch(t, test.expected, listBlockingServers(costs, hasRoom), name)
	}
}
