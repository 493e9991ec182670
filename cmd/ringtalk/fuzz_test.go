package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func FuzzParsePeriod(f *testing.F) {
	location, err := time.LoadLocation("America/New_York")
	require.NoError(f, err)
	for _, text := range []string{"2030-03-10", "2030-03-10 02:30", "2030-01-02T15:04:05.5Z", "2h", "7d"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if start, end, err := parsePeriod(text, location); err == nil {
			require.True(t, start.Before(end))
		}
	})
}
