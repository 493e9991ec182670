package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/history"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

const (
	fallbackTimeout = 5 * time.Second
	// newGenerationTimeout covers the delay of a sole voter and the wait for old leases.
	newGenerationTimeout = 9 * time.Second
)

// fallbackFixture has a group with members in every site. crews are those of site 0, whose fallback group it uses.
type fallbackFixture struct {
	*fixture
	fallback *sim.Group
	crews    []*sim.Handset
}

func startFallbackFixture(t *testing.T, config sim.Config) *fallbackFixture {
	f := startConfiguredCluster(t, config)
	f.createGroup(false, f.AddHandsets(15, handset.RelayConfig{}))
	return &fallbackFixture{fixture: f, fallback: f.GetFallbackGroup(0), crews: f.ListSiteHandsets(0)}
}

func isInFallback(user *sim.Handset) bool { return user.Core.Fallback().IsActive }

// cutOffSite returns when every crew could talk in the fallback group.
func (f *fallbackFixture) cutOffSite() *sim.Fault {
	f.t.Helper()
	cut, startTime := f.CutOffSite(0), f.Now()
	f.requireWithin(fallbackTimeout-time.Second, func() bool {
		return !slices.ContainsFunc(f.crews, func(crew *sim.Handset) bool { return !isInFallback(crew) })
	})
	f.t.Logf("all crews are in fallback after %v", f.Now()-startTime)
	f.RunFor(500 * time.Millisecond)
	return cut
}

// requireBurst lets the first crew talk, and requires that the others hear all of it.
func (f *fallbackFixture) requireBurst(grantTimeout time.Duration) *sim.Press {
	f.t.Helper()
	var playedBefore []int
	for _, crew := range f.crews {
		playedBefore = append(playedBefore, crew.PlayedFrames)
	}
	press := f.crews[0].PressButton(f.fallback, sim.PressConfig{Duration: time.Second})
	f.requireWithin(grantTimeout, press.IsGranted)
	f.RunFor(2 * time.Second)
	for index, crew := range f.crews[1:] {
		require.Equal(f.t, press.FrameCount, crew.PlayedFrames-playedBefore[index+1], crew.Name())
	}
	return press
}

func (f *fallbackFixture) listVoters() []string {
	var names []string
	for _, voter := range f.ListReplicas(f.fallback) {
		names = append(names, voter.Name())
	}
	return names
}

// waitForPlacement requires that the voters become servers of site 0, as many as it has.
func (f *fallbackFixture) waitForPlacement() {
	f.t.Helper()
	f.requireWithin(30*time.Second, func() bool {
		servers, descriptor := f.ListSiteServers(0), f.LocateRange(f.GetRangeID(f.fallback))
		voters := slices.DeleteFunc(f.ListReplicas(f.fallback), func(voter *sim.Server) bool {
			return !slices.Contains(servers, voter)
		})
		return len(voters) == min(len(servers), 3) && len(descriptor.Replicas) == len(voters)
	})
}

func (f *fallbackFixture) runOperation(server *sim.Server, start func(*replica.Host, func(error))) (err error) {
	isDone := false
	server.Call(func() { start(server.Node.Host, func(result error) { err, isDone = result, true }) })
	f.requireWithin(10*time.Second, func() bool { return isDone })
	return err
}

func (f *fallbackFixture) pinRange(server *sim.Server) error {
	return f.runOperation(server, func(host *replica.Host, done func(error)) {
		host.PinRange(workload.FormatSiteName(0), done)
	})
}

func (f *fallbackFixture) recoverRange() error {
	return f.runOperation(f.Servers[1], func(host *replica.Host, done func(error)) {
		host.ForceRecovery(f.GetRangeID(f.fallback), false, func(_ replica.RecoveryReport, err error) { done(err) })
	})
}

