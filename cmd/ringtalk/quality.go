package main

import (
	"fmt"
	"io"

	"ringtalk/internal/base/quality"
	serverquality "ringtalk/internal/server/quality"
)

func printQuality(w io.Writer, sites []serverquality.Site) {
	if len(sites) == 0 {
		return
	}
	fmt.Fprintf(w, "\nReported by handsets in the last %d minutes:\n", serverquality.WindowMinutes)
	fmt.Fprintln(w, "SITE\tBURSTS\tMISSED\tFAILED PRESSES\tGRANT P50\tGRANT P99\tFRAME DELAY P50\tFRAME DELAY P99")
	for _, site := range sites {
		fmt.Fprintf(w, "%s\t%d\t%s\t%d\t%s\t%s\t%s\t%s\n", site.Site, site.BurstCount,
			formatShare(site.MissedBurstCount, site.BurstCount), site.FailedPressCount,
			formatPercentile(site.PressToGrant.P50), formatPercentile(site.PressToGrant.P99),
			formatPercentile(site.FrameDelay.P50), formatPercentile(site.FrameDelay.P99))
	}
}

func printConnections(w io.Writer, connections []serverquality.Connection) {
	if len(connections) > 0 {
		fmt.Fprintln(w, "\nFIRST SEEN\tLAST SEEN\tSERVER\tADDRESS\tTRANSPORT\tDATAGRAMS LOST\tBURSTS\tMISSED")
	}
	for _, c := range connections {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%d\t%s\n", formatLocalTime(c.FirstSeenAt),
			formatLocalTime(c.LastSeenAt), c.Server, c.Address, c.Transport,
			formatShare(c.DatagramsMissing, c.DatagramsMissing+c.DatagramsReceived),
			c.BurstCount, formatShare(c.MissedBurstCount, c.BurstCount))
	}
}

func formatShare(count, total uint64) string {
	if total == 0 {
		return "-"
	}
	return fmt.Sprintf("%d (%.2f%%)", count, 100*float64(count)/float64(total))
}

func formatPercentile(boundMs int64) string {
	switch {
	case boundMs == 0:
		return "-"
	case boundMs < 0:
		return fmt.Sprintf(">%d ms", quality.BucketBounds[len(quality.BucketBounds)-1].Milliseconds())
	}
	return fmt.Sprintf("<=%d ms", boundMs)
}
