package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"
)

// surviveLostOutput keeps a service running when the reader of its log exits (SIGPIPE), or its terminal closes or a log
// rotation asks for a reload (SIGHUP). Unlike signal.Ignore, it leaves child processes the default actions.
func surviveLostOutput() {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE, syscall.SIGHUP)
}

// cancelOnHangup returns a context that ends with SIGHUP, unless the process runs under nohup.
func cancelOnHangup(ctx context.Context) (context.Context, context.CancelFunc) {
	if signal.Ignored(syscall.SIGHUP) {
		return context.WithCancel(ctx)
	}
	return signal.NotifyContext(ctx, syscall.SIGHUP)
}
