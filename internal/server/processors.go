package server

import (
	"os"
	"runtime"
)

// ConfigureProcessors gives a process on a single core a second Go processor. With only one, the
// event loop has to wait through the Go scheduler, and the store's goroutines wait for the loop.
// The environment variable GOMAXPROCS overrides it.
func ConfigureProcessors() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) == 1 {
		runtime.GOMAXPROCS(2)
	}
}
