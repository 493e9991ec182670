package main

import (
	"bufio"
	"io"
	"strings"
	"unicode/utf8"
)

const (
	columnGap = 2
	// maxColumnWidth keeps one long cell from padding every row, as text/tabwriter would: with 400,000 rows, a list of
	// 200 groups would add a gigabyte of spaces.
	maxColumnWidth = 64
)

// writeAligned replaces the tabs of text with spaces, so that the cells of consecutive lines with tabs form columns.
// A cell that is wider than maxColumnWidth shifts only the rest of its own line.
func writeAligned(output io.Writer, text string) error {
	writer := bufio.NewWriter(output) // It keeps its first error for Flush.
	var rows []string
	for line := range strings.Lines(text) {
		if strings.Contains(line, "\t") {
			rows = append(rows, line)
			continue
		}
		writeRows(writer, rows)
		rows = nil
		_, _ = writer.WriteString(line)
	}
	writeRows(writer, rows)
	return writer.Flush()
}

func writeRows(writer *bufio.Writer, rows []string) {
	var widths []int
	for _, row := range rows {
		cells := strings.Split(row, "\t")
		for column, cell := range cells[:len(cells)-1] {
			if column == len(widths) {
				widths = append(widths, 0)
			}
			if width := utf8.RuneCountInString(cell); width <= maxColumnWidth {
				widths[column] = max(widths[column], width)
			}
		}
	}
	for _, row := range rows {
		cells := strings.Split(row, "\t")
		for column, cell := range cells[:len(cells)-1] {
			_, _ = writer.WriteString(cell)
			_, _ = writer.WriteString(strings.Repeat(" ", max(widths[column]-utf8.RuneCountInString(cell), 0)+columnGap))
		}
		_, _ = writer.WriteString(cells[len(cells)-1])
	}
}