func TestCrewsOfASiteThatIsAloneTalkInItsFallbackGroup(t *testing.T) {
	for _, serverCount := range []int{3, 6, 15} {
		t.Run(fmt.Sprint(serverCount, " servers"), func(t *testing.T) {
			f := startFallbackFixture(t, sim.Config{ServerCount: serverCount, RangeCount: 16, HasFallbackGroups: true})
			isStored := false
			f.crews[0].OnEvent = func(event handset.Event) {
				isStored = isStored || event.Type == handset.EventBurstStored
			}
			cut := f.cutOffSite()
			press := f.requireBurst(500 * time.Millisecond)
			f.RunFor(90 * time.Second) // Each side reports the other as failed.
			f.requireBurst(500 * time.Millisecond)
			require.False(t, isStored, "one site has no second copy")

			cut.End()
			f.requireWithin(fallbackTimeout, func() bool { return !slices.ContainsFunc(f.Handsets, isInFallback) })
			f.requireWithin(20*time.Second, func() bool { return isStored })
			f.RunFor(20 * time.Second)
			stores := f.ListStorageServers(f.fallback.Name, press.Token, press.FrameCount)
			isInOtherSite := func(store *sim.Server) bool { return store.Site() != stores[0].Site() }
			require.True(t, slices.ContainsFunc(stores, isInOtherSite))
			require.Zero(t, f.crews[0].Core.Fallback())
			require.NoError(t, f.VerifyBurst(f.group))
			f.waitForPlacement()
			f.requirePromises()
		})
	}
}

// With five sites, or without a group, a handset may have no parent in its own site.
func TestCrewsWithoutAParentInTheirSiteEnterFallbackInTime(t *testing.T) {
	for _, siteCount := range []int{3, 5} {
		t.Run(fmt.Sprint(siteCount, " sites"), func(t *testing.T) {
			f := startFallbackFixture(t, sim.Config{ServerCount: 20, SiteCount: siteCount, RangeCount: 32, HasFallbackGroups: true})
			for index := range 20 {
				f.crews = append(f.crews, f.AddHandset(sim.HandsetConfig{Name: fmt.Sprint("idle-", index)}))
			}
			f.RunFor(time.Second) // This precedes the first refresh of a registration.
			f.cutOffSite()
			f.requireBurst(time.Second)
		})
	}
}

func TestHandsetThatReachesOtherSitesStaysInItsGroups(t *testing.T) {
	f := startFallbackFixture(t, sim.Config{ServerCount: 9, RangeCount: 32, HasFallbackGroups: true})
	for _, member := range f.members {
		member.OnEvent = func(event handset.Event) { require.NotEqual(t, handset.EventFallbackChanged, event.Type) }
	}
	f.InjectServerFault(workload.ActionIsolate, f.ListSiteServers(0)...)
	f.RunFor(30 * time.Second)
	require.NoError(t, f.VerifyBurst(f.group))
}

func TestGroupThatKeepsItsMajorityInTwoSitesIsNotReplaced(t *testing.T) {
	f := startFallbackFixture(t, sim.Config{ServerCount: 6, SiteCount: 2, RangeCount: 16, HasFallbackGroups: true})
	f.CutOffSite(0)
	f.RunFor(fallbackTimeout)
	for _, member := range f.members {
		localVoters := slices.DeleteFunc(f.ListReplicas(f.group), func(voter *sim.Server) bool {
			return voter.Site() != member.Site()
		})
		require.True(t, isInFallback(member))
		require.Equal(t, len(localVoters) == 2, slices.Contains(member.Core.Fallback().AvailableGroups, f.group.Name))
	}
}

func TestHandsetThatStartsDuringTheCutEntersFallback(t *testing.T) {
	f := startFallbackFixture(t, sim.Config{ServerCount: 3, HasFallbackGroups: true})
	restart := f.InjectHandsetFault(workload.ActionKill, f.crews[1])
	f.CutOffSite(0)
	f.RunFor(20 * time.Second)
	restart.End()
	f.requireWithin(fallbackTimeout, func() bool { return isInFallback(f.crews[1]) })
	f.RunFor(time.Second)
	f.requireBurst(500 * time.Millisecond)
}

