package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/sim"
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
