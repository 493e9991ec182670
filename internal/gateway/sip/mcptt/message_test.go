package mcptt

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	receiverReport = []byte("\x80\xc9\x00\x01\x00\x00\x00\x07")
	// encodedRelease requests an acknowledgement, and has a padded field and one with a 16-bit length.
	encodedRelease = []byte("\x94\xcc\x00\x06\x00\x00\x00\x07MCPT" + "\x06\x03ann\x00\x00\x00" + "\xc0\x00\x01x" + "\x0d\x02\x10\x00")
	release        = Message{Type: FloorRelease, RequiresAcknowledgement: true, SSRC: 7, Fields: []Field{
		NewField(6, 'a', 'n', 'n'), NewField(192, 'x'), NewUint16Field(FieldIndicator, IndicatorEmergency),
	}}
)

func TestMarshalPadsFields(t *testing.T) {
	encoded, err := release.Marshal()
	require.NoError(t, err)
	require.Equal(t, encodedRelease, encoded)
	_, err = Message{Fields: []Field{{ID: FieldGrantedParty, Value: make([]byte, 256)}}}.Marshal()
	require.ErrorContains(t, err, "256 bytes")
}

func TestParseSkipsOtherPacketsOfCompoundDatagram(t *testing.T) {
	messages, err := ParseMessages(slices.Concat(receiverReport, []byte("\x80\xcc\x00\x02\x00\x00\x00\x07PoC1"), encodedRelease))
	require.NoError(t, err)
	require.Equal(t, []Message{release}, messages)
	require.EqualValues(t, IndicatorEmergency, messages[0].GetUint16(FieldIndicator))
	require.Zero(t, messages[0].GetUint16(FieldPriority))
}

func TestParseRejectsFieldBeyondPacket(t *testing.T) {
	_, err := ParseMessages([]byte("\x80\xcc\x00\x03\x00\x00\x00\x07MCPT\x00\x03ab"))
	require.ErrorContains(t, err, "length 3")
}

func FuzzParseMessages(f *testing.F) {
	f.Add(encodedRelease)
	f.Add(slices.Concat(receiverReport, encodedRelease))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		messages, _ := ParseMessages(datagram)
		for _, message := range messages {
			encoded, err := message.Marshal()
			require.NoError(t, err)
			parsed, err := ParseMessages(encoded)
			require.NoError(t, err)
			require.Equal(t, []Message{message}, parsed)
		}
	})
}
