package fanout

import (
	"os"
	"strconv"
)

// Experimental switches for the comparison in journal/loss-repair.md. By default all are off.
var (
	// RepeatedBatchCount is how many earlier batches each datagram to a listener repeats.
	RepeatedBatchCount, _ = strconv.Atoi(os.Getenv("RINGTALK_REPEATED_BATCHES"))
	// nackMode is "off", "postponed" (wait for the next batch first), or empty for the usual rounds.
	nackMode = os.Getenv("RINGTALK_NACK")
)
