package server

import (
	"github.com/prometheus/client_golang/prometheus"

	"ringtalk/internal/base/machine"
	"ringtalk/internal/network/eventloop"
	"ringtalk/internal/server/node"
)

func sampleAdmission(n *node.Node) []sample {
	stats := n.Admission.Stats()
	return []sample{
		newSample("utilization_ratio", stats.Utilization, "Share of the time for which the scarcest processor is busy."),
		newSample("load_ratio", stats.Load, "Share of the capacity that calls use. Presses are refused from 0.8."),
		newSample("capacity_datagrams_per_second", stats.Capacity, "Estimated limit of datagrams, sent plus received."),
		newSample("overload_refusals_total", n.Controller.Stats().OverloadRefusals, "Presses refused for load."),
	}
}

func sampleLoop(loop *eventloop.Loop) []sample {
	stats := loop.Stats()
	samples := []sample{
		newSample("send_workers", stats.WorkerCount, "Goroutines that encrypt and send beside the event loop."),
		newSample("kernel_send_failures_total", stats.FailedSendCount, "Datagrams that the kernel refused to send."),
	}
	for queue, queueStats := range stats.Queues {
		for _, labeled := range []sample{
			newSample("kernel_drops_total", queueStats.DropCount, "Received datagrams that the kernel discarded."),
			newSample("receive_buffer_bytes", queueStats.CapacityBytes, "Size of the kernel's receive buffer."),
		} {
			labeled.labels = prometheus.Labels{"queue": machine.Queue(queue).String()}
			samples = append(samples, labeled)
		}
	}
	return samples
}
