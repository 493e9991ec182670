package mumble

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/gateway/mumble/protocol"
	"ringtalk/internal/testing/gatewaytest"
	"ringtalk/internal/testing/processusage"
)

var (
	clientCount  = flag.Int("clients", 1000, "number of clients of BenchmarkCapacity")
	groupSize    = flag.Int("group-size", 20, "members of each group of BenchmarkCapacity")
	burstPause   = flag.Duration("pause", 500*time.Millisecond, "time between two bursts of 5 s in BenchmarkCapacity")
	gatewayCores = flag.String("gateway-cores", "", "argument of taskset for the gateway of BenchmarkCapacity")
)

const (
	capacityBurstCount, capacityBurstFrames = 6, 250
	// capacityFrameSize is that of Mumble's default of 40 kbit/s.
	capacityFrameSize = 100
)

// BenchmarkCapacity lets the members of every group talk in turn, by default 90% of the time.
// A delay lasts from the talker's write to the listener's read.
func BenchmarkCapacity(b *testing.B) {
	f := createFixture(b, localcluster.Config{})
	f.gatewayCores = *gatewayCores
	passwords := f.addCapacityAccounts()
	f.startGateway()
	var mutex sync.Mutex
	var delays []time.Duration
	start := time.Now()
	apps := f.connectCapacityApps(passwords, func(talker string, voice protocol.Voice) {
		if talker != gatewayName && len(voice.Opus) == capacityFrameSize {
			delay := time.Since(start) - time.Duration(binary.BigEndian.Uint64(voice.Opus[1:]))
			mutex.Lock()
			defer mutex.Unlock()
			delays = append(delays, delay)
		}
	})
	b.ReportMetric(time.Since(start).Seconds(), "login-s")
	time.Sleep(3 * time.Second)
	before, err := processusage.Read(f.gateway.Process.Pid)
	require.NoError(b, err)
	talkStart := time.Now()
	var groups sync.WaitGroup
	for members := range slices.Chunk(apps, *groupSize) {
		groups.Go(func() { talkInTurns(members, start) })
	}
	groups.Wait()
	after, err := processusage.Read(f.gateway.Process.Pid)
	require.NoError(b, err)
	b.ReportMetric(float64(after.CPUTime-before.CPUTime)/float64(time.Since(talkStart)), "cores")
	b.ReportMetric(float64(after.ResidentBytes)/1e6, "MB")
	mutex.Lock()
	defer mutex.Unlock()
	expectedCount := (len(apps) - len(apps) / *groupSize) * capacityBurstCount * capacityBurstFrames
	require.NotEmpty(b, delays)
	slices.Sort(delays)
	timelyCount, _ := slices.BinarySearch(delays, 400*time.Millisecond)
	b.ReportMetric(float64(expectedCount), "frames")
	b.ReportMetric(float64(expectedCount-len(delays)), "lost")
	b.ReportMetric(float64(len(delays)-timelyCount), "late")
	b.ReportMetric(delays[len(delays)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(delays[len(delays)*99/100].Seconds()*1000, "p99-ms")
}

func formatUserName(index int) string { return fmt.Sprint("user-", index) }

func (f *fixture) addCapacityAccounts() (passwords []string) {
	require.Zero(f, *clientCount%*groupSize)
	var members []string
	for index := range *clientCount {
		path := "accounts/" + formatUserName(index) + credentialsExtension
		f.saveCredentials(formatUserName(index), path)
		_, password, err := ResetPassword(f.getPath(path))
		require.NoError(f, err)
		passwords, members = append(passwords, password), append(members, formatUserName(index))
		if len(members) == *groupSize {
			require.NoError(f, f.cluster.PutGroup(f.Context(), fmt.Sprint("group-", index / *groupSize), members...))
			members = nil
		}
	}
	return passwords
}

// connectCapacityApps logs all in at once, as after the crash of another gateway.
func (f *fixture) connectCapacityApps(passwords []string, onVoice func(string, protocol.Voice)) []*testApp {
	apps := make([]*testApp, len(passwords))
	var logins sync.WaitGroup
	for index, password := range passwords {
		logins.Go(func() { apps[index] = f.startLogin(formatUserName(index), password) })
	}
	logins.Wait()
	for index, app := range apps {
		app.waitForChannel(fmt.Sprint("group-", index / *groupSize))
		app.mutex.Lock()
		app.onVoice = onVoice
		app.mutex.Unlock()
	}
	return apps
}

func talkInTurns(members []*testApp, start time.Time) {
	time.Sleep(rand.N(max(2*time.Second, 2**burstPause)))
	for turn := range capacityBurstCount {
		talker := members[turn%len(members)]
		gatewaytest.PlayInRealTime(make([]struct{}, capacityBurstFrames), func(struct{}) {
			frame := binary.BigEndian.AppendUint64([]byte{0xf8}, uint64(time.Since(start)))
			talker.sendVoice(protocol.Voice{Opus: append(frame, make([]byte, capacityFrameSize-len(frame))...)})
		})
		talker.sendVoice(protocol.Voice{IsLast: true})
		time.Sleep(*burstPause)
	}
}
