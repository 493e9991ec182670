package transport

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/testing/simnet"
)

// sendRawRecords encrypts records without checking their format.
func sendRawRecords(session *Session, records []byte) {
	session.beginDatagram()
	session.buffer = append(session.buffer, records[:min(len(records), MaxUnfragmentedSize)]...)
	session.Flush()
}

func TestInvalidDatagramsAreDroppedAndCounted(t *testing.T) {
	f := newFixture(t, 1)
	session := f.connectHandset()
	f.server.Handle(kindCustom, FromServers, func(*Session, []byte) { t.Error("a handset reached a handler for servers") })
	encrypt := func(records ...byte) []byte { return f.interceptDatagram(func() { sendRawRecords(session, records) }) }
	valid := encrypt(byte(kindText), 1, 'a')
	invertByte := func(index int) []byte {
		altered := bytes.Clone(valid)
		altered[index] ^= 0xff
		return altered
	}
	f.injectDatagram(f.handset, f.server, valid)
	for index, test := range []struct {
		datagram []byte
		expected DropReason
	}{
		{nil, DropMalformed},
		{invertByte(0), DropMalformed},
		{valid[:dataHeaderSize], DropMalformed},
		{encrypt(byte(kindText), 2, 'a'), DropMalformed},
		{encrypt(byte(wire.KindFragment), 1, 0), DropMalformed},
		{encrypt(byte(wire.KindSessionReject), 1, 0), DropMalformed},
		{make([]byte, machine.MaxDatagramSize+1), DropOversized},
		{valid, DropReplayed},
		{invertByte(1), DropUnknownSession},
		{invertByte(prefixSize), DropUnauthenticated},
		{invertByte(dataHeaderSize), DropUnauthenticated},
		{encrypt(byte(kindCustom), 0), DropUnauthorized},
		{encrypt(math.MaxUint8, 0), DropUnknownKind},
	} {
		expected := f.server.Stats().Drops
		expected[test.expected]++
		f.injectDatagram(f.handset, f.server, test.datagram)
		require.Equal(t, expected, f.server.Stats().Drops, "case %d: %s", index, test.expected)
	}
	require.Equal(t, []string{"a"}, f.server.texts)
	f.requireConnectivity()
}

func TestHandleProtoDropsMalformedPayloads(t *testing.T) {
	f := newFixture(t, 1)
	var values []string
	HandleProto(f.server.Endpoint, kindCustom, FromHandsets, func(_ *Session, message *wrapperspb.StringValue) {
		values = append(values, message.Value)
	})
	session := f.connectHandset()
	session.Send(kindCustom, []byte{0xff})
	session.SendProto(kindCustom, wrapperspb.String("valid"))
	f.RunFor(time.Second)
	require.Equal(t, []string{"valid"}, values)
	require.Equal(t, 1, f.server.countDrops(DropMalformed))
}

func TestReplayWindowMatchesASet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, highest := range []int64{0, math.MaxUint32 - 1_000_000} {
		var window replayWindow
		seen := map[int64]bool{highest: window.accept(uint32(highest))}
		for range 200_000 {
			counter := highest - 1100 + random.Int64N(1200)
			if random.IntN(500) == 0 {
				counter += 3000
			}
			counter = min(max(counter, 0), math.MaxUint32)
			if expected := !seen[counter] && highest-counter <= replayWindowSize; expected != window.accept(uint32(counter)) {
				t.Fatalf("counter %d, highest %d: expected %t", counter, highest, expected)
			}
			seen[counter], highest = true, max(highest, counter)
		}
	}
}

// FuzzHandleDatagram replaces one packet of a handshake and its first exchange. The fixture is
// deterministic, so the seed packets are valid at their own positions.
func FuzzHandleDatagram(fuzzer *testing.F) {
	run := func(t testing.TB, filter func(f *fixture, index uint8, packet simnet.Packet) bool) {
		f := newFixture(t, 1)
		var packetCount uint8
		f.Filter = func(packet simnet.Packet) bool { packetCount++; return filter(f, packetCount-1, packet) }
		f.connectHandset()
		f.exchangeTexts(1)
		f.Filter = nil
		f.requireConnectivity()
	}
	run(fuzzer, func(_ *fixture, index uint8, packet simnet.Packet) bool {
		fuzzer.Add(index, bytes.Clone(packet.Datagram))
		return true
	})
	fuzzer.Fuzz(func(t *testing.T, replacedIndex uint8, datagram []byte) {
		run(t, func(f *fixture, index uint8, packet simnet.Packet) bool {
			if index == replacedIndex {
				f.Inject(packet.Source.Address(), packet.Destination.Address(), datagram, 0)
			}
			return index != replacedIndex
		})
	})
}

// FuzzRecords sends arbitrary plaintext from an authenticated peer during a fragmented transfer.
func FuzzRecords(fuzzer *testing.F) {
	for kind := wire.KindSessionClose; kind <= wire.KindFragmentAck; kind++ {
		for _, size := range []int{pathChallengeSize, fragmentAckSize} {
			fuzzer.Add(appendRecord(nil, kind, bytes.Repeat([]byte{1}, size)), size == fragmentAckSize)
		}
	}
	fuzzer.Fuzz(func(t *testing.T, records []byte, isFromServer bool) {
		f := newFixture(t, 1)
		sender := f.connectHandset()
		receiver := f.server.session
		if isFromServer {
			sender, receiver = receiver, sender
		}
		if len(records) >= clockRecordSize {
			receiver.peerClock.handleRecord(records, receiver.endpoint.now())
		}
		receiver.Send(kindText, make([]byte, 5000))
		sendRawRecords(sender, records)
		f.RunFor(time.Second)
		require.GreaterOrEqual(t, receiver.RoundTripTime(), time.Duration(0))
	})
}
