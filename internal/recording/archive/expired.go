package archive

import (
	"encoding/binary"

	"ringtalk/internal/base/wire"
)

// expiredBounds has the latest start and the latest expiry of the bursts with audio that ActionExpire has removed.
type expiredBounds struct{ StartedAtMs, ExpiresAtMs int64 }

func (b expiredBounds) include(startedAt, expiresAt int64) expiredBounds {
	return expiredBounds{max(b.StartedAtMs, startedAt), max(b.ExpiresAtMs, expiresAt)}
}

func readExpiredBounds(volume Volume) (bounds expiredBounds, err error) {
	value, err := volume.Get([]byte{expiredPrefix})
	_, _ = binary.Decode(value, binary.BigEndian, &bounds) // An absent value is zero.
	return bounds, err
}

func (t *transaction) addExpired(record *wire.ArchiveRecord) {
	if record.AudioSize > 0 {
		t.expired = t.expired.include(record.Info.StartedAtMs, record.Info.ExpiresAtMs)
	}
}

func (t *transaction) updateExpiredBounds() error {
	if t.expired == (expiredBounds{}) {
		return nil
	}
	stored, err := readExpiredBounds(t.volume)
	// Every field has a fixed size.
	value, _ := binary.Append(nil, binary.BigEndian, t.expired.include(stored.StartedAtMs, stored.ExpiresAtMs))
	t.changes = append(t.changes, Change{[]byte{expiredPrefix}, value})
	return err
}
