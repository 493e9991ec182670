package main

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"
)

// releaseVersion is set by deploy/release.sh, with -ldflags "-X main.releaseVersion=VERSION".
var releaseVersion string

func init() {
	if buildInfo, ok := debug.ReadBuildInfo(); ok {
		rootCommand.Version = formatVersion(releaseVersion, buildInfo)
	}
}

// formatVersion returns the version, the Go version and the target platform. If stampedVersion is
// empty, the version is the main module's, which Go derives from the Git tag or commit.
func formatVersion(stampedVersion string, buildInfo *debug.BuildInfo) string {
	version := cmp.Or(stampedVersion, buildInfo.Main.Version, "(devel)")
	return fmt.Sprintf("%s %s %s/%s", version, buildInfo.GoVersion, runtime.GOOS, runtime.GOARCH)
}
