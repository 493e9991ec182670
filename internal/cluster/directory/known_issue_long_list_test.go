package directory_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/testing/knownissue"
)

// After a restore of range 0, a server accepts no other server's messages until it has received the whole list.
func TestEnrollmentsInAReplacementOverlayDoNotLengthenTheRevocationList(t *testing.T) {
	const crewCount = 100
	s := startSimulation(t, 1, 0)
	s.markOverlayReplaced()
	for index := range crewCount {
		s.enrollHandset(fmt.Sprint("crew-", index), "crew")
	}
	s.RunFor(2 * time.Second)
	byteCount := len(s.Servers[0].Node.Directory.ExportRevocations())
	knownissue.ExpectFailure(t, "fix-183", func(t knownissue.T) { assert.Less(t, byteCount, crewCount) })
}
