// Package oracle computes what the handsets' links permit at best. It knows their outages and traces
// from the history, and assumes no jitter, DRX, batching, queueing or processing time.
package oracle

import (
	"time"

	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/history"
)

const (
	// minOutage is the longest wait for a link that is not an outage: one frame.
	minOutage history.Time = 20_000
	// stallResolution is the interval between the exchanges with which ListStalls tests a link.
	stallResolution history.Time = 50_000
)

// Link is the schedule of one handset's link. It is not safe for concurrent use.
type Link struct {
	model *history.LinkModel
	radio *netem.Radio
	site  string
	start history.Time
}

// NewLink returns the link that a record of type history.TypeLink describes.
func NewLink(model *history.LinkModel, record *history.Record) *Link {
	radio := netem.NewRadio(model.BuildSchedule(), netem.DRX{}, record.Seed)
	return &Link{model: model, radio: radio, site: record.Site, start: record.Time}
}

// Arrival is when a datagram can reach a point of its path.
type Arrival struct {
	Earliest history.Time
	// RepairTime is one round trip for each outage that the datagram has met.
	RepairTime history.Time
}

// AddRepair returns the arrival of a sender that learns of each outage's end by a round trip.
func (a Arrival) AddRepair() history.Time { return a.Earliest + a.RepairTime }

// Send returns when a datagram that the handset has at the given time can reach a server in its site.
func (l *Link) Send(at history.Time) Arrival { return l.cross(netem.Uplink, Arrival{Earliest: at}) }

// Receive returns when the result of sender.Send can reach the handset.
func (l *Link) Receive(sender *Link, sent Arrival) Arrival {
	if sender.site != l.site {
		sent.Earliest += l.model.SiteDelay
	}
	return l.cross(netem.Downlink, sent)
}

func (l *Link) cross(direction netem.Direction, arrival Arrival) Arrival {
	ready := time.Duration(arrival.Earliest-l.start) * time.Microsecond
	wait := history.ConvertDuration(l.radio.FindOpening(direction, ready) - ready)
	arrival.Earliest += wait + l.model.Delay
	if wait > minOutage {
		// The server that repairs may be in another site.
		arrival.RepairTime += 2 * (l.model.Delay + l.model.Jitter + l.model.SiteDelay)
	}
	return arrival
}

// Stall is a period in which the handset can get no answer to what it sends.
type Stall struct{ Start, End history.Time }

// ListStalls returns, in order, the stalls that start from start to end and that an outage makes
// last for minDuration or more. The first may have started earlier.
func (l *Link) ListStalls(start, end, minDuration history.Time) (stalls []Stall) {
	for at := start; at <= end; at += stallResolution {
		answer := l.Receive(l, l.Send(at))
		if answer.RepairTime == 0 || answer.AddRepair()-at < minDuration {
			continue
		}
		if last := len(stalls) - 1; last >= 0 && at <= stalls[last].End {
			stalls[last].End = max(stalls[last].End, answer.AddRepair())
		} else {
			stalls = append(stalls, Stall{at, answer.AddRepair()})
		}
	}
	return stalls
}
