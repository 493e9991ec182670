// Package quality collects what handsets report about their calls and connections.
// The package is deterministic and not safe for concurrent use.
package quality

import (
	"maps"
	"slices"
	"time"

	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/quality"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/cluster/method"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/network/transport"
)

const (
	// NoSite is the site of the handsets that name none of the overlay's sites.
	NoSite = "(none)"
	// WindowMinutes is the period of a Site, the current minute included.
	WindowMinutes = 5
)

// Site is what the handsets of one site have reported within WindowMinutes.
type Site struct {
	Site             string      `json:"site"`
	BurstCount       uint64      `json:"burst_count"`
	MissedBurstCount uint64      `json:"missed_burst_count"`
	FailedPressCount uint64      `json:"failed_press_count"`
	PressToGrant     Percentiles `json:"press_to_grant_ms"`
	FrameDelay       Percentiles `json:"frame_delay_ms"`
}

// Percentiles has upper bounds in milliseconds. A bound is zero without samples, and -1 above the last bucket bound.
type Percentiles struct {
	Count uint64 `json:"count"`
	P50   int64  `json:"p50"`
	P99   int64  `json:"p99"`
}

type siteCounters struct {
	total quality.Counters
	// minutes starts with the current minute.
	minutes [WindowMinutes]quality.Counters
}

// Window has the counts of the last WindowMinutes by site.
type Window map[string]quality.Counters

// Layers are the parts of a server that Service uses.
type Layers struct {
	Endpoint  *transport.Endpoint
	Overlay   *overlay.Overlay
	Directory *directoryservice.Service
	Methods   *method.Table
}

// Service counts the reports that one server receives.
type Service struct {
	Layers
	env                 machine.Environment
	countersBySite      map[string]*siteCounters
	histories           historyTable
	inheritedBurstCount uint64
}

// New returns a Service and registers its message handlers.
func New(env machine.Environment, layers Layers) *Service {
	s := &Service{Layers: layers, env: env}
	s.countersBySite = map[string]*siteCounters{NoSite: {}}
	s.histories.current = map[wire.ID]*handsetHistory{}
	s.Directory.OnQualityReport(s.handleQualityReport)
	transport.HandleProto(s.Endpoint, wire.KindForwardedInterval, transport.FromServers, s.handleForwardedInterval)
	connectionsMethod.Register(s.Methods, s.listConnections)
	s.advanceWindow()
	return s
}

func (s *Service) advanceWindow() {
	for _, site := range s.countersBySite {
		copy(site.minutes[1:], site.minutes[:])
		site.minutes[0] = quality.Counters{}
	}
	s.env.Scheduler.AfterFunc(time.Minute, s.advanceWindow)
}

// handleQualityReport is a registrar.QualityHandler. Only the server that an interval names knows whether it has
// been counted, so another registrar forwards it there unless that server is down, and acknowledges it only after
// that server's confirmation.
func (s *Service) handleQualityReport(
	session *transport.Session, report *wire.QualityReport, isRegistered bool,
) (acknowledgedIDs []uint64) {
	if len(report.GetIntervals()) > quality.MaxPendingIntervals {
		s.Endpoint.CountDrop(transport.DropMalformed)
		return nil
	}
	if isRegistered {
		s.histories.getOrCreate(session.Peer().ID).observeConnection(session, report, s.env.WallClock().UTC())
	}
	for _, interval := range report.GetIntervals() {
		server, handset, site := wire.ParseID(interval.Server), session.Peer().ID, s.selectSite(report.Site)
		counters, isValid := quality.ParseCounters(interval.Counts)
		switch {
		case !isValid:
			s.Endpoint.CountDrop(transport.DropMalformed)
		case server == s.Overlay.SelfID(), isRegistered && !s.Overlay.IsAlive(server):
			if s.countInterval(handset, site, interval.Id, counters) && server != s.Overlay.SelfID() {
				s.inheritedBurstCount += counters[quality.Bursts]
			}
		case !isRegistered: // This server may be cut off.
			continue
		case !slices.Contains(s.histories.getOrCreate(handset).intervalIDs[:], interval.Id):
			s.Overlay.SendWithPing(server, wire.KindForwardedInterval, &wire.ForwardedInterval{
				Handset: handset.Bytes(), Site: site,
				Interval: &wire.QualityInterval{Id: interval.Id, Counts: counters[:]},
			})
			continue
		}
		acknowledgedIDs = append(acknowledgedIDs, interval.Id)
	}
	return acknowledgedIDs
}

