package client_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/testing/clustertest"
)

const (
	handsetsPerLoop   = 200
	crewsPerGroup     = 50
	allCallFrameCount = 150
)

// district is a dispatcher and crews, each of which has a home group with a talker of its own.
type district struct {
	*testing.B
	cluster      *localcluster.Cluster
	loops        []*client.Loop
	handsetCount int
	// joinCount counts the crews' EventJoined, and wholeCount the all-calls that a crew has played whole.
	joinCount, wholeCount atomic.Int64
}

func (d *district) connect(name string, config client.Config) *client.Handset {
	var err error
	config.Credentials, err = d.cluster.IssueHandset(name, identity.RoleCrew)
	require.NoError(d, err)
	config.Servers, config.AlarmStore = d.cluster.ListAddressStrings(), &client.MemoryAlarmStore{}
	if config.OnEvent == nil {
		config.OnEvent = func(event client.Event) {
			if event.Type == client.EventRefused {
				d.Errorf("the press of %s was refused: %s", name, event.Reason)
			}
		}
	}
	if d.handsetCount%handsetsPerLoop == 0 {
		loop, err := client.StartLoop(client.LoopConfig{CoalesceInterval: 2 * time.Millisecond})
		require.NoError(d, err)
		d.Cleanup(func() { _ = loop.Close() })
		d.loops = append(d.loops, loop)
	}
	d.handsetCount++
	handset, err := d.loops[len(d.loops)-1].Connect(config)
	require.NoError(d, err)
	go func() { _ = handset.Run(d.Context()) }()
	return handset
}

func (d *district) connectCrew(name string) *client.Handset {
	frameCounts := map[uint64]int{}
	return d.connect(name, client.Config{
		OnEvent: func(event client.Event) {
			if event.Type == client.EventJoined {
				d.joinCount.Add(1)
			}
		},
		OnFrame: func(frame client.Frame) {
			if frame.Group != "all-call" {
				return
			}
			if frameCounts[frame.Token]++; frameCounts[frame.Token] == allCallFrameCount {
				d.wholeCount.Add(1)
			}
		},
	})
}

func (d *district) waitUntil(isDone func() bool) {
	require.Eventually(d, isDone, time.Minute, 20*time.Millisecond)
}

// talk sends frameCount frames once the open press in group is granted, and returns the token.
func (d *district) talk(talker *client.Handset, group string, frameCount int) uint64 {
	ticks := time.Tick(client.FrameDuration)
	for sentCount, deadline := 0, time.Now().Add(10*time.Second); sentCount < frameCount; <-ticks {
		if talker.SendFrame(group, make([]byte, 60)) == nil {
			sentCount++
		} else if time.Now().After(deadline) {
			d.Errorf("group %s was not granted", group)
			break
		}
	}
	talker.Release(group)
	return talker.GetHoldEnd(group).Token
}

// BenchmarkAllCallOrder gives an order in a broadcast group while a tenth of the crews' home groups carry speech, and
// then changes every crew's profile. Its times count from the release, and from the start of the request.
func BenchmarkAllCallOrder(b *testing.B) {
	for _, crewCount := range []int{7, 2000} {
		b.Run(fmt.Sprint(crewCount), func(b *testing.B) { runAllCallOrder(b, crewCount) })
	}
}

func runAllCallOrder(b *testing.B, crewCount int) {
	d := &district{B: b, cluster: clustertest.Start(b, localcluster.Config{})}
	admin := d.cluster.Servers()[0].Admin
	changeProfiles := func(changes []directory.HandsetChange) {
		for batch := range slices.Chunk(changes, 1000) {
			_, err := admin.ChangeHandsets(b.Context(), batch)
			require.NoError(b, err)
		}
	}
	groups := []directory.GroupChange{{Name: "all-call", IsBroadcast: new(true), Members: directory.NewMembers("dana")}}
	var profiles []directory.HandsetChange
	for index := range crewCount {
		name, home := fmt.Sprint("crew-", index), fmt.Sprint("home-", index/crewsPerGroup)
		if index%crewsPerGroup == 0 {
			groups = append(groups, directory.GroupChange{Name: home, Members: directory.NewMembers("talker-" + home)})
		}
		groups[0].Members = append(groups[0].Members, directory.MemberSpec{Name: name, ReceiveOnly: true})
		groups[len(groups)-1].Members = append(groups[len(groups)-1].Members, directory.MemberSpec{Name: name})
		profiles = append(profiles, directory.HandsetChange{Name: name, Profile: &directory.Profile{HomeGroup: home}})
	}
	require.NoError(b, admin.PutGroups(b.Context(), groups))
	changeProfiles(profiles)
	dana := d.connect("dana", client.Config{Selection: client.Selection{Selected: "all-call"}})
	var crews, talkers []*client.Handset
	for _, profile := range profiles {
		crews = append(crews, d.connectCrew(profile.Name))
	}
	for index := 1; index < len(groups); index += 10 {
		home := groups[index].Name
		talkers = append(talkers, d.connect("talker-"+home, client.Config{Selection: client.Selection{Selected: home}}))
	}
	d.waitUntil(func() bool { return d.joinCount.Load() >= int64(2*crewCount) })
	time.Sleep(15 * time.Second) // The servers' measured load decays after the mass connection.

	for _, talker := range talkers {
		home := talker.Selection().Selected
		_, err := talker.Press(home, client.PriorityNormal)
		require.NoError(b, err)
		go d.talk(talker, home, allCallFrameCount+50)
	}
	time.Sleep(500 * time.Millisecond)
	_, err := dana.PressOrder("all-call")
	require.NoError(b, err)
	token := d.talk(dana, "all-call", allCallFrameCount)
	receiptDelay, status := time.Duration(0), client.OrderStatus{}
	for releasedAt := time.Now(); receiptDelay < 10*time.Second; time.Sleep(100 * time.Millisecond) {
		status, err = dana.FetchOrderStatus(b.Context(), "all-call", token)
		require.NoError(b, err)
		receiptDelay = time.Since(releasedAt)
		if status.HeardCount > 0 && int64(status.HeardCount) == d.wholeCount.Load() {
			break
		}
	}

	start := time.Now()
	for _, change := range profiles {
		change.Profile.IsSelectionLocked = true
	}
	changeProfiles(profiles)
	d.waitUntil(func() bool {
		crews = slices.DeleteFunc(crews, func(crew *client.Handset) bool { return crew.Selection().Assigned.IsLocked })
		return len(crews) == 0
	})
	b.ReportMetric(float64(time.Since(start).Milliseconds()), "profiles-ms")
	b.ReportMetric(float64(d.wholeCount.Load()), "heard-whole")
	b.ReportMetric(float64(status.HeardCount), "reported-heard")
	b.ReportMetric(float64(receiptDelay.Milliseconds()), "totals-ms")
}
