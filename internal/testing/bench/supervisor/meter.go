package supervisor

import (
	"context"
	"io/fs"
	"path/filepath"
	"sync"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/server/status"
	"ringtalk/internal/testing/processusage"
)

// statusTimeout keeps a paused server from delaying the next sample.
const statusTimeout = 600 * time.Millisecond

// Sample describes one server since the previous sample.
type Sample struct {
	Server        string        `json:"server"`
	CPUTime       time.Duration `json:"cpu_ns"`
	ResidentBytes int64         `json:"rss_bytes"`
	DiskBytes     int64         `json:"disk_bytes"`
	// Datagrams counts those sent and received.
	Datagrams     uint64         `json:"datagrams"`
	Subscriptions int            `json:"subscriptions"`
	HandoffRanges []wire.RangeID `json:"handoff_ranges,omitempty"`
}

// meter accumulates one server's counters across its processes.
type meter struct {
	processID     int
	usage         processusage.Usage
	datagramCount uint64
	// unsampledCPUTime has been measured but not yet returned in a Sample.
	unsampledCPUTime time.Duration
}

// SampleServers returns a sample of each server that has run since the previous call.
func (s *Supervisor) SampleServers(ctx context.Context) []Sample {
	var samples []Sample
	var group sync.WaitGroup
	for _, server := range s.config.Cluster.Servers() {
		meter := s.measureProcess(server)
		group.Go(func() {
			status := fetchStatus(ctx, server)
			sample := Sample{Server: server.Name, DiskBytes: measureDirectory(server.DataDirectory)}
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if meter.fillSample(&sample, status); sample.CPUTime > 0 || sample.ResidentBytes > 0 {
				samples = append(samples, sample)
			}
		})
	}
	group.Wait()
	return samples
}

func (m *meter) fillSample(sample *Sample, serverStatus status.Server) {
	sample.CPUTime, m.unsampledCPUTime = m.unsampledCPUTime, 0
	sample.ResidentBytes = m.usage.ResidentBytes
	sample.Subscriptions, sample.HandoffRanges = serverStatus.SubscriptionCount, serverStatus.HandoffRanges
	if total := serverStatus.DatagramsSent + serverStatus.DatagramsReceived; total > m.datagramCount {
		sample.Datagrams, m.datagramCount = total-m.datagramCount, total
	}
}

func (s *Supervisor) measureProcess(server *localcluster.Server) *meter {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.meters[server.Name] == nil {
		s.meters[server.Name] = &meter{}
	}
	current := s.meters[server.Name]
	if processID := server.ProcessID(); processID != current.processID {
		*current = meter{processID: processID, unsampledCPUTime: current.unsampledCPUTime}
	}
	if current.processID == 0 {
		return current
	}
	if usage, err := processusage.Read(current.processID); err == nil { // It fails if the process has just exited.
		current.unsampledCPUTime += usage.CPUTime - current.usage.CPUTime
		current.usage = usage
	}
	return current
}

// fetchStatus returns the zero status for a server that does not answer.
func fetchStatus(ctx context.Context, server *localcluster.Server) (serverStatus status.Server) {
	if server.ProcessID() != 0 {
		ctx, cancel := context.WithTimeout(ctx, statusTimeout)
		defer cancel()
		serverStatus, _ = server.Admin.GetServerStatus(ctx, server.Name)
	}
	return serverStatus
}

// measureDirectory returns the total size of the files, ignoring those deleted meanwhile.
func measureDirectory(directory string) (totalBytes int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, _ error) error {
		if info != nil && info.Mode().IsRegular() {
			totalBytes += info.Size()
		}
		return nil
	})
	return totalBytes
}
