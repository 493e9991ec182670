package main

import (
	"fmt"
	"io"
	"strconv"
	"time"

	"golang.org/x/time/rate"

	"ringtalk/internal/server/admin"
)

// progressInterval separates the lines of progress, so a command that ends sooner prints none.
const progressInterval = time.Second

func newProgressPrinter(output io.Writer) func(admin.Progress) {
	limit := rate.Sometimes{Interval: progressInterval}
	limit.Do(func() {}) // The first call always runs.
	return func(progress admin.Progress) {
		count := strconv.Itoa(progress.DoneCount)
		if progress.TotalCount != 0 {
			count += " of " + strconv.Itoa(progress.TotalCount)
		}
		limit.Do(func() { fmt.Fprintln(output, progress.Verb, count, progress.Unit) })
	}
}
