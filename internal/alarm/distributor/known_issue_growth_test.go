package distributor

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/storage"
	"ringtalk/internal/testing/knownissue"
)

func TestUnresolvedAlarmsInMemoryAreBounded(t *testing.T) {
	s := loadService(t, storage.NewMemoryDisk(), time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))
	for index := range 2 * maxResolvedCount {
		s.putRecord(&wire.AlarmRecord{
			Handset: "crew", Id: fmt.Sprint(index), Press: &wire.AlarmPress{Sequence: 1},
			Acknowledgements: []*wire.AlarmAcknowledgement{{Sequence: 1, NeedsResolution: true}},
		}, 0)
	}
	runFor(s, 2*expiryInterval)
	knownissue.ExpectFailure(t, "alarm-growth", func(t knownissue.T) { assert.LessOrEqual(t, len(s.table.entries), maxResolvedCount) })
}
