package scenario

import (
	"slices"
	"testing"
	"time"

	"ringtalk/internal/netem"
	"ringtalk/internal/sim"
)

// overloadServer adds 20 ms of queueing in each direction per second, until frames would expire in it.
func (f *fixture) overloadServer(server *sim.Server) {
	for step := range 150 {
		server.SetLink(netem.Profile{Delay: time.Duration(step) * 2 * time.Millisecond})
		f.RunFor(100 * time.Millisecond)
	}
}

func TestTalkerLeavesAReplicaThatFallsBehind(t *testing.T) {
	f := startSmallGroup(t)
	follower := f.ListReplicas(f.group)[1]
	for _, member := range f.members[:3] {
		if member.Site() == follower.Site() {
			f.startTalking(member)
		}
	}
	f.overloadServer(follower)
	f.requireEveryFrame()
}

func TestListenersLeaveAFanoutServerThatFallsBehind(t *testing.T) {
	f := startHotGroup(t)
	f.startTalking(f.members[0])
	f.overloadServer(f.findFanoutServer())
	f.requireEveryFrame()
}

func TestTalkerDoesNotReturnToAReplicaWithSecondsOfJitter(t *testing.T) {
	f := startSmallGroup(t)
	follower := f.ListReplicas(f.group)[1]
	f.startTalking(f.members[slices.IndexFunc(f.members, func(member *sim.Handset) bool { return member.Site() == follower.Site() })])
	for range 4 {
		fault := f.InjectServerFault(sim.ActionDegrade, follower)
		follower.SetLink(netem.Profile{Jitter: time.Second})
		f.RunFor(8 * time.Second)
		fault.End()
		f.RunFor(6 * time.Second)
	}
	f.requirePromises()
}
