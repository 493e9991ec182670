package location

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
)

var north = wire.GroupID("north")

func newIndex() *index { return &index{groups: map[wire.ID]*wire.GroupLocation{}} }

func encodeCommand(server string, firstToken, lastToken, amendedVersion uint64) []byte {
	return encodeLocations([]*wire.GroupLocation{{
		Group: north.Bytes(), AmendedToken: firstToken, AmendedVersion: amendedVersion,
		Stores: []*wire.StoreInterval{{Server: []byte(server), FirstToken: firstToken, LastToken: lastToken}},
	}})
}

func TestLookupAsksOnlyTheStoresOfItsTokens(t *testing.T) {
	original, restored := newIndex(), newIndex()
	require.Empty(t, original.Snapshot(), "servers of protocol version 1 accept only an empty index")
	for _, command := range [][]byte{
		encodeCommand("old", 1, 20, 0), encodeCommand("new", 15, 40, 0), encodeCommand("states", 0, 0, 0),
		encodeCommand("old", 1, 10, 0), []byte("malformed"),
	} {
		original.Apply(command)
	}
	require.NoError(t, restored.Restore(original.Snapshot()))
	location := restored.groups[north]
	assert.Equal(t, [][]byte{[]byte("old")}, ListStores(location, 13, 14))
	assert.Equal(t, [][]byte{[]byte("old"), []byte("new")}, ListStores(location, 19, 20))
	assert.Equal(t, [][]byte{[]byte("new")}, ListStores(location, 20, 99))
	assert.Len(t, ListStores(location, 0, 0), 3)
}

func TestBothStoresOfAVersionCountAsOneAmendment(t *testing.T) {
	x := newIndex()
	x.Apply(encodeCommand("east", 7, 7, 100))
	x.Apply(encodeCommand("west", 7, 7, 100))
	assert.EqualValues(t, 1, x.groups[north].AmendmentCount)
	x.Apply(encodeCommand("west", 7, 7, 101))
	assert.EqualValues(t, 2, x.groups[north].AmendmentCount)
	assert.EqualValues(t, 7, x.groups[north].AmendedToken)
}

func TestAmendmentsOfTwoBurstsInOneCommandNameNeither(t *testing.T) {
	p := &publication{pending: map[wire.ID]*wire.GroupLocation{}}
	p.addPending(north, 7, 100)
	p.addPending(north, 0, 0)
	assert.EqualValues(t, 7, p.pending[north].AmendedToken)
	p.addPending(north, 8, 200)
	assert.Zero(t, p.pending[north].AmendedToken)
	assert.NotZero(t, p.pending[north].AmendedVersion)
}