func TestCrewsStayInFallbackWhileARebootedSiteCannotVote(t *testing.T) {
	f := startFallbackFixture(t, sim.Config{ServerCount: 6, RangeCount: 16, HasFallbackGroups: true})
	second := f.InjectServerFault(sim.ActionPowerLoss, f.ListSiteServers(1)...)
	third := f.InjectServerFault(sim.ActionPowerLoss, f.ListSiteServers(2)...)
	f.RunFor(10 * time.Second)
	second.End()
	f.RunFor(10 * time.Second)
	for _, crew := range f.crews {
		require.Equal(t, handset.Fallback{Group: f.fallback.Name, IsActive: true}, crew.Core.Fallback())
	}
	f.requireBurst(500 * time.Millisecond)
	third.End()
	f.requireWithin(fallbackTimeout, func() bool { return !slices.ContainsFunc(f.Handsets, isInFallback) })
	require.NoError(t, f.VerifyBurst(f.group))
}

func TestSoleVoterStartsANewGenerationOnAnyDisk(t *testing.T) {
	for _, action := range []workload.Action{workload.ActionKill, sim.ActionPowerLoss, workload.ActionRollback} {
		t.Run(string(action), func(t *testing.T) {
			f := startFallbackFixture(t, sim.Config{ServerCount: 3, HasFallbackGroups: true})
			cut := f.cutOffSite()
			f.Servers[0].SaveDiskCopy()
			held := f.crews[1].PressButton(f.fallback, sim.PressConfig{})
			f.requireWithin(time.Second, held.IsGranted)
			f.InjectServerFault(action, f.Servers[0]).End()
			f.RunFor(fallbackTimeout)
			require.True(t, held.IsEnded())
			require.Greater(t, f.requireBurst(newGenerationTimeout-fallbackTimeout).Token, held.Token)
			cut.End()
			f.requireWithin(30*time.Second, f.AreServersReady)
		})
	}
}

func TestSoleVoterRebuildsItsGroupOnTheDiskOfAnEarlierGeneration(t *testing.T) {
	for _, action := range []workload.Action{workload.ActionWipe, workload.ActionRollback} {
		t.Run(string(action), func(t *testing.T) { requireRebuildAfter(t, action) })
	}
}

func requireRebuildAfter(t *testing.T, action workload.Action) {
	f := startFallbackFixture(t, sim.Config{ServerCount: 3, HasFallbackGroups: true})
	cut := f.cutOffSite()
	first := f.requireBurst(time.Second)
	cut.End()
	f.RunFor(20 * time.Second)
	f.InjectServerFault(action, f.Servers[0]).End()
	f.RunFor(30 * time.Second)
	f.cutOffSite()
	require.Greater(t, f.requireBurst(time.Second).Token, first.Token)
}

func TestRevocationAppliesToTheFallbackGroup(t *testing.T) {
	f := startFallbackFixture(t, sim.Config{ServerCount: 9, RangeCount: 32, HasFallbackGroups: true})
	revoke := func(user *sim.Handset) (outcome *directory.Outcome) {
		f.RevokeHandset(f.Servers[1], user, func(result directory.Outcome) { outcome = &result })
		f.requireWithin(5*time.Second, func() bool { return outcome != nil })
		require.NoError(t, outcome.Err)
		return outcome
	}
	early, late := f.crews[4], f.crews[3]
	require.Empty(t, revoke(early).UnconfirmedFallbackGroups)
	f.BeginRestriction(history.ActionExclude, early.Name(), "")
	f.crews = f.crews[:4]
	cut := f.cutOffSite()
	early.JoinGroup(f.fallback)
	require.Equal(t, []string{f.fallback.Name}, revoke(late).UnconfirmedFallbackGroups)
	f.requireBurst(time.Second)
	require.Zero(t, early.PlayedFrames)
	refused := early.PressButton(f.fallback, sim.PressConfig{Duration: time.Second})
	f.requireWithin(3*time.Second, refused.IsEnded)
	require.Zero(t, refused.Token)

	f.RunFor(90 * time.Second)
	cut.End()
	f.crews[0].PressButton(f.fallback, sim.PressConfig{Duration: 10 * time.Second})
	f.RunFor(fallbackTimeout)
	playedCount, otherCount := late.PlayedFrames, f.crews[1].PlayedFrames
	f.RunFor(4 * time.Second)
	require.Equal(t, playedCount, late.PlayedFrames)
	require.Greater(t, f.crews[1].PlayedFrames, otherCount)
}

