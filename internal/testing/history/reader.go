package history

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const (
	// maxLineSize holds a link model with two traces of netem.MaxTraceLength.
	maxLineSize = 96 << 20
	// A batch of batchLineCount lines is parsed in parallel, in chunks of chunkLineCount lines.
	batchLineCount = 1 << 15
	chunkLineCount = 1 << 11
)

// inputLine is one line of a history and the result of parsing it.
type inputLine struct {
	number int
	text   []byte
	record Record
	err    error
}

// ReadFile passes every record of the file at path to sink. It decompresses .gz and .zst files.
func ReadFile(path string, sink Sink) error {
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("read history: %w", err)
	}
	defer file.Close()
	input, err := openDecompressor(file)
	if err == nil {
		defer input.Close()
		err = Read(input, sink)
	}
	if err != nil {
		return fmt.Errorf("read history %s: %w", path, err)
	}
	return nil
}

func openDecompressor(file *os.File) (io.ReadCloser, error) {
	switch filepath.Ext(file.Name()) {
	case ".gz":
		return gzip.NewReader(file)
	case ".zst":
		decoder, err := zstd.NewReader(file)
		return decoder.IOReadCloser(), err
	default:
		return io.NopCloser(file), nil
	}
}

// Read passes the records of input to sink in order, and stops at the first invalid line.
// It ignores blank lines and unknown fields.
func Read(input io.Reader, sink Sink) error {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(make([]byte, fileBufferSize), maxLineSize)
	var batch []inputLine
	for number := 1; scanner.Scan(); number++ {
		if text := bytes.TrimSpace(scanner.Bytes()); len(text) > 0 {
			batch = append(batch, inputLine{number: number, text: slices.Clone(text)})
		}
		if len(batch) == batchLineCount {
			if err := parseBatch(batch, sink); err != nil {
				return err
			}
			batch = batch[:0]
		}
	}
	if err := scanner.Err(); err != nil {
		return err
	}
	return parseBatch(batch, sink)
}

func parseBatch(batch []inputLine, sink Sink) error {
	var parsers sync.WaitGroup
	for chunk := range slices.Chunk(batch, chunkLineCount) {
		parsers.Go(func() {
			for index := range chunk {
				line := &chunk[index]
				if line.err = json.Unmarshal(line.text, &line.record); line.err == nil {
					line.err = line.record.Validate()
				}
			}
		})
	}
	parsers.Wait()
	for index := range batch {
		line := &batch[index]
		if line.err != nil {
			return fmt.Errorf("line %d: %w", line.number, line.err)
		}
		sink.Add(&line.record)
	}
	return nil
}
