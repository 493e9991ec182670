package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"ringtalk/benchmarks/peers/harness"
)

// measurement is one deployment of a system, which yields a row for each packetization.
type measurement struct {
	system         system
	shape          harness.Shape
	packetizations []int
}

func (m measurement) String() string {
	return fmt.Sprintf("%s, %s, frames per datagram %v", m.system.name, m.shape, m.packetizations)
}

// listMeasurements groups the measurements by shape, so that compared figures are close in time.
func (o options) listMeasurements() (measurements []measurement) {
	for _, shape := range o.shapes {
		for _, selected := range o.systems {
			if shape.GroupSize < selected.minGroupSize {
				continue
			}
			perDeployment := len(o.framesPerDatagram)
			if selected.hasFixedPacketization {
				perDeployment = 1
			}
			for packetizations := range slices.Chunk(o.framesPerDatagram, perDeployment) {
				if selected.isAdaptive && packetizations[0] != adaptiveFramesPerDatagram {
					continue
				}
				measurements = append(measurements, measurement{selected, shape, packetizations})
			}
		}
	}
	return measurements
}

// runBenchmark takes the measurements one after another, each on newly started servers. It continues
// after a failed measurement, and returns the others with the error.
func runBenchmark(ctx context.Context, selected options, progress io.Writer) (report, error) {
	results := newReport(selected)
	measurements := selected.listMeasurements()
	if len(measurements) == 0 {
		return results, errors.New("no system in -systems applies to a shape in -shapes")
	}
	directory, err := os.MkdirTemp("", "ringtalk-peers-")
	if err != nil {
		return results, err
	}
	defer os.RemoveAll(directory)
	executables := make(map[string]string)
	for _, candidate := range selected.systems {
		program, err := candidate.prepare(ctx, directory)
		if err != nil {
			return results, fmt.Errorf("prepare %s: %w", candidate.name, err)
		}
		executables[candidate.name] = program.Path
		if program.Version != "" {
			results.Versions = append(results.Versions, program.Version)
		}
	}
	if err := harness.PinProcess(os.Getpid(), selected.clientCores); err != nil {
		return results, err
	}
	var failures []error
	start := time.Now()
	for index, current := range measurements {
		fmt.Fprintf(progress, "%4.0f s  [%d/%d] %s\n", time.Since(start).Seconds(), index+1, len(measurements), current)
		rows, err := current.run(ctx, selected, executables[current.system.name], directory)
		if ctx.Err() != nil {
			return results, ctx.Err()
		}
		if err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", current, err))
		}
		results.Rows = append(results.Rows, rows...)
	}
	return results, errors.Join(failures...)
}

func (m measurement) run(
	ctx context.Context, selected options, executable, parentDirectory string,
) (rows []row, err error) {
	directory, err := os.MkdirTemp(parentDirectory, m.system.name)
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	results, err := harness.Measure(ctx, m.system.deploy, &harness.Scenario{
		Shape:       m.shape,
		Executable:  executable,
		Directory:   directory,
		ServerCores: selected.serverCores,
		Clients:     m.shape.CreateClients(),
	}, m.packetizations, selected.burstDuration)
	for index, result := range results {
		rows = append(rows, row{m.system.name, m.shape.String(), m.packetizations[index], result})
	}
	return rows, err
}
