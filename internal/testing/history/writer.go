package history

import (
	"bufio"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const fileBufferSize = 1 << 18

// Writer is a Sink that writes a history file. It is safe for concurrent use.
type Writer struct {
	mutex   sync.Mutex
	buffer  *bufio.Writer
	closers []io.Closer
}

// Create creates or truncates the history file at path. A path that ends in .gz or .zst is compressed.
func Create(path string) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, fmt.Errorf("create history: %w", err)
	}
	var compressor io.WriteCloser
	switch filepath.Ext(path) { // The constructors fail only for an invalid level.
	case ".gz":
		compressor, _ = gzip.NewWriterLevel(file, gzip.BestSpeed)
	case ".zst":
		compressor, _ = zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest))
	default:
		return &Writer{buffer: bufio.NewWriterSize(file, fileBufferSize), closers: []io.Closer{file}}, nil
	}
	return &Writer{buffer: bufio.NewWriterSize(compressor, fileBufferSize), closers: []io.Closer{compressor, file}}, nil
}

// Add writes one record. Close returns the first write error.
func (w *Writer) Add(record *Record) {
	line := record.AppendLine(nil)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_, _ = w.buffer.Write(line)
}

// Close flushes and closes the file.
func (w *Writer) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	err := w.buffer.Flush()
	for _, closer := range w.closers {
		err = errors.Join(err, closer.Close())
	}
	if err != nil {
		return fmt.Errorf("write history: %w", err)
	}
	return nil
}
