package server

import (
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
			samples = append(samples, labeled.addLabel("queue", machine.Queue(queue).String()))
		}
	}
	return samples
}

func (s *server) sampleGateway() []sample {
	stats := s.sockets.Stats()
	samples := []sample{
		newSample("websocket_limit", stats.Limit, "Most WebSockets of pages and tunnels that this server accepts."),
		newSample("page_datagram_links", s.links.Stats().LinkCount, "WebSockets of pages whose messages travel over UDP."),
		newSample("gateway_utilization_ratio", s.gateway.Load().Utilization(),
			"Average utilization of a server with pages, including the reserve for their standby connections."),
	}
	for kind, count := range stats.OpenCounts {
		open := newSample("websockets", count, "Open WebSockets.")
		samples = append(samples, open.addLabel("kind", string(kind)))
	}
	for refusal, count := range stats.RefusalCounts {
		refusals := newSample("websocket_refusals_total", count, "WebSockets that were sent to another server.")
		samples = append(samples,
			refusals.addLabel("kind", string(refusal.Kind)).addLabel("reason", string(refusal.Reason)))
	}
	return samples
}
