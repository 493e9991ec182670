package record

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
)

// FormatVersion is the version in the Start entry of the records that this package reads.
const FormatVersion = 2

// Writer writes entries as JSON lines. It is safe for concurrent use.
type Writer struct {
	mutex  sync.Mutex
	output *bufio.Writer
}

// NewWriter returns a Writer that buffers its output until Flush.
func NewWriter(output io.Writer) *Writer { return &Writer{output: bufio.NewWriterSize(output, 1<<16)} }

// WriteEntry appends entry. Flush reports a write error.
func (w *Writer) WriteEntry(entry Entry) {
	line, _ := json.Marshal(entry) // No field of Entry can fail to encode.
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_, _ = w.output.Write(append(line, '\n'))
}

// Flush writes the buffered entries and returns the first write error.
func (w *Writer) Flush() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.output.Flush()
}

// ReadEntries returns the entries of a complete record, ordered by time.
func ReadEntries(input io.Reader) ([]Entry, error) {
	var entries []Entry
	for decoder := json.NewDecoder(input); decoder.More(); {
		var entry Entry
		if err := decoder.Decode(&entry); err != nil {
			return nil, fmt.Errorf("entry %d: %w", len(entries)+1, err)
		}
		if entry.Kind == Played && len(entry.Sequences) != len(entry.Times) {
			return nil, fmt.Errorf("entry %d has %d sequences and %d times",
				len(entries)+1, len(entry.Sequences), len(entry.Times))
		}
		entries = append(entries, entry)
	}
	slices.SortStableFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Time, b.Time) })
	if len(entries) == 0 || entries[0].FormatVersion != FormatVersion {
		return nil, fmt.Errorf("the record does not start with format_version %d", FormatVersion)
	}
	if entries[len(entries)-1].Kind != Finish {
		return nil, errors.New("the record does not end with a finish entry")
	}
	return entries, nil
}
