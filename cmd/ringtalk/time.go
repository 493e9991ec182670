package main

import (
	"errors"
	"strings"
	"time"

	"ringtalk/internal/base/clock"
)

// periodFormats describes the input of parsePeriod in the usage of a flag.
const periodFormats = "`time`: RFC 3339, a local date or time as in \"2030-01-02 15:04\", or an age such as 2h or 7d"

// parsePeriod returns the day, minute, second or millisecond that text names, from start up to, and without, end.
func parsePeriod(text string, location *time.Location) (start, end time.Time, err error) {
	text = strings.Replace(strings.TrimSpace(text), " ", "T", 1)
	if age, err := clock.ParseDuration(text); err == nil && age >= 0 {
		start = time.Now().Add(-age)
		return start, start.Add(time.Millisecond), nil
	}
	if date, err := time.Parse(time.DateOnly, text); err == nil {
		return clock.FindStartOfDay(date, location), clock.FindStartOfDay(date.AddDate(0, 0, 1), location), nil
	}
	lengths := map[string]time.Duration{"2006-01-02T15:04": time.Minute, "2006-01-02T15:04:05": time.Second}
	for layout, length := range lengths {
		if strings.ContainsAny(text, ".,") {
			length = time.Millisecond
		}
		if start, err := time.Parse(layout+"Z07:00", text); err == nil {
			return start, start.Add(length), nil
		}
		if civil, err := time.Parse(layout, text); err == nil {
			start, err = clock.ResolveLocalTime(civil, location)
			return start, start.Add(length), err
		}
	}
	return start, end, errors.New(`expected 2030-01-02, "2030-01-02 15:04", 2030-01-02T15:04:05Z or an age such as 2h or 7d`)
}

func formatLocalTime(instant time.Time) string { return instant.Local().Format(time.RFC3339) }
