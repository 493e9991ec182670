package browser

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
)

func FuzzParseFrame(f *testing.F) {
	f.Add(Frame{Group: "north", Token: 1 << 62, Sequence: 7, TimeMillis: -5, Payload: []byte{0xf8}}.Append(nil))
	f.Add(Frame{Group: "north"}.Append(nil)[:frameHeaderSize+1])
	f.Fuzz(func(t *testing.T, message []byte) {
		if parsed, err := ParseFrame(message); err == nil {
			require.Equal(t, message, parsed.Append(nil))
		}
	})
}

func FuzzParsePageMessage(f *testing.F) {
	f.Add([]byte(`{"type":"hello","version":1,"instance":"18446744073709551615","selection":{"scanned":["a"]}}`))
	f.Add([]byte(`{"type":"press","request":-1}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		if message, err := parsePageMessage(content); err != nil {
			require.Zero(t, message)
		}
	})
}

func TestLeaseExpiryIsRoundedDown(t *testing.T) {
	occurredAt := client.Time(0).Add(time.Second + 999*time.Microsecond)
	require.EqualValues(t, 4000, describeEvent(client.Event{Lease: 3 * time.Second}, occurredAt).LeaseExpiry)
	require.Zero(t, describeEvent(client.Event{Type: client.EventGranted}, occurredAt).LeaseExpiry)
}
