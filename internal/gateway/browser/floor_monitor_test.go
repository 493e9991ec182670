package browser

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
)

// floorModel is the Node of a floorMonitor that watches the group "north".
type floorModel struct {
	Node
	monitor floorMonitor
	now     time.Time

	token                          uint64
	isHeld, isDown, areReportsLost bool
	// reportedAt is when the replicas last reported a free floor, with reportedToken.
	reportedAt    time.Time
	reportedToken uint64
	readCount     int
}

func newFloorModel() *floorModel {
	model := &floorModel{now: time.Unix(1_000_000, 0)}
	model.monitor = floorMonitor{watches: map[string]*floorWatch{"north": {}}, signals: map[string]bool{}}
	return model
}

func (m *floorModel) FetchFloor(_ string, done func(*wire.FloorDescription, error)) {
	description := &wire.FloorDescription{Token: m.token}
	if m.readCount++; m.isHeld {
		description.Holder = &wire.FloorEntry{Handset: "crew-1"}
	}
	if m.isDown {
		done(nil, errors.New("no majority"))
	} else {
		done(description, nil)
	}
}

func (m *floorModel) GetFreeFloorAge(_ string, token uint64) (time.Duration, bool) {
	return m.now.Sub(m.reportedAt), token == m.reportedToken && !m.reportedAt.IsZero()
}

// runFor returns the state that pages have afterwards.
func (m *floorModel) runFor(duration time.Duration) FloorState {
	for range duration / floorTickInterval {
		m.now = m.now.Add(floorTickInterval)
		if m.now.Sub(m.reportedAt) >= 7*time.Second && !m.isHeld && !m.isDown && !m.areReportsLost {
			m.reportedAt, m.reportedToken = m.now, m.token
		}
		for _, read := range m.monitor.advanceWatches(m.now) {
			read.start(m, m.now)
		}
	}
	return m.monitor.watches["north"].latest
}

func TestFreeFloorIsReadOnlyAtFirstAfterASignalAndWithoutReports(t *testing.T) {
	model := newFloorModel()
	require.True(t, model.runFor(5*time.Minute).IsAvailable)
	require.Equal(t, 1, model.readCount)

	model.token++
	model.monitor.signalChange("north", false)
	require.Equal(t, model.token, model.runFor(time.Second).Token)
	model.runFor(5 * time.Minute)
	require.Equal(t, 2, model.readCount)

	model.areReportsLost = true
	model.runFor(10 * quietFloorInterval)
	require.InDelta(t, 12, model.readCount, 1)
}

func TestPagesLearnOfAnUnsignaledChangeWithinTheQuietInterval(t *testing.T) {
	model, random := newFloorModel(), rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		model.runFor(time.Duration(random.Int64N(int64(20 * time.Second))))
		model.token += random.Uint64N(2)
		model.isHeld, model.isDown, model.areReportsLost = random.IntN(4) == 0, random.IntN(4) == 0, random.IntN(4) == 0
		state := model.runFor(quietFloorInterval + floorTickInterval)
		require.Equal(t, !model.isDown, state.IsAvailable)
		if state.IsAvailable {
			require.Equal(t, model.token, state.Token)
			require.Equal(t, model.isHeld, state.Holder != nil)
		}
	}
}
