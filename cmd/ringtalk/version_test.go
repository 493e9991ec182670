package main

import (
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const targetPlatform = runtime.GOOS + "/" + runtime.GOARCH

func TestSelectVersion(t *testing.T) {
	const pseudoVersion = "v0.0.0-20270108120000-857a26d00000+dirty"
	for _, testCase := range []struct{ stampedVersion, moduleVersion, expectedVersion string }{
		{"v1.2.3", pseudoVersion, "v1.2.3"},
		{"", pseudoVersion, pseudoVersion},
		{"", "", "(devel)"},
	} {
		buildInfo := &debug.BuildInfo{Main: debug.Module{Version: testCase.moduleVersion}}
		assert.Equal(t, testCase.expectedVersion, selectVersion(testCase.stampedVersion, buildInfo))
	}
}

// The linker ignores -X for an unknown variable, so only a real build detects a renamed releaseVersion.
func TestVersionFlagPrintsStampedVersion(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "ringtalk")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-ldflags", "-X main.releaseVersion=v1.2.3", "-o", binary, ".").CombinedOutput()
	require.NoError(t, err, "%s", output)
	output, err = exec.CommandContext(t.Context(), binary, "--version").Output()
	require.NoError(t, err)
	assert.Equal(t, "ringtalk version v1.2.3 "+runtime.Version()+" "+targetPlatform+"\n", string(output))
}
