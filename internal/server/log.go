package server

import (
	"bytes"
	"io"
	"log/slog"
	"sync/atomic"
	"time"

	"ringtalk/internal/server/serverconfig"
)

const (
	maxQueuedLogRecords = 4096
	logFlushTimeout     = time.Second
)

// logQueue keeps a full pipe or a stalled disk from blocking the event loop. It drops the excess.
type logQueue struct {
	records      chan []byte
	droppedCount atomic.Int64
}

func (q *logQueue) Write(record []byte) (int, error) {
	select {
	case q.records <- bytes.Clone(record):
	default:
		q.droppedCount.Add(1)
	}
	return len(record), nil
}

// NewLogger returns a logger that never blocks, and a function that flushes and ends it.
func NewLogger(options serverconfig.Options, output io.Writer) (logger *slog.Logger, closeLogger func()) {
	levels := map[string]slog.Level{"debug": slog.LevelDebug, "warn": slog.LevelWarn, "error": slog.LevelError}
	handlerOptions := &slog.HandlerOptions{Level: levels[options.LogLevel]}
	queue := &logQueue{records: make(chan []byte, maxQueuedLogRecords)}
	logger = slog.New(slog.NewJSONHandler(queue, handlerOptions))
	if options.LogFormat == "text" {
		logger = slog.New(slog.NewTextHandler(queue, handlerOptions))
	}
	flushed := make(chan struct{})
	go func() {
		defer close(flushed)
		for record := <-queue.records; record != nil; record = <-queue.records {
			_, _ = output.Write(record) // A failure of the log cannot be logged.
			if len(queue.records) == 0 && queue.droppedCount.Load() > 0 {
				logger.Error("log records were dropped because the output was blocked", "count", queue.droppedCount.Swap(0))
			}
		}
	}()
	return logger, func() {
		go func() { queue.records <- nil }()
		select {
		case <-flushed:
		case <-time.After(logFlushTimeout):
		}
	}
}
