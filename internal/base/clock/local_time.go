package clock

import (
	"fmt"
	"slices"
	"time"
)

// listInstants returns the instants at which the clocks of location show the date and time that civil has in UTC,
// earliest first. Around a change of the offset there are none or two.
func listInstants(civil time.Time, location *time.Location) (instants []time.Time) {
	for _, dayCount := range []int{-1, 1} {
		_, offset := civil.AddDate(0, 0, dayCount).In(location).Zone()
		instant := civil.Add(-time.Duration(offset) * time.Second).In(location)
		if _, actualOffset := instant.Zone(); actualOffset == offset {
			instants = append(instants, instant)
		}
	}
	return slices.CompactFunc(instants, time.Time.Equal)
}

// ResolveLocalTime returns the instant in location of the date and time that civil has in UTC. Unlike time.Date,
// it refuses a time that a change of the offset skips or repeats.
func ResolveLocalTime(civil time.Time, location *time.Location) (time.Time, error) {
	switch instants := listInstants(civil, location); len(instants) {
	case 0:
		return time.Time{}, fmt.Errorf("local time %s does not exist: the clocks skip it", civil.Format(time.DateTime))
	case 1:
		return instants[0], nil
	default:
		return time.Time{}, fmt.Errorf("local time %s occurs twice; write %s or %s",
			civil.Format(time.DateTime), instants[0].Format(time.RFC3339), instants[1].Format(time.RFC3339))
	}
}

// FindStartOfDay returns the first instant in location of a date, which is given as its midnight in UTC.
func FindStartOfDay(date time.Time, location *time.Location) time.Time {
	if instants := listInstants(date, location); len(instants) > 0 {
		return instants[0]
	}
	_, transition := date.AddDate(0, 0, -1).In(location).ZoneBounds()
	return transition
}
