// Package testhook lets the load generator inject faults into the handsets of package client,
// whose public API has no such controls.
package testhook

import (
	"ringtalk/internal/handset"
	"ringtalk/internal/network/eventloop"
)

// Parts are the components of a client.InlineHandset.
type Parts struct {
	Core *handset.Handset
	Port *eventloop.Port
}

// Hooks is the result of client.TestHooks. The type parameters stand for types of client, which imports this package.
type Hooks[Loop, Config, InlineHandset any] struct {
	// StartLoop is client.StartLoop with a full loop configuration.
	StartLoop func(eventloop.Config) (*Loop, error)
	// AddHandset is client.Loop.AddHandset with a full port configuration.
	AddHandset func(*Loop, Config, eventloop.PortConfig) (*InlineHandset, Parts, error)
	// Listen opens a port for another machine than a handset. Call it on the loop's goroutine.
	Listen func(*Loop, eventloop.PortConfig) (*eventloop.Port, error)
}
