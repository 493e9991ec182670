package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/sim"
)

// The handset's parents reach only the followers, which forward its requests to the controller.
func TestPressIsGrantedWhileItsParentsCannotReachTheController(t *testing.T) {
	f := startGroupOnLinks(t, sim.Config{ServerCount: 45, HandsetLink: wideAreaLink, SiteDelay: 15 * time.Millisecond}, 100)
	controller := f.FindController(f.group)
	require.Len(t, f.listFanoutOnlyServers(), 3)
	for _, server := range f.ListFanoutServers(f.group) {
		f.CutLinksWithoutDetours(controller, server)
	}
	f.RunFor(3 * time.Second)
	require.Equal(t, controller, f.FindController(f.group))
	f.requireBurstSurvives(f.members[0], 0, time.Second, func() {})
}
