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

// AddHandset is client.Loop.AddHandset with a full port configuration. Package client sets it.
// loop is a *client.Loop, config a client.Config, and inline a *client.InlineHandset.
var AddHandset func(loop, config any, port eventloop.PortConfig) (inline any, parts Parts, err error)

// StartLoop is client.StartLoop with a full loop configuration. Package client sets it. loop is a *client.Loop.
var StartLoop func(config eventloop.Config) (loop any, err error)