func TestHandsetThatIsReceiveOnlyEverywhereOnlyListensInTheFallbackGroup(t *testing.T) {
	for _, serverCount := range []int{3, 15} {
		t.Run(fmt.Sprint(serverCount, " servers"), func(t *testing.T) {
			f := startFallbackFixture(t, sim.Config{ServerCount: serverCount, RangeCount: 16, HasFallbackGroups: true})
			trainee, lineman := f.crews[1], f.crews[0]
			f.changeGroup(directory.GroupChange{Members: []directory.MemberSpec{
				{Name: trainee.Name(), ReceiveOnly: true}, {Name: lineman.Name(), ReceiveOnly: true},
			}})
			_, err := f.CreateGroup("second", false, []*sim.Handset{lineman})
			require.NoError(t, err)
			f.RunFor(2 * time.Second)
			f.cutOffSite()
			f.requireBurst(500 * time.Millisecond)
			refused := trainee.PressButton(f.fallback, sim.PressConfig{})
			f.requireWithin(500*time.Millisecond, refused.IsEnded)
			require.Equal(t, handset.ReasonReceiveOnly, refused.Reason)
		})
	}
}

func TestRunningOverlayFoundsAFallbackGroupOnce(t *testing.T) {
	f := startFallbackFixture(t, sim.Config{ServerCount: 9, RangeCount: 32})
	var refusal handset.Reason
	stranger := f.AddHandset(sim.HandsetConfig{Name: "stranger", Site: 1})
	stranger.OnEvent = func(event handset.Event) {
		if event.Type == handset.EventJoinRefused {
			refusal = event.Reason
		}
	}
	stranger.JoinGroup(f.fallback)
	f.requireWithin(3*time.Second, func() bool { return refusal == handset.ReasonNoSuchGroup })

	silent := f.ListSiteServers(0)[2]
	pause := f.InjectServerFault(workload.ActionPause, silent)
	require.ErrorContains(t, f.pinRange(f.Servers[1]), silent.Name()+" did not answer")
	require.Empty(t, f.listVoters())
	pause.End()
	f.RunFor(10 * time.Second)

	generations := map[uint64]bool{}
	f.OnRangeChange = func(server *sim.Server, rangeID wire.RangeID) {
		if local := server.Node.Host.GetRange(rangeID); local != nil && rangeID.IsPinned() {
			generations[local.Generation()] = true
		}
	}
	for _, server := range f.Servers {
		server.Call(func() { server.Node.Host.PinRange(workload.FormatSiteName(0), func(error) {}) })
	}
	require.NoError(t, f.pinRange(f.Servers[1]))
	f.waitForPlacement()
	require.Len(t, generations, 1)
	f.RunFor(5 * time.Second)
	f.cutOffSite()
	f.requireBurst(time.Second)
}

func TestFallbackGroupFollowsTheServersOfItsSite(t *testing.T) {
	f := startFallbackFixture(t, sim.Config{ServerCount: 7, RangeCount: 16, HasFallbackGroups: true})
	for _, server := range f.ListSiteServers(0) {
		f.requireWithin(time.Minute, f.DrainServer(server).IsEnded)
	}
	_, addition := f.AddServer(0)
	f.requireWithin(time.Minute, addition.IsEnded)
	f.requireServiceInACut()
	_, addition = f.AddServer(0)
	f.requireWithin(time.Minute, addition.IsEnded)
	f.requireServiceInACut()
}

