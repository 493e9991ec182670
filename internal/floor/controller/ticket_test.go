package controller

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

func TestTicketIsValidOnlyUnchangedAndForItsFloor(t *testing.T) {
	definition := &wire.BurstInfo{Group: "north", Token: 7, Talker: "ada", StartedAtMs: 1000, FrameLimit: 50}
	state := &wire.FloorState{Token: 7, Burst: definition, TicketKeys: [][]byte{[]byte("first")}}
	ticket := issueTicket(state, nil)
	state.Token, state.TicketKeys = 900, append(state.TicketKeys, []byte("second"))
	assert.True(t, proto.Equal(definition, VerifyTicket(state.TicketKeys, ticket)))
	assert.Nil(t, issueTicket(state, nil), "the definition is of an earlier grant")

	assert.Nil(t, VerifyTicket(nil, ticket))
	assert.Nil(t, VerifyTicket([][]byte{[]byte("other")}, ticket))
	for index := range ticket {
		altered := bytes.Clone(ticket)
		altered[index] ^= 1
		assert.Nil(t, VerifyTicket(state.TicketKeys, altered))
		assert.Nil(t, VerifyTicket(state.TicketKeys, ticket[:index]))
	}
}
