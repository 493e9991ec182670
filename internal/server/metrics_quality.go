package server

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"

	"ringtalk/internal/base/quality"
)

// collectQuality sends the metrics of what the handsets of site have reported.
func collectQuality(metrics chan<- prometheus.Metric, site string, totals quality.Counters) {
	newDescription := func(name, help string) *prometheus.Desc {
		return prometheus.NewDesc("ringtalk_handset_"+name, help, nil, prometheus.Labels{"handset_site": site})
	}
	sendCounter := func(index int, name, help string) {
		metrics <- prometheus.MustNewConstMetric(newDescription(name, help),
			prometheus.CounterValue, float64(totals[index]))
	}
	sendHistogram := func(histogram int, name, help string) {
		cumulative, sampleCount := totals.AccumulateBuckets(histogram)
		buckets := map[float64]uint64{}
		for bucket, count := range cumulative {
			buckets[quality.BucketBounds[bucket].Seconds()] = count
		}
		// Handsets report no sum of the samples.
		metrics <- prometheus.MustNewConstHistogram(newDescription(name, help), sampleCount, math.NaN(), buckets)
	}
	sendCounter(quality.Bursts, "bursts_total", "Bursts that listeners should have played.")
	sendCounter(quality.MissedBursts, "missed_bursts_total", "Bursts of which a listener played under 99% live.")
	sendCounter(quality.FailedPresses, "failed_presses_total", "Presses that ended with no_quorum or overloaded.")
	sendCounter(quality.DatagramsReceived, "datagrams_received_total", "Datagrams that handsets received.")
	sendCounter(quality.DatagramsMissing, "datagrams_missing_total", "Datagrams lost on the way to handsets.")
	sendHistogram(quality.PressToGrant, "press_to_grant_seconds", "From a press that was not queued to its grant.")
	sendHistogram(quality.FrameDelay, "frame_delay_seconds", "From the capture of a frame to its playout.")
}