// requireServiceInACut requires that the crews talk in the group that suits the present servers of their site.
func (f *fallbackFixture) requireServiceInACut() {
	f.t.Helper()
	f.fallback = f.GetFallbackGroup(0)
	f.waitForPlacement()
	f.RunFor(30 * time.Second)
	cut := f.cutOffSite()
	require.Equal(f.t, f.fallback.Name, f.crews[0].Core.Fallback().Group)
	f.requireBurst(time.Second)
	cut.End()
	f.RunFor(20 * time.Second)
}

func TestDiskOfAFormerSoleServerGrantsNoFloorThatTheLaterServersGrant(t *testing.T) {
	for name, isDrained := range map[string]bool{"the site has grown": false, "the server was replaced": true} {
		t.Run(name, func(t *testing.T) {
			f := startFallbackFixture(t, sim.Config{ServerCount: 3, HasFallbackGroups: true})
			first, groups := f.Servers[0], []*sim.Group{f.fallback}
			f.requireServiceInACut()
			first.SaveDiskCopy()
			for range 2 {
				_, addition := f.AddServer(0)
				f.requireWithin(time.Minute, addition.IsEnded)
			}
			require.NoError(t, f.pinRange(f.Servers[1]))
			f.requireServiceInACut()
			if groups = append(groups, f.fallback); isDrained {
				first.Call(func() { first.Node.Overlay.RequestDrain(true) })
				f.requireWithin(time.Minute, first.Node.Host.IsDrained)
			}

			near, far := f.crews[0], f.crews[1]
			f.InjectPartition([]*sim.Server{first}, []*sim.Handset{near})
			f.InjectServerFault(workload.ActionRollback, first).End()
			f.RunFor(20 * time.Second)
			for index, group := range groups {
				near.JoinGroup(group)
				far.JoinGroup(group)
				nearPress, farPress := near.PressButton(group, sim.PressConfig{}), far.PressButton(group, sim.PressConfig{})
				f.RunFor(5 * time.Second)
				require.Equal(t, index == 0, nearPress.IsGranted(), group.Name)
				require.Equal(t, index == 1, farPress.IsGranted(), group.Name)
			}
		})
	}
}

func TestRecoveryOfAFallbackGroupNeedsEveryServerOfItsSite(t *testing.T) {
	f := startFallbackFixture(t, sim.Config{ServerCount: 9, RangeCount: 32, HasFallbackGroups: true})
	require.ErrorIs(t, f.recoverRange(), replica.ErrRangeAvailable)
	cut := f.cutOffSite()
	first := f.requireBurst(time.Second)
	require.ErrorIs(t, f.recoverRange(), replica.ErrPinningRefused)
	cut.End()
	f.RunFor(20 * time.Second)

	f.InjectServerFault(workload.ActionWipe, f.ListSiteServers(0)...).End()
	f.requireWithin(time.Minute, f.AreServersReady)
	require.NoError(t, f.recoverRange())
	f.RunFor(10 * time.Second)
	f.waitForPlacement()
	f.cutOffSite()
	require.Greater(t, f.requireBurst(time.Second).Token, first.Token)
}

func TestRebootedServerOfTwoLeavesTheRebuildToTheOperator(t *testing.T) {
	f := startFallbackFixture(t, sim.Config{ServerCount: 6, RangeCount: 16, HasFallbackGroups: true})
	servers := f.ListSiteServers(0)
	reboot := f.InjectServerFault(sim.ActionPowerLoss, servers[0])
	f.InjectServerFault(workload.ActionWipe, servers[1]).End()
	reboot.End()
	f.RunFor(20 * time.Second)
	cut := f.CutOffSite(0)
	f.RunFor(fallbackTimeout)
	for _, crew := range f.crews {
		require.NotEqual(t, f.fallback.Name, crew.Core.Fallback().Group, "a group without a majority is offered")
	}
	cut.End()
	f.RunFor(10 * time.Second)
	require.NoError(t, f.recoverRange())
	f.requireServiceInACut()
}
