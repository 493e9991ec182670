package main

import (
	"slices"
	"strings"

	"gonum.org/v1/plot/plotter"
)

var panelBuildersByFile = map[string]func([]report) []panel{
	"frame-delay.png": buildDelayPanels,
	"failover.png":    buildFailoverPanels,
	"cost.png":        buildCostPanels,
	"soak.png":        buildSoakPanels,
}

func buildDelayPanels(reports []report) []panel {
	delays := panel{title: "Capture to playout", xLabel: "Delay, ms", yLabel: "Share of frames at or above", hasLogY: true}
	for _, name := range []string{"smoke", "steady", "storm_small"} {
		delays.series = append(delays.series, series{name, computeTailShares(findLatest(reports, name).FrameDelayHistogram)})
	}
	return []panel{delays}
}

// computeTailShares returns, for each index up to the last sample, the share of samples at or above it.
func computeTailShares(histogram []float64) (points plotter.XYs) {
	var total float64
	for _, count := range histogram {
		total += count
	}
	for index, remaining := 0, total; remaining > 0; index++ {
		points = append(points, plotter.XY{X: float64(index), Y: remaining / total})
		remaining -= histogram[index]
	}
	return points
}

func buildFailoverPanels(reports []report) []panel {
	var frames, answers series
	for _, point := range findLatest(reports, "failover").FaultTrace {
		frames.addPoint(point.Seconds, point.ListenerFramesPerSecond/1000)
		answers.addPoint(point.Seconds, point.MaxAnswerMilliseconds)
	}
	const xLabel = "Time since one of six servers was killed, s"
	return []panel{
		{title: "Audio played, mean of five kills", xLabel: xLabel, yLabel: "1,000 listener-frames/s", series: []series{frames}},
		{title: "Slowest answer to a press", xLabel: xLabel, yLabel: "Press to grant or queue position, ms", series: []series{answers}},
	}
}

func buildCostPanels(reports []report) []panel {
	var byLoad, byRingSize series
	for index, run := range reports {
		if slices.ContainsFunc(reports[index+1:], func(later report) bool { return later.Name == run.Name }) {
			continue
		}
		if run.Name == "steady.short" || strings.HasPrefix(run.Name, "steady.handsets_") {
			byLoad.addPoint(run.ListenerFramesPerSecond/1000, run.NanosecondsPerFrame/1000)
		}
		if run.Name == "steady.short" || strings.HasPrefix(run.Name, "steady.servers_") {
			byRingSize.addPoint(run.ServerCount, run.NanosecondsPerFrame/1000)
		}
	}
	const yLabel = "Server CPU per listener-frame, µs"
	return []panel{
		{title: "Cost against load, 30 servers", xLabel: "1,000 listener-frames/s", yLabel: yLabel, series: []series{byLoad}, isScatter: true},
		{title: "Cost against ring size, 4,000 handsets", xLabel: "Servers", yLabel: yLabel, series: []series{byRingSize}, isScatter: true},
	}
}

func buildSoakPanels(reports []report) []panel {
	maxRSS, meanRSS, maxDisk := series{label: "largest"}, series{label: "mean"}, series{}
	for _, point := range findLatest(reports, "soak").Timeline {
		maxRSS.addPoint(point.Seconds/60, point.MaxRSS)
		meanRSS.addPoint(point.Seconds/60, point.MeanRSS)
		maxDisk.addPoint(point.Seconds/60, point.MaxDisk)
	}
	return []panel{
		{title: "Resident memory of a server", xLabel: "Minutes", yLabel: "MB", series: []series{maxRSS, meanRSS}},
		{title: "Largest data directory", xLabel: "Minutes", yLabel: "MB", series: []series{maxDisk}},
	}
}
