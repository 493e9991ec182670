package operations_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/server/serverconfig"
	"ringtalk/internal/testing/clustertest"
	"ringtalk/internal/testing/processusage"
)

const (
	probeGroupCount = 24
	// probeInterval lets the frames of the previous hold expire, so that each press finds an idle floor.
	probeInterval = 600 * time.Millisecond
	// settleDuration is how long a command's background work is still attributed to it.
	settleDuration = 2 * time.Second
)

// BenchmarkAdministration runs each administrative command once on three servers, while handsets in
// other groups press. It prints each command's duration and its effect on the calls.
func BenchmarkAdministration(b *testing.B) {
	for _, handsetCount := range []int{40_000, 400_000} {
		b.Run(fmt.Sprint("handsets=", handsetCount), func(b *testing.B) {
			run := startAdministrationRun(b)
			for _, command := range run.prepareCommands(handsetCount) {
				run.measureCommand(command)
			}
		})
	}
}

// disturbance is what the probes and the servers have observed since the last command.
type disturbance struct {
	refusalCount     int
	slowestGrant     time.Duration
	maxResidentBytes int64
}

type administrationRun struct {
	b         *testing.B
	cluster   *localcluster.Cluster
	directory string
	mutex     sync.Mutex
	observed  disturbance
}

func startAdministrationRun(b *testing.B) *administrationRun {
	config := localcluster.Config{RangeCount: 64, Options: serverconfig.Options{Profiling: true}}
	run := &administrationRun{b: b, cluster: clustertest.Start(b, config), directory: b.TempDir()}
	require.NoError(b, run.cluster.Operator.Save(filepath.Join(run.directory, "operator.pem")))
	for index := range probeGroupCount {
		run.startProbe(fmt.Sprint("probe-", index))
	}
	go run.sampleMemory(b.Context())
	time.Sleep(2 * settleDuration)
	fmt.Printf("\n%-32s %8s %9s %8s %9s %10s\n", "command", "seconds", "elections", "refusals", "grant_ms", "server_mb")
	return run
}

// prepareCommands writes the input files. Each handset is in two groups, one of them drawn from a
// skewed distribution, and a second file adds four groups with a quarter of the handsets each.
func (r *administrationRun) prepareCommands(handsetCount int) []string {
	random, groupCount := rand.New(rand.NewPCG(1, 2)), handsetCount*3/20
	roster, large := []byte("name,groups,tags\n"), []byte("name,receive_only_groups\n")
	for index := range handsetCount {
		skewedIndex := int(float64(groupCount) * random.Float64() * random.Float64() * random.Float64())
		roster = fmt.Appendf(roster, "unit-%d,group-%d;group-%d,region-%d\n", index, index%groupCount, skewedIndex, index%20)
		large = fmt.Appendf(large, "unit-%d,large-%d\n", index, index%4)
	}
	require.NoError(r.b, os.WriteFile(filepath.Join(r.directory, "roster.csv"), roster, 0o600))
	require.NoError(r.b, os.WriteFile(filepath.Join(r.directory, "large.csv"), large, 0o600))
	return []string{
		"roster import roster.csv", "status", "roster import roster.csv", "roster export", "handset list", "handset list --tag region-1",
		"group list", "handset show unit-7", "handset add extra", "handset revoke unit-8", "handset delete unit-9",
		"group show group-0", "member list group-0", "member add group-0 extra", "member remove group-0 extra",
		"incident open storm --tag region-1", "incident show storm", "incident close storm",
		"audit --limit 10000", "audit --target unit-7", "backup backup.zip", "restore backup.zip --overwrite",
		"roster import large.csv", "group show large-0", "member remove large-0 unit-0", "member add large-0 unit-0", "group delete large-0",
	}
}

func (r *administrationRun) record(update func(*disturbance)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.observed)
}

// startProbe connects the only member of a group, which then presses and releases until the run ends.
func (r *administrationRun) startProbe(name string) {
	ctx := r.b.Context()
	require.NoError(r.b, r.cluster.PutGroup(ctx, name, name))
	credentials, err := r.cluster.IssueHandset(name, identity.RoleCrew)
	require.NoError(r.b, err)
	outcomes := make(chan client.EventType, 1)
	handset, err := client.Connect(client.Config{
		Credentials: credentials, Servers: r.cluster.ListAddressStrings(),
		OnEvent: func(event client.Event) {
			if event.Type == client.EventGranted || event.Type == client.EventRefused {
				outcomes <- event.Type
			}
		},
	})
	require.NoError(r.b, err)
	r.b.Cleanup(handset.Close)
	go func() { _ = handset.Run(ctx) }()
	require.NoError(r.b, handset.Join(name))
	go func() {
		for ; ctx.Err() == nil; time.Sleep(probeInterval + rand.N(probeInterval/4)) {
			start := time.Now()
			if _, err := handset.Press(name, client.PriorityNormal); err != nil {
				return
			}
			isRefused := <-outcomes == client.EventRefused
			r.record(func(observed *disturbance) {
				if observed.slowestGrant = max(observed.slowestGrant, time.Since(start)); isRefused {
					observed.refusalCount++
				}
			})
			handset.Release(name)
		}
	}()
}

func (r *administrationRun) sampleMemory(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(pollInterval) {
		for _, server := range r.cluster.Servers() {
			usage, _ := processusage.Read(server.ProcessID()) // A server that has exited fails the run.
			r.record(func(observed *disturbance) {
				observed.maxResidentBytes = max(observed.maxResidentBytes, usage.ResidentBytes)
			})
		}
	}
}

func (r *administrationRun) countElections() (total int) {
	for _, server := range r.cluster.Servers() {
		match := regexp.MustCompile(`(?m)^ringtalk_elections_total (\d+)`).FindStringSubmatch(fetchPage(r.b, server.URL+"/metrics", http.StatusOK))
		count, err := strconv.Atoi(match[1])
		require.NoError(r.b, err)
		total += count
	}
	return total
}

func (r *administrationRun) measureCommand(line string) {
	command := exec.CommandContext(r.b.Context(), clustertest.BuildBinary(r.b), strings.Fields(line)...)
	command.Env = append(os.Environ(), "RINGTALK_URL="+strings.Join(r.cluster.ListURLs(), ","), "RINGTALK_CREDENTIALS=operator.pem")
	var errorOutput bytes.Buffer
	command.Dir, command.Stderr = r.directory, &errorOutput
	electionCount := r.countElections()
	r.record(func(observed *disturbance) { *observed = disturbance{} })
	start := time.Now()
	err := command.Run()
	duration := time.Since(start)
	time.Sleep(min(settleDuration, 10*duration))
	electionCount = r.countElections() - electionCount
	r.record(func(observed *disturbance) {
		fmt.Printf("%-32.32s %8.2f %9d %8d %9d %10d\n", line, duration.Seconds(), electionCount, observed.refusalCount,
			observed.slowestGrant.Milliseconds(), observed.maxResidentBytes>>20)
	})
	if err != nil {
		r.b.Errorf("%s: %v: %s", line, err, errorOutput.Bytes()[max(errorOutput.Len()-300, 0):])
	}
}
