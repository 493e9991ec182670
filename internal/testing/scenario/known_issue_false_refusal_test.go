package scenario

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// refusalFixture has small groups, and counts the refusals of their members' presses by reason.
type refusalFixture struct {
	*fixture
	groups        []*sim.Group
	talkers       []*sim.Handset
	refusalCounts map[handset.Reason]int
}

func startRefusalFixture(t *testing.T, config sim.Config, groupCount, memberCount int) *refusalFixture {
	config.HandsetLink, config.SiteDelay = netem.Profile{Delay: 10 * time.Millisecond}, 15*time.Millisecond
	f := &refusalFixture{fixture: startGroupOnLinks(t, config, 3), refusalCounts: map[handset.Reason]int{}}
	for index := range groupCount {
		members := f.AddHandsets(memberCount, handset.RelayConfig{})
		group, err := f.CreateGroup(fmt.Sprint("crew-", index), false, members)
		require.NoError(t, err)
		talker := members[index%memberCount]
		talker.OnEvent = f.countRefusal
		f.groups, f.talkers = append(f.groups, group), append(f.talkers, talker)
	}
	f.RunFor(5 * time.Second)
	return f
}

func (f *refusalFixture) countRefusal(event handset.Event) {
	if event.Type == handset.EventRefused {
		f.refusalCounts[event.Reason]++
	}
}

// runPresses presses in each of the small groups once per second.
func (f *refusalFixture) runPresses(duration time.Duration) {
	for range duration / time.Second {
		for index, talker := range f.talkers {
			talker.PressButton(f.groups[index], sim.PressConfig{Duration: 600 * time.Millisecond})
			f.RunFor(time.Second / time.Duration(len(f.talkers)))
		}
	}
}

func (f *refusalFixture) listServersBySite() []*sim.Server {
	return slices.SortedStableFunc(slices.Values(f.Servers), func(a, b *sim.Server) int { return strings.Compare(a.Site(), b.Site()) })
}

func TestPressAtStartupWhileOneSiteIsDownIsNotRefused(t *testing.T) {
	f := startRefusalFixture(t, sim.Config{ServerCount: 30}, 100, 1)
	servers := f.listServersBySite()
	var addresses []netip.AddrPort
	for _, server := range servers {
		addresses = append(addresses, server.Address())
	}
	f.InjectServerFault(workload.ActionKill, servers[:10]...)
	f.RunFor(10 * time.Second)
	for index, talker := range f.talkers {
		talker.Crash()
		core, err := handset.New(talker.Boot(), handset.Config{
			Credentials: talker.Credentials, Servers: addresses, Site: talker.Site(), OnEvent: f.countRefusal,
		})
		require.NoError(t, err)
		talker.Attach(core)
		talker.Call(func() {
			require.NoError(t, core.Join(f.groups[index].Name))
			_, err := core.Press(f.groups[index].Name, handset.PriorityEmergency)
			require.NoError(t, err)
		})
	}
	f.RunFor(6 * time.Second)
	knownissue.ExpectFailure(t, "core-12", func(t knownissue.T) { assert.Empty(t, f.refusalCounts) })
}
