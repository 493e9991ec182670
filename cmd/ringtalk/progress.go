package main

import (
	"fmt"
	"io"
	"sync"
	"time"

	"ringtalk/internal/server/admin"
)

// progressInterval separates the lines of progress, so a command that ends sooner prints none.
const progressInterval = time.Second

func newProgressPrinter(output io.Writer) func(admin.Progress) {
	var mutex sync.Mutex
	printedAt := time.Now()
	return func(progress admin.Progress) {
		mutex.Lock()
		defer mutex.Unlock()
		if time.Since(printedAt) < progressInterval {
			return
		}
		printedAt = time.Now()
		if progress.TotalCount == 0 {
			fmt.Fprintf(output, "%s %d %s\n", progress.Verb, progress.DoneCount, progress.Unit)
		} else {
			fmt.Fprintf(output, "%s %d of %d %s\n", progress.Verb, progress.DoneCount, progress.TotalCount, progress.Unit)
		}
	}
}
