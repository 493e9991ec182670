package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"text/tabwriter"

	"ringtalk/benchmarks/peers/harness"
)

// reportFormat is the version of the JSON output.
const reportFormat = 1

// report is the output of one run.
type report struct {
	Format       int      `json:"format"`
	CPUModel     string   `json:"cpu_model"`
	Kernel       string   `json:"kernel"`
	Versions     []string `json:"versions"`
	ServerCores  []int    `json:"server_cores"`
	ClientCores  []int    `json:"client_cores"`
	BurstSeconds float64  `json:"burst_s"`
	FrameBytes   int      `json:"frame_bytes"`
	Rows         []row    `json:"results"`
}

// row is the result of one measurement.
type row struct {
	System            string `json:"system"`
	Shape             string `json:"shape"`
	FramesPerDatagram int    `json:"frames_per_datagram"`
	harness.Result
}

func newReport(selected options) report {
	// The description of the machine stays empty where /proc does not provide it.
	kernel, _ := os.ReadFile("/proc/sys/kernel/osrelease")
	cpuInformation, _ := os.ReadFile("/proc/cpuinfo")
	var cpuModel string
	if match := regexp.MustCompile(`model name\s*: (.*)`).FindSubmatch(cpuInformation); match != nil {
		cpuModel = string(match[1])
	}
	return report{
		Format:       reportFormat,
		CPUModel:     cpuModel,
		Kernel:       strings.TrimSpace(string(kernel)),
		Versions:     []string{runtime.Version()},
		ServerCores:  selected.serverCores,
		ClientCores:  selected.clientCores,
		BurstSeconds: selected.burstDuration.Seconds(),
		FrameBytes:   harness.FrameSize,
	}
}

func (r report) writeJSON(path string) error {
	content, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(content, '\n'), 0o644)
}

func (r report) writeTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "shape\tframes\tsystem\tCPU µs/frame\t/sendmmsg\t/best peer\tp50 ms\tp99 ms\tdelivered\tdetails")
	for _, current := range r.Rows {
		fmt.Fprintf(table, "%s\t%d\t%s\t%.2f\t%s\t%s\t%.1f\t%.1f\t%.3f%%\t%s\n",
			current.Shape, current.FramesPerDatagram, current.System, float64(current.ServerCPUPerFrameNS)/1000,
			r.formatRatio(current, systemSendmmsg), r.formatRatio(current, systemMumble, systemNATS),
			current.DelayP50MS, current.DelayP99MS,
			100*float64(current.DeliveredFrames)/float64(current.ExpectedFrames), current.formatDetails())
	}
	return table.Flush()
}

// formatRatio divides the CPU time of subject by the lowest among referenceSystems with the same
// shape and packetization. It returns "-" if none of them was measured.
func (r report) formatRatio(subject row, referenceSystems ...string) string {
	var references []int64
	for _, other := range r.Rows {
		if other.Shape == subject.Shape && other.FramesPerDatagram == subject.FramesPerDatagram &&
			slices.Contains(referenceSystems, other.System) {
			references = append(references, other.ServerCPUPerFrameNS)
		}
	}
	if len(references) == 0 {
		return "-"
	}
	return fmt.Sprintf("%.2f", float64(subject.ServerCPUPerFrameNS)/float64(slices.Min(references)))
}

func (r row) formatDetails() string {
	switch {
	case r.VoiceThreadPerFrameNS > 0:
		return fmt.Sprintf("voice thread %.2f µs/frame", float64(r.VoiceThreadPerFrameNS)/1000)
	case r.RelayCPUPerFrameNS > 0:
		return fmt.Sprintf("relays: %.0f%% of frames, %.2f µs/frame, uplink at most %d kbit/s",
			100*float64(r.RelayedFrames)/float64(r.DeliveredFrames),
			float64(r.RelayCPUPerFrameNS)/1000, r.MaxRelayUplinkKbps)
	default:
		return ""
	}
}
