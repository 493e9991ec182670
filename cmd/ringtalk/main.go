// Command ringtalk is the Ringtalk server, its administration client and its test tools.
package main

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// rootCommand receives each subcommand from the init function of the file that defines it.
var rootCommand = &cobra.Command{
	Use:           "ringtalk",
	Short:         "Push-to-talk network with replicated floor control",
	SilenceUsage:  true,
	SilenceErrors: true,
}

// errViolation makes the process exit with status 1. Every other error gives status 2.
var errViolation = errors.New("a promise was violated")

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// After the first signal the default action applies again, so a second one ends the process.
	context.AfterFunc(ctx, stop)
	err := checkRepeatedFlags(rootCommand, os.Args[1:])
	if err == nil {
		err = rootCommand.ExecuteContext(ctx)
	}
	if err == nil {
		return
	}
	fmt.Fprintln(os.Stderr, "ringtalk:", err)
	if _, isUntrusted := errors.AsType[x509.UnknownAuthorityError](err); isUntrusted {
		fmt.Fprintln(os.Stderr, "Pass the overlay's tls-ca.pem with --tls-ca or RINGTALK_TLS_CA.")
	}
	if errors.Is(err, errViolation) {
		os.Exit(1)
	}
	os.Exit(2)
}
