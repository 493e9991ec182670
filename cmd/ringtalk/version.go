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
	rootCommand.Version = fmt.Sprintf("%s %s %s/%s", getVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}

func getVersion() string {
	buildInfo, _ := debug.ReadBuildInfo()
	return selectVersion(releaseVersion, cmp.Or(buildInfo, &debug.BuildInfo{}))
}

// selectVersion returns stampedVersion or, if that is empty, the main module's version, which Go derives from the Git
// tag or commit.
func selectVersion(stampedVersion string, buildInfo *debug.BuildInfo) string {
	return cmp.Or(stampedVersion, buildInfo.Main.Version, "(devel)")
}
