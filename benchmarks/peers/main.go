// Command peers measures the server CPU time per delivered frame of Ringtalk, mumble-server,
// nats-server and a bare sendmmsg loop under the same load. See docs/cost.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"ringtalk/benchmarks/peers/systems/bare"
)

func main() {
	if err := runProgram(); err != nil && !errors.Is(err, flag.ErrHelp) {
		fmt.Fprintln(os.Stderr, "peers:", err)
		os.Exit(1)
	}
}

func runProgram() error {
	if bare.IsServerProcess() {
		return bare.RunServer()
	}
	selected, err := parseOptions(os.Args[1:])
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	results, err := runBenchmark(ctx, selected, os.Stderr)
	if len(results.Rows) == 0 {
		return err
	}
	// The completed measurements are reported even if another one failed.
	err = errors.Join(err, results.writeTable(os.Stdout))
	if selected.jsonPath != "" {
		err = errors.Join(err, results.writeJSON(selected.jsonPath))
	}
	return err
}
