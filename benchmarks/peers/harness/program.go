package harness

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
)

// Program is the server executable of a system.
type Program struct {
	Path string
	// Version is empty for a program that is built from this repository.
	Version string
}

// PrepareFunc finds a system's server program, or builds it into buildDirectory.
type PrepareFunc func(ctx context.Context, buildDirectory string) (Program, error)

// RunCommand runs a program to completion and returns its standard output without surrounding space.
func RunCommand(ctx context.Context, name string, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, name, arguments...)
	var standardError strings.Builder
	command.Stderr = &standardError
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s", command, err, standardError.String())
	}
	return strings.TrimSpace(string(output)), nil
}