// handleForwardedInterval confirms an interval by returning it without counts, which marks it as counted.
func (s *Service) handleForwardedInterval(session *transport.Session, message *wire.ForwardedInterval) {
	counters, isValid := quality.ParseCounters(message.Interval.GetCounts())
	if !isValid {
		return
	}
	s.countInterval(wire.ParseID(message.Handset), s.selectSite(message.Site), message.Interval.GetId(), counters)
	if len(message.Interval.GetCounts()) > 0 {
		session.SendProto(wire.KindForwardedInterval, &wire.ForwardedInterval{
			Handset: message.Handset, Interval: &wire.QualityInterval{Id: message.Interval.Id},
		})
	}
}

func (s *Service) countInterval(handset wire.ID, site string, id uint64, counters quality.Counters) (isNew bool) {
	if isNew = s.histories.getOrCreate(handset).addInterval(id, counters); isNew {
		s.countersBySite[site].total.Add(counters)
		s.countersBySite[site].minutes[0].Add(counters)
	}
	return isNew
}

// CountInheritedBursts returns how many bursts of GetTotals were first reported to a server that has failed. Nobody can
// know whether that counted them too.
func (s *Service) CountInheritedBursts() uint64 { return s.inheritedBurstCount }

// selectSite returns the key of countersBySite for the site that a handset names.
func (s *Service) selectSite(site string) string {
	if s.countersBySite[site] == nil {
		if !slices.Contains(s.Overlay.Sites(), site) {
			return NoSite
		}
		s.countersBySite[site] = &siteCounters{}
	}
	return site
}

// GetTotals returns what handsets have reported to this server since its start, for every site and NoSite.
func (s *Service) GetTotals() map[string]quality.Counters {
	totals := map[string]quality.Counters{NoSite: s.countersBySite[NoSite].total}
	for _, site := range s.Overlay.Sites() {
		totals[site] = s.countersBySite[s.selectSite(site)].total
	}
	return totals
}

// SumWindow returns what handsets have reported to this server.
func (s *Service) SumWindow() Window {
	sums := map[string]quality.Counters{}
	for site, counters := range s.countersBySite {
		for _, minute := range counters.minutes {
			addToSite(sums, site, minute)
		}
	}
	return sums
}

func addToSite(sums map[string]quality.Counters, site string, counters quality.Counters) {
	if counters != (quality.Counters{}) {
		counters.Add(sums[site])
		sums[site] = counters
	}
}

// CombineWindows sums the windows of several servers. The result is ordered by site.
func CombineWindows(windows []Window) []Site {
	sums, sites := map[string]quality.Counters{}, []Site{}
	for _, window := range windows {
		for site, counters := range window {
			addToSite(sums, site, counters)
		}
	}
	for _, site := range slices.Sorted(maps.Keys(sums)) {
		sum := sums[site]
		sites = append(sites, Site{
			Site: site, BurstCount: sum[quality.Bursts], MissedBurstCount: sum[quality.MissedBursts],
			FailedPressCount: sum[quality.FailedPresses],
			PressToGrant:     computePercentiles(sum, quality.PressToGrant),
			FrameDelay:       computePercentiles(sum, quality.FrameDelay),
		})
	}
	return sites
}

func computePercentiles(counters quality.Counters, histogram int) Percentiles {
	cumulative, sampleCount := counters.AccumulateBuckets(histogram)
	if sampleCount == 0 {
		return Percentiles{}
	}
	findBound := func(percent uint64) int64 {
		for bucket, count := range cumulative {
			if 100*count >= percent*sampleCount {
				return quality.BucketBounds[bucket].Milliseconds()
			}
		}
		return -1
	}
	return Percentiles{Count: sampleCount, P50: findBound(50), P99: findBound(99)}
}
