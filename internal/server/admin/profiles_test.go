package admin

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/network/eventloop"
	"ringtalk/internal/testing/sim"
)

func TestChangeOfOneProfileFieldErasesNoOtherInAnyClusterVersion(t *testing.T) {
	for version, expected := range map[wire.ProtocolVersion]directory.Profile{
		wire.ProtocolVersion4: {HomeGroup: "north"},
		wire.ProtocolVersion5: {HomeGroup: "north", EmergencyGroup: "south"},
	} {
		cluster, err := sim.NewCluster(sim.Config{Seed: 1, ServerCount: 1, RangeCount: 1, ProtocolVersion: version})
		require.NoError(t, err)
		server := cluster.Servers[0]
		h := NewHandler(Config{
			Directory: server.Node.Directory, Node: server.Node, Logger: slog.New(slog.DiscardHandler),
			Post: func(work func()) error { server.Call(work); cluster.RunFor(time.Second); return nil },
		})
		changeProfile := func(profile directory.Profile, fields ...string) error {
			original := httptest.NewRequest(http.MethodPost, "/", nil)
			r := &request{Request: original, original: original, handler: h, writer: httptest.NewRecorder(), arrivedAt: eventloop.Now()}
			_, err := takeResult(h.changeHandsetFields(r, []directory.HandsetChange{{Name: "ann", Profile: &profile, ProfileFields: fields}}))
			return err
		}
		require.NoError(t, changeProfile(directory.Profile{HomeGroup: "north"}))
		err = changeProfile(directory.Profile{EmergencyGroup: "south"}, "emergency_group")
		require.Equal(t, expected, directory.DecodeProfile(server.Node.Directory.GetLocalHandset(wire.HandsetID("ann")).SelectionProfile))
		require.Equal(t, version == wire.ProtocolVersion4, isFieldRefused(err, profileFieldsKey), "error: %v", err)
	}
}
