package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/sim"
)

func TestEveryServerChangesEveryRangeWhileTheLinkBetweenTwoSitesIsCut(t *testing.T) {
	f := startConfiguredCluster(t, sim.Config{ServerCount: 9, RangeCount: 16, SiteDelay: 15 * time.Millisecond})
	for _, first := range f.Servers {
		for _, second := range f.Servers {
			if first.Site() == f.Servers[0].Site() && second.Site() == f.Servers[1].Site() {
				f.CutLinksWithoutDetours(first, second)
			}
		}
	}
	for _, server := range f.Servers {
		var changes []directory.GroupChange
		for index := range 32 {
			changes = append(changes, directory.GroupChange{Name: fmt.Sprint("crew-", index), Members: directory.NewMembers(server.Name())})
		}
		_, err := awaitCall(f, server.Call, func(done func(struct{}, error)) {
			server.Node.Directory.ChangeGroups("dana", changes, func(outcomes []directory.Outcome) {
				done(struct{}{}, directory.FindError(outcomes))
			})
		})
		assert.NoError(t, err, server.Name())
	}
}
