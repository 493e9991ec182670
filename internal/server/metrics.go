package server

import (
	"maps"
	"net/http"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"ringtalk/internal/base/quality"
	"ringtalk/internal/server/node"
)

const maxConcurrentScrapes = 8

// sample is one value of a metric. A name that ends in _total is a counter, any other a gauge.
type sample struct {
	name, help string
	value      float64
	labels     prometheus.Labels
}

func newSample[Number int | int64 | uint64 | float64](name string, value Number, help string) sample {
	return sample{name: "ringtalk_" + name, help: help, value: float64(value)}
}

// addLabel returns a copy of s with a further label.
func (s sample) addLabel(name, value string) sample {
	labels := prometheus.Labels{name: value}
	maps.Copy(labels, s.labels)
	s.labels = labels
	return s
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func (s *server) buildMetricsHandler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		collectors.NewGoCollector(), nodeCollector{s})
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{
		MaxRequestsInFlight: maxConcurrentScrapes, DisableCompression: true,
	})
}

// nodeCollector reads the layers' plain counters at each scrape, so the frame path uses no atomics.
type nodeCollector struct{ server *server }

// Describe sends nothing, which makes this an unchecked collector: the event loop is not yet running.
func (nodeCollector) Describe(chan<- *prometheus.Desc) {}

func (c nodeCollector) Collect(metrics chan<- prometheus.Metric) {
	samples := append(c.server.sampleGateway(),
		newSample("build_info", 1, "Has the version of the release as a label.").addLabel("version", c.server.version))
	var qualityTotals map[string]quality.Counters
	// After the loop has stopped, the node's metrics are absent.
	_ = c.server.port.Call(func() {
		for _, read := range []func(*node.Node) []sample{
			c.server.sampleTransport, sampleOverlay, sampleReplicas, sampleStores,
			sampleCalls, sampleRecordings, sampleAlarms, sampleAdmission,
		} {
			samples = append(samples, read(c.server.node)...)
		}
		samples = append(samples, sampleLoop(c.server.loop)...)
		qualityTotals = c.server.node.Quality.GetTotals()
		samples = append(samples, newSample("handset_bursts_inherited_total", c.server.node.Quality.CountInheritedBursts(),
			"Reported bursts that a failed server may have counted too."))
	})
	for site, totals := range qualityTotals {
		collectQuality(metrics, site, totals)
	}
	if certificate := c.server.keys.tlsCertificate.Load(); certificate != nil {
		samples = append(samples, newSample("tls_certificate_expiry_timestamp_seconds",
			certificate.Leaf.NotAfter.Unix(), "Expiry of the HTTPS certificate."))
	}
	for _, sample := range samples {
		valueType := prometheus.GaugeValue
		if strings.HasSuffix(sample.name, "_total") {
			valueType = prometheus.CounterValue
		}
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(sample.name, sample.help, nil, sample.labels),
			valueType, sample.value)
	}
}
