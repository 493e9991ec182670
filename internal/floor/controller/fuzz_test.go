package controller

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
)

func FuzzVerifyTicket(f *testing.F) {
	state := &wire.FloorState{Token: 7, Burst: &wire.BurstInfo{Token: 7}, TicketKeys: [][]byte{[]byte("key")}}
	issued := issueTicket(state, nil)
	f.Add(issued)
	f.Add(issued[1:])
	f.Fuzz(func(t *testing.T, ticket []byte) {
		require.Equal(t, bytes.Equal(ticket, issued), VerifyTicket(state.TicketKeys, ticket) != nil)
	})
}
