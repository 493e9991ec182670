package bench

import (
	"context"
	"fmt"
	"net"
	"time"

	"ringtalk/internal/network/eventloop"
	"ringtalk/internal/testing/bench/runclock"
)

// driftMeasurementTimeout bounds the second clock measurement, at the end of the run.
const driftMeasurementTimeout = 5 * time.Second

// synchronizeClock makes history time the coordinator's Unix time. Only the coordinator reads its
// wall clock, and only once. It answers the other hosts' probes until ctx ends.
func (d *distributedHost) synchronizeClock(ctx context.Context) error {
	if d.isCoordinator() {
		d.clock.Origin = eventloop.Now().Add(-time.Duration(time.Now().UnixNano()))
		if err := d.serveReferenceClock(ctx); err != nil {
			return err
		}
	} else {
		estimate, err := d.estimateOrigin(ctx, max(time.Until(d.StartTime), driftMeasurementTimeout))
		if err != nil {
			return err
		}
		d.clock.Origin, d.result.ClockError = estimate.Origin, estimate.Uncertainty
		d.logf("clock synchronized to within %v", estimate.Uncertainty)
	}
	d.clock.LoadStart = d.clock.Origin.Add(time.Duration(d.StartTime.UnixNano()))
	return nil
}

func (d *distributedHost) serveReferenceClock(ctx context.Context) error {
	address, err := d.Layout.resolveHost(ctx, d.getName())
	if err != nil {
		return err
	}
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return fmt.Errorf("reference clock: %w", err)
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	go runclock.ServeReference(socket, d.result.RunID, d.clock.Origin)
	return nil
}

func (d *distributedHost) estimateOrigin(ctx context.Context, timeout time.Duration) (runclock.Estimate, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reference, err := d.Layout.resolveHost(ctx, d.Layout.GeneratorHosts[0])
	if err != nil {
		return runclock.Estimate{}, err
	}
	return runclock.EstimateOrigin(ctx, reference, d.result.RunID)
}

// measureClockDrift widens the clock error by a second measurement at the end of the run. At a
// constant rate of drift, the error is largest at one of the two ends.
func (d *distributedHost) measureClockDrift(ctx context.Context) error {
	finishDeadline := d.plan.Workload.GetFinishDeadline()
	if d.isCoordinator() {
		d.clock.SleepUntil(ctx, finishDeadline+driftMeasurementTimeout)
		return nil
	}
	d.clock.SleepUntil(ctx, finishDeadline)
	estimate, err := d.estimateOrigin(ctx, driftMeasurementTimeout)
	if err != nil {
		return fmt.Errorf("host %s: %w", d.getName(), err)
	}
	d.result.ClockError = max(d.result.ClockError, estimate.Origin.Sub(d.clock.Origin).Abs()+estimate.Uncertainty)
	return nil
}
