package controller

import (
	"time"

	"ringtalk/internal/base/clock"
)

// recentMap remembers each entry for at least the retention with which it was stored, unless more
// than maxRecentCount others follow it. The zero value is empty.
type recentMap[K comparable, V any] struct {
	current, previous map[K]V
	rotatedAt         clock.Time
}

const maxRecentCount = 65536

func (m *recentMap[K, V]) store(now clock.Time, retention time.Duration, key K, value V) {
	if m.current == nil || now.Sub(m.rotatedAt) > retention || len(m.current) >= maxRecentCount {
		m.current, m.previous, m.rotatedAt = map[K]V{}, m.current, now
	}
	m.current[key] = value
}

func (m *recentMap[K, V]) find(key K) (value V, isFound bool) {
	if value, isFound = m.current[key]; !isFound {
		value, isFound = m.previous[key]
	}
	return value, isFound
}
