package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"slices"
)

// report holds the plotted keys of a compact report.
type report struct {
	Name                    string    `json:"name"`
	IsValid                 bool      `json:"valid"`
	ServerCount             float64   `json:"server_count"`
	ListenerFramesPerSecond float64   `json:"listener_frames_per_s"`
	NanosecondsPerFrame     float64   `json:"server_cpu_ns_per_listener_frame"`
	FrameDelayHistogram     []float64 `json:"frame_delay_histogram"`
	FaultTrace              []struct {
		Seconds                 float64 `json:"t_s"`
		ListenerFramesPerSecond float64 `json:"listener_frames_per_s"`
		MaxAnswerMilliseconds   float64 `json:"max_answer_ms"`
	} `json:"fault_trace"`
	Timeline []struct {
		Seconds float64 `json:"t_s"`
		MaxRSS  float64 `json:"max_server_rss_mb"`
		MeanRSS float64 `json:"mean_server_rss_mb"`
		MaxDisk float64 `json:"max_server_disk_mb"`
	} `json:"timeline"`
}

// readValidReports omits the runs in which the load generator fell behind.
func readValidReports(path string) ([]report, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var reports []report
	for line := range bytes.Lines(content) {
		var parsed report
		if err := json.Unmarshal(line, &parsed); err != nil {
			return nil, fmt.Errorf("parse %s: %w", path, err)
		}
		if parsed.IsValid {
			reports = append(reports, parsed)
		}
	}
	return reports, nil
}

// findLatest returns the last report of a variant, or a report without data.
func findLatest(reports []report, name string) report {
	for _, candidate := range slices.Backward(reports) {
		if candidate.Name == name {
			return candidate
		}
	}
	return report{}
}
