package directory

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

// Retention is how long recordings are kept, in seconds, or one of the constants. As text it is
// "default", "off", a number of days such as "90d", or a duration such as "36h".
type Retention int64

// The retentions that are not durations. The values are stored.
const (
	RetentionDefault Retention = 0
	RetentionOff     Retention = -1
)

const (
	minRetention = time.Minute
	// MaxRetention is the longest retention of a group or an overlay.
	MaxRetention = 36_500 * clock.Day
)

// NewRetention converts a duration, of which zero means that recording is off.
func NewRetention(duration time.Duration) Retention {
	return cmp.Or(Retention(duration/time.Second), RetentionOff)
}

// Resolve returns r as a duration, which is zero if recording is off. RetentionDefault yields fallback.
func (r Retention) Resolve(fallback time.Duration) time.Duration {
	if r == RetentionDefault {
		return fallback
	}
	return time.Duration(max(r, 0)) * time.Second
}

// String returns the text that UnmarshalText accepts.
func (r Retention) String() string {
	switch duration := r.Resolve(0); {
	case r == RetentionDefault:
		return "default"
	case duration == 0:
		return "off"
	case duration%clock.Day == 0:
		return fmt.Sprintf("%dd", duration/clock.Day)
	case duration%time.Hour == 0:
		return fmt.Sprintf("%dh", duration/time.Hour)
	default:
		return duration.String()
	}
}

// MarshalText implements encoding.TextMarshaler.
func (r Retention) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Retention) UnmarshalText(text []byte) error {
	value := strings.ToLower(strings.TrimSpace(string(text)))
	if named, isNamed := map[string]Retention{"default": RetentionDefault, "off": RetentionOff}[value]; isNamed {
		*r = named
		return nil
	}
	duration, err := clock.ParseDuration(value)
	if err != nil || duration < minRetention || duration > MaxRetention {
		return fmt.Errorf(
			"retention is %.40q, expected off, default, or a duration from 1m to 36500d such as 36h or 90d",
			text,
		)
	}
	*r = Retention(duration / time.Second)
	return nil
}

// InitialRetention applies until a server's configuration or an operator sets the overlay's retention.
const InitialRetention = 24 * time.Hour

// ResolveDefault returns the overlay's retention. setting may be nil.
func ResolveDefault(setting *wire.DefaultRetention) time.Duration {
	return Retention(setting.GetCurrentS()).Resolve(InitialRetention)
}
