package scenario

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/sim"
)

// beginChangesOfAllReplicas restarts one replica of the only range for restartDuration, and drains the other two.
func (f *fixture) beginChangesOfAllReplicas(random *rand.Rand, restartDuration time.Duration) {
	replicas := f.ListReplicas(f.group)
	random.Shuffle(len(replicas), func(a, b int) { replicas[a], replicas[b] = replicas[b], replicas[a] })
	f.DrainServer(replicas[0])
	f.DrainServer(replicas[1])
	f.RunFor(time.Duration(random.Int64N(int64(500 * time.Millisecond))))
	f.InjectServerFault(sim.ActionRestart, replicas[2]).EndAfter(restartDuration)
}

// A draining server must take a registration that no other server can.
func TestMemberGetsItsProfileWhileAllOfItsServersChange(t *testing.T) {
	t.Parallel()
	seed := findFailingSeed(100, func(seed uint64) bool {
		f := startGroupOfThree(t, sim.Config{Seed: seed, ServerCount: 4, RangeCount: 1, SiteCount: 1, SiteDelay: 15 * time.Millisecond})
		member, random := f.members[0], rand.New(rand.NewPCG(seed, 0))
		spare := f.Servers[slices.IndexFunc(f.Servers, func(server *sim.Server) bool { return !slices.Contains(f.ListReplicas(f.group), server) })]
		f.beginChangesOfAllReplicas(random, 10*time.Second)
		f.RunFor(3 * time.Second)
		f.changeGroupAt(spare, directory.GroupChange{RemovedMembers: []string{member.Name()}})
		return !f.WaitUntil(func() bool { return len(member.Core.Profile().Groups) == 0 }, 3*time.Second)
	})
	assert.Zero(t, seed, "the seed with a late profile")
}
