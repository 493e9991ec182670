package clock

import (
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLocalTimeIsUniqueOrRefused(t *testing.T) {
	location, err := time.LoadLocation("America/Chicago")
	require.NoError(t, err)
	instant, err := ResolveLocalTime(time.Date(2024, 11, 3, 2, 0, 0, 0, time.UTC), location)
	require.NoError(t, err)
	assert.Equal(t, "2024-11-03T02:00:00-06:00", instant.Format(time.RFC3339))
	_, err = ResolveLocalTime(time.Date(2024, 11, 3, 1, 30, 0, 0, time.UTC), location)
	assert.ErrorContains(t, err, "2024-11-03T01:30:00-05:00 or 2024-11-03T01:30:00-06:00")
	_, err = ResolveLocalTime(time.Date(2024, 3, 10, 2, 30, 0, 0, time.UTC), location)
	assert.ErrorContains(t, err, "does not exist")
}

func TestDayStartsAtItsFirstInstantWhenMidnightIsSkippedOrRepeated(t *testing.T) {
	location, err := time.LoadLocation("America/Havana")
	require.NoError(t, err)
	for _, expected := range []string{"2024-03-10T01:00:00-04:00", "2024-11-03T00:00:00-04:00"} {
		date, err := time.Parse(time.DateOnly, expected[:len(time.DateOnly)])
		require.NoError(t, err)
		assert.Equal(t, expected, FindStartOfDay(date, location).Format(time.RFC3339))
	}
}
