package client

import (
	"ringtalk/internal/handset/testhook"
	"ringtalk/internal/network/eventloop"
)

// TestHooks is for this module's load generator. Other modules cannot construct the hooks' arguments.
func TestHooks() testhook.Hooks[Loop, Config, InlineHandset] {
	return testhook.Hooks[Loop, Config, InlineHandset]{
		StartLoop: startLoop, AddHandset: (*Loop).addImpairedHandset,
		Listen: func(l *Loop, port eventloop.PortConfig) (*eventloop.Port, error) { return l.events.Listen(port) },
	}
}

func (l *Loop) addImpairedHandset(config Config, port eventloop.PortConfig) (*InlineHandset, testhook.Parts, error) {
	config.DisableFallback = true // A tunnel would bypass the port's impairment.
	inline, err := l.addHandset(config, port, l.loadStates)
	if err != nil {
		return nil, testhook.Parts{}, err
	}
	return inline, testhook.Parts{Core: inline.core, Port: inline.port}, nil
}
