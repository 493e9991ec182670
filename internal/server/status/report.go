package status

import (
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/method"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/server/quality"
)

// reportMethod takes whether to include the ranges.
const reportMethod method.Name[bool, report] = "report"

// ratePeriod is the period over which DatagramsPerSecond is averaged.
const ratePeriod = 2 * time.Second

// report is what one server contributes to a Cluster.
type report struct {
	Server Server `json:"server"`
	// Available lists the local ranges whose leader and majority this server can reach.
	Available []wire.RangeID `json:"available,omitempty"`
	// UnavailableGroups names the groups of each other local range.
	UnavailableGroups map[wire.RangeID][]string `json:"unavailable_groups,omitempty"`
	// AwaitingPeers lists those of them for which replica.Range.IsAwaitingPeers holds.
	AwaitingPeers []wire.RangeID `json:"awaiting_peers,omitempty"`
	Quality       quality.Window `json:"quality,omitempty"`
	Losses        Losses         `json:"losses,omitzero"`
}

func (s *Service) buildReport(includesRanges bool) (report, error) {
	result := report{Server: s.DescribeSelf()}
	if !includesRanges {
		return result, nil
	}
	result.Quality, result.Losses = s.Quality.SumWindow(), s.DescribeLosses()
	result.Available, result.UnavailableGroups = s.listAvailablePinnedRanges(), map[wire.RangeID][]string{}
	for _, local := range s.Host.ListLocalRanges() {
		if hasMajority, _ := s.AssessRange(local); hasMajority {
			result.Available = append(result.Available, local.ID())
			continue
		}
		if local.IsAwaitingPeers() {
			result.AwaitingPeers = append(result.AwaitingPeers, local.ID())
		}
		result.UnavailableGroups[local.ID()] = []string{}
		for _, group := range s.Directory.ListLocalGroups(local.ID()) {
			result.UnavailableGroups[local.ID()] = append(result.UnavailableGroups[local.ID()], group.Name)
		}
	}
	return result, nil
}

// AssessRange returns this server's view of one of its replicas.
func (s *Service) AssessRange(local *replica.Range) (hasMajority, isUnderReplicated bool) {
	return s.assessRangeWithGrace(local, 0)
}

// assessRangeWithGrace accepts the absence of a leader for gracePeriod.
func (s *Service) assessRangeWithGrace(local *replica.Range, gracePeriod time.Duration) (hasMajority, isUnderReplicated bool) {
	isUnhealthy := func(id wire.ID) bool { return !s.Overlay.IsAlive(id) || s.Overlay.IsDiskStalled(id) }
	voters := local.Descriptor().ListVoters()
	healthyCount := len(slices.DeleteFunc(slices.Clone(voters), isUnhealthy))
	// A replica whose disk is stalled falls behind, but still hears the leader.
	hearsLeader := local.IsCurrent() || s.Overlay.IsDiskStalled(s.Overlay.SelfID())
	hasLeader := !isUnhealthy(local.Leader()) || local.HasLostLeaderWithin(gracePeriod)
	hasMajority = hearsLeader && hasLeader && 2*healthyCount > len(voters)
	return hasMajority, hasMajority && healthyCount < overlay.ReplicaCount
}

func describeMember(member overlay.Member) Server {
	status := Server{
		Name: member.Name, Site: member.Site, ID: member.ID.String(), URL: member.URL,
		State: member.State.String(), IsFailed: member.IsFailed,
	}
	if member.CertificateIssuedAtS != 0 {
		status.CertificateIssuedAt = time.Unix(member.CertificateIssuedAtS, 0).UTC()
	}
	if member.Address.IsValid() {
		status.Address = member.Address.String()
	}
	return status
}

// DescribeSelf returns the status of this server.
func (s *Service) DescribeSelf() Server {
	transportStats, replicaStats, forwarderStats := s.Endpoint.Stats(), s.Host.Stats(), s.Forwarder.Stats()
	status := describeMember(s.Overlay.Self())
	status.IsReachable, status.IsReady = true, s.CheckReadiness() == nil
	status.IsDiskStalled, status.StoreFaults = replicaStats.IsDiskStalled, s.ListStoreFaults()
	status.PendingRecordingBytes = s.Recordings.Stats().PendingRepairBytes
	status.PendingAlarmCount = s.Alarms.CountUncopied()
	status.AddWait(s.Recordings.Store.DescribeWait())
	status.ProtocolVersion = s.Endpoint.ProtocolVersion()
	status.ReplicaCount, status.LeaderCount = replicaStats.ReplicaCount, replicaStats.LeaderCount
	status.SessionCount, status.SubscriptionCount = transportStats.SessionCount, forwarderStats.SubscriberCount
	status.DatagramsSent, status.DatagramsReceived = transportStats.DatagramsSent, transportStats.DatagramsReceived
	status.DatagramsPerSecond = s.datagramRate
	status.FramesSent = forwarderStats.FramesSent
	status.CertificateIssuedAt = s.Endpoint.Credentials().IssuedAt
	status.CertificateExpiresAt = s.Endpoint.Credentials().ExpiresAt
	for _, local := range s.Host.ListLocalRanges() {
		if local.Leader() == s.Overlay.SelfID() && local.HandoffPhase() != replica.PhaseStable {
			status.HandoffRanges = append(status.HandoffRanges, local.ID())
		}
	}
	for _, fill := range s.reporters {
		fill(&status)
	}
	return status
}

// startRateSampling keeps datagramRate current.
func (s *Service) startRateSampling() {
	sampledAt, sampledCount := s.env.Scheduler.Now(), s.countDatagrams()
	s.env.Scheduler.AfterFunc(ratePeriod, func() {
		s.datagramRate = int(float64(s.countDatagrams()-sampledCount) / s.env.Scheduler.Since(sampledAt).Seconds())
		s.startRateSampling()
	})
}

func (s *Service) countDatagrams() uint64 {
	stats := s.Endpoint.Stats()
	return stats.DatagramsSent + stats.DatagramsReceived
}

// FetchServer asks the named server for its status. IsReachable is false if it does not answer.
func (s *Service) FetchServer(name string, done func(Server, error)) {
	member, err := s.Methods.FindServer(name)
	if err != nil {
		done(Server{}, err)
		return
	}
	reportMethod.Call(s.Methods, member.ID, false, func(result report, err error) {
		if err != nil {
			result.Server = describeMember(member)
		}
		done(result.Server, nil)
	})
}

// FetchServers passes the status of those servers that answer to done.
func (s *Service) FetchServers(ids []wire.ID, done func(map[wire.ID]Server)) {
	reportMethod.CallAll(s.Methods, ids, false, func(reports map[wire.ID]report) {
		servers := make(map[wire.ID]Server, len(reports))
		for id, result := range reports {
			servers[id] = result.Server
		}
		done(servers)
	})
}
