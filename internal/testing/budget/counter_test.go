package budget

import (
	"go/ast"
	"go/constant"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/testing/simnet"
)

// readKindNames returns the names of the wire.Kind constants, without their prefix.
func readKindNames(t *testing.T) map[wire.Kind]string {
	t.Helper()
	paths, err := filepath.Glob("../../base/wire/*.go")
	require.NoError(t, err)
	var files []*ast.File
	fileSet := token.NewFileSet()
	for _, path := range paths {
		file, err := parser.ParseFile(fileSet, path, nil, 0)
		require.NoError(t, err)
		files = append(files, file)
	}
	// The imports stay unresolved, which does not affect the constants.
	config := types.Config{IgnoreFuncBodies: true, Error: func(error) {}}
	checked, _ := config.Check("wire", fileSet, files, nil)
	names := map[wire.Kind]string{}
	for _, identifier := range checked.Scope().Names() {
		declared, isConstant := checked.Scope().Lookup(identifier).(*types.Const)
		if name, isKind := strings.CutPrefix(identifier, "Kind"); isConstant && isKind {
			value, _ := constant.Uint64Val(declared.Val())
			names[wire.Kind(value)] = name
		}
	}
	require.Equal(t, "Frames", names[wire.KindFrames])
	return names
}

// counter counts the servers' traffic of one phase.
type counter struct {
	t         *testing.T
	kindNames map[wire.Kind]string
	// datagrams is keyed by route and first message. One between servers counts at both.
	datagrams map[string]float64
	// raftMessages is keyed by type.
	raftMessages map[string]float64
}

func newCounter(t *testing.T) *counter {
	t.Helper()
	return &counter{t, readKindNames(t), map[string]float64{}, map[string]float64{}}
}

func isServer(host *simnet.Host) bool { return strings.HasPrefix(host.Name(), "server-") }

func (c *counter) countPacket(packet simnet.Packet) bool {
	var names []string
	transport.VisitMessages(packet.Datagram, func(kind wire.Kind, payload []byte) {
		names = append(names, c.kindNames[kind])
		if kind == wire.KindRangeEnvelope {
			c.countRaftMessage(payload)
		}
	})
	name := append(names, "(none)")[0]
	switch {
	case isServer(packet.Source) && isServer(packet.Destination):
		c.datagrams["between "+name] += 2
	case isServer(packet.Source):
		c.datagrams["out "+name]++
	case isServer(packet.Destination):
		c.datagrams["in "+name]++
	}
	return true
}

func (c *counter) countRaftMessage(payload []byte) {
	var envelope wire.RangeEnvelope
	require.NoError(c.t, proto.Unmarshal(payload, &envelope))
	if envelope.GetRaft() == nil {
		return
	}
	var message raftpb.Message
	require.NoError(c.t, proto.Unmarshal(envelope.GetRaft().Message, &message))
	name := message.GetType().String()
	if message.GetType() == raftpb.MsgApp && len(message.Entries) == 0 {
		name += " (empty)"
	}
	c.raftMessages[name]++
}
