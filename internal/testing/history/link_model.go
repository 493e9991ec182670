package history

import (
	"errors"
	"fmt"
	"time"

	"ringtalk/internal/network/netem"
)

// LinkModel describes the handsets' links. With the seed in a link record, it determines when that
// handset's link could pass datagrams.
type LinkModel struct {
	// Delay and Jitter apply to each direction of each link.
	Delay          Time        `json:"delay_us"`
	Jitter         Time        `json:"jitter_us"`
	SiteDelay      Time        `json:"site_delay_us"`
	OutageMean     Time        `json:"outage_mean_us"`
	OutageFraction float64     `json:"outage_fraction"`
	UplinkTrace    netem.Trace `json:"uplink_trace_ms,omitempty"`
	DownlinkTrace  netem.Trace `json:"downlink_trace_ms,omitempty"`
}

// NewLinkModel returns the model of links with the given profiles.
func NewLinkModel(link netem.Profile, access netem.AccessProfile, siteDelay time.Duration) *LinkModel {
	schedule := access.Schedule
	return &LinkModel{
		Delay: ConvertDuration(link.Delay), Jitter: ConvertDuration(link.Jitter), SiteDelay: ConvertDuration(siteDelay),
		OutageMean: ConvertDuration(schedule.OutageMean), OutageFraction: schedule.OutageFraction,
		UplinkTrace: schedule.Traces[netem.Uplink], DownlinkTrace: schedule.Traces[netem.Downlink],
	}
}

// BuildSchedule returns the argument of netem.NewRadio.
func (m *LinkModel) BuildSchedule() netem.Schedule {
	return netem.Schedule{
		OutageMean: m.OutageMean.Duration(), OutageFraction: m.OutageFraction,
		Traces: [...]netem.Trace{netem.Uplink: m.UplinkTrace, netem.Downlink: m.DownlinkTrace},
	}
}

func (m *LinkModel) validate() error {
	const minOutageMean, maxTime = 1000, 60_000_000
	if m == nil {
		return errors.New("a link_model record requires model")
	}
	longest := max(m.Delay, m.Jitter, m.SiteDelay, m.OutageMean)
	if min(m.Delay, m.Jitter, m.SiteDelay, m.OutageMean) < 0 || longest > maxTime {
		return fmt.Errorf("the times of a link model must be 0 to %d", maxTime)
	}
	if m.OutageMean > 0 && (m.OutageMean < minOutageMean || m.OutageFraction < 0 || m.OutageFraction > 0.99) {
		return fmt.Errorf("outages require outage_mean_us >= %d and an outage_fraction of 0 to 0.99", minOutageMean)
	}
	for _, trace := range m.BuildSchedule().Traces {
		if err := trace.Validate(); trace != nil && err != nil {
			return err
		}
	}
	return nil
}
