package main

import (
	"fmt"
	"strings"

	"ringtalk/benchmarks/peers/harness"
	"ringtalk/benchmarks/peers/systems/bare"
	"ringtalk/benchmarks/peers/systems/mumble"
	"ringtalk/benchmarks/peers/systems/nats"
	"ringtalk/benchmarks/peers/systems/ringtalk"
)

// The names of the systems that others are compared with.
const (
	systemSendmmsg = "sendmmsg"
	systemMumble   = "mumble"
	systemNATS     = "nats"
)

// adaptiveFramesPerDatagram is what Ringtalk's default packetization reaches on loopback.
const adaptiveFramesPerDatagram = 4

// system is a server program in one configuration.
type system struct {
	name    string
	prepare harness.PrepareFunc
	deploy  harness.DeployFunc
	// minGroupSize excludes shapes with smaller groups, for which the configuration has no effect.
	minGroupSize int
	// hasFixedPacketization means that the clients read FramesPerDatagram only when they connect.
	hasFixedPacketization bool
	// isAdaptive means that the clients choose the packetization. The system is measured only with
	// the others at adaptiveFramesPerDatagram.
	isAdaptive bool
}

var allSystems = []system{
	{name: systemSendmmsg, prepare: bare.PrepareProgram, deploy: bare.Deploy},
	{name: systemMumble, prepare: mumble.PrepareProgram, deploy: mumble.Deploy},
	{name: systemNATS, prepare: nats.PrepareProgram, deploy: nats.Deploy},
	newRingtalkSystem("ringtalk", ringtalk.Variant{}, 0),
	newRingtalkSystem("ringtalk-adaptive", ringtalk.Variant{IsAdaptive: true}, 0),
	newRingtalkSystem("ringtalk-home", ringtalk.Variant{UsesHomeServer: true}, 0),
	newRingtalkSystem("ringtalk-relays", ringtalk.Variant{UsesRelays: true}, ringtalk.MinRelayedGroupSize),
}

func newRingtalkSystem(name string, variant ringtalk.Variant, minGroupSize int) system {
	return system{
		name: name, prepare: ringtalk.PrepareProgram, deploy: variant.Deploy,
		minGroupSize: minGroupSize, hasFixedPacketization: true, isAdaptive: variant.IsAdaptive,
	}
}

func findSystem(name string) (system, error) {
	for _, candidate := range allSystems {
		if candidate.name == name {
			return candidate, nil
		}
	}
	return system{}, fmt.Errorf("unknown system %q: expected one of %s", name, formatSystemNames())
}

func formatSystemNames() string {
	names := make([]string, len(allSystems))
	for index, candidate := range allSystems {
		names[index] = candidate.name
	}
	return strings.Join(names, ",")
}
