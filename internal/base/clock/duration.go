package clock

import (
	"strconv"
	"strings"
	"time"
)

// Day is the length of the unit "d".
const Day = 24 * time.Hour

// ParseDuration is time.ParseDuration that also accepts up to 65,535 whole days, such as "90d".
func ParseDuration(text string) (time.Duration, error) {
	if digits, isInDays := strings.CutSuffix(text, "d"); isInDays {
		dayCount, err := strconv.ParseUint(digits, 10, 16)
		return time.Duration(dayCount) * Day, err
	}
	return time.ParseDuration(text)
}
