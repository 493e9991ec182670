package controller

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
)

func TestOnlyAServerOfTheOverlaySignsTheTicketOfAFallbackGroup(t *testing.T) {
	now := time.Now()
	newIssuer := func() func(identity.Kind) *identity.Credentials {
		authority, err := identity.NewAuthority(rand.Reader)
		require.NoError(t, err)
		return func(kind identity.Kind) *identity.Credentials {
			credentials, err := authority.Issue(rand.Reader, now, identity.Request{Name: "north-1", Kind: kind})
			require.NoError(t, err)
			return credentials
		}
	}
	issue, group := newIssuer(), wire.FormatFallbackGroup("north")
	own, signer := issue(identity.KindServer), issue(identity.KindServer)
	state := &wire.FloorState{TicketKeys: [][]byte{[]byte("lost")}}
	definition := &wire.BurstInfo{Group: group, Token: 7, Talker: "ann", StartedAtMs: now.UnixMilli()}
	verify := func(group string, ticket []byte) *wire.BurstInfo {
		verified, _ := verifyServerSignature(own, wire.GroupID(group), ticket)
		return verified
	}

	ticket := signTicket(state, definition, signer)
	require.True(t, proto.Equal(definition, verify(group, ticket)))
	require.True(t, proto.Equal(definition, VerifyTicket(state.TicketKeys, ticket)))
	require.Nil(t, verify(wire.FormatFallbackGroup("south"), ticket))
	require.Nil(t, verify("north", signTicket(state, &wire.BurstInfo{Group: "north"}, signer)))
	for _, other := range []*identity.Credentials{nil, issue(identity.KindHandset), newIssuer()(identity.KindServer)} {
		require.Nil(t, verify(group, signTicket(state, definition, other)))
	}
	for index := range len(ticket) - ticketTagSize {
		altered := bytes.Clone(ticket)
		altered[index] ^= 1
		require.Nil(t, verify(group, altered), "byte %d", index)
		require.Nil(t, verify(group, ticket[:index]), "%d bytes", index)
	}
	signedSize := len(ticket) - ticketTagSize
	extended := slices.Concat(ticket[:signedSize], mustMarshal(&wire.BurstInfo{Token: 8}), ticket[signedSize:])
	require.Nil(t, verify(group, extended))
}
