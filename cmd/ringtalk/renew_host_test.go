package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestRenewServerAcceptsAHostName(t *testing.T) {
	s := startOperatorShell(t)
	s.runCommand(0, "enroll-server large,site-1,127.0.0.1:9-10"+s.getOverlayFlag())
	output := s.runCommand(0, "authority renew-server large"+s.getOverlayFlag())
	assert.Equal(t, 2, strings.Count(output, "Wrote new key files"))
	assert.Contains(t, output, "large.port9")
	assert.Contains(t, output, "large.port10")
	assert.NotContains(t, s.runCommand(2, "authority renew-server large unknown"+s.getOverlayFlag()), "Wrote")
}
