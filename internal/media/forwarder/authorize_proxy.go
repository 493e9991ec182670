package forwarder

import (
	"bytes"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

const (
	proxiedCheckLifetime = time.Second
	maxProxiedCheckCount = 1024
)

// proxiedCheck is a membership check that a fan-out server passes to a replica for an entry server.
type proxiedCheck struct {
	entry       *transport.Session
	handset     []byte
	requestedAt clock.Time
	// The entry server's retransmissions clear isSent and set isRepeated.
	isSent, isRepeated bool
}

func (t *stream) addProxiedChecks(entry *transport.Session, handsets [][]byte) {
	for _, handset := range handsets {
		index := slices.IndexFunc(t.checks.proxied, func(check proxiedCheck) bool {
			return check.entry == entry && bytes.Equal(check.handset, handset)
		})
		added := proxiedCheck{entry: entry, handset: handset, requestedAt: t.getTime(), isRepeated: index >= 0}
		switch {
		case added.isRepeated:
			t.checks.proxied[index] = added
		case len(t.checks.proxied) < maxProxiedCheckCount:
			t.checks.proxied = append(t.checks.proxied, added)
		default:
			t.service.endpoint.CountDrop(transport.DropOverloaded)
		}
	}
	t.scheduleAuthorization(0)
}

// appendProxiedChecks appends the handsets of the unsent checks, and discards the expired ones.
func (t *stream) appendProxiedChecks(handsets [][]byte) (_ [][]byte, isRepeated bool) {
	t.checks.proxied = slices.DeleteFunc(t.checks.proxied, func(check proxiedCheck) bool {
		return t.getTime().Sub(check.requestedAt) > proxiedCheckLifetime
	})
	for index := range t.checks.proxied {
		if check := &t.checks.proxied[index]; !check.isSent {
			handsets, isRepeated, check.isSent = append(handsets, check.handset), isRepeated || check.isRepeated, true
		}
	}
	return handsets, isRepeated
}

// answerProxiedChecks passes a replica's authorizations to the entry servers that wait for them.
func (t *stream) answerProxiedChecks(reply *wire.AuthorizeReply) {
	t.checks.proxied = slices.DeleteFunc(t.checks.proxied, func(check proxiedCheck) bool {
		isChecked := func(handset []byte) bool { return bytes.Equal(handset, check.handset) }
		answer := &wire.AuthorizeReply{
			Group: reply.Group, Version: reply.Version, AsOf: reply.AsOf,
			MemberCount: reply.MemberCount, IsIncident: reply.IsIncident,
		}
		switch {
		case slices.ContainsFunc(reply.Allowed, isChecked):
			answer.Allowed = [][]byte{check.handset}
		case slices.ContainsFunc(reply.Denied, isChecked):
			answer.Denied = [][]byte{check.handset}
		default:
			return false
		}
		check.entry.SendProto(wire.KindAuthorizeReply, answer)
		return true
	})
}
