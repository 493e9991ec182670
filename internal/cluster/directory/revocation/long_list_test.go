package revocation_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/state"
	"ringtalk/internal/server/node"
	"ringtalk/internal/testing/directorytest"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestNewCrewsOfAReplacementOverlayDoNotLengthenTheRevocationList(t *testing.T) {
	const crewCount = 5000
	s := directorytest.StartSimulation(t, 1, 0)
	getEarlierRole := s.MarkOverlayReplaced()
	for rangeID := range wire.RangeID(directorytest.SimulatedRangeCount) {
		snapshot := &wire.RangeSnapshot{}
		require.NoError(t, proto.Unmarshal(s.ExportRange(rangeID), snapshot))
		snapshot.Modules = []*wire.RangeModuleState{state.EncodeLostState(0)}
		s.ImportRange(rangeID, wire.MustMarshal(snapshot))
		_, err := directorytest.CallNode(s, func(n *node.Node, done func(bool, error)) {
			n.Directory.ContinueEmpty(rangeID, func(err error) { done(true, err) })
		})
		require.NoError(t, err)
	}
	s.RunFor(2 * time.Second)
	entryCount := s.Servers[0].Node.Directory.CountEntries()
	changes := []directory.HandsetChange{{Name: "dana", Role: "dispatcher"}}
	for index := range crewCount {
		changes = append(changes, directory.HandsetChange{Name: fmt.Sprint("crew-", index)})
	}
	require.NoError(t, s.ChangeHandsets(changes...))
	s.RunFor(2 * time.Second)
	assert.Equal(t, entryCount+1, s.Servers[0].Node.Directory.CountEntries())
	assert.Equal(t, identity.RoleCrew, getEarlierRole("crew-7"))
	assert.Equal(t, identity.RoleDispatcher, getEarlierRole("dana"))
}

// storeEntries stores count entries with version. They have no record, whose import would publish another version.
func storeEntries(s *directorytest.Simulation, firstIndex, count int, version uint64) {
	var entries []*wire.Revocation
	for index := range count {
		name := fmt.Sprint(";setting ", firstIndex+index)
		entries = append(entries, &wire.Revocation{Handset: name, Version: version, MinIssuedAtS: int64(version), Role: "crew"})
	}
	_, err := directorytest.CallNode(s, func(n *node.Node, done func(bool, error)) {
		n.Directory.StoreRevocations(entries, func(err error) { done(true, err) })
	})
	require.NoError(s.T, err)
}

// After a restore of range 0, a server accepts no other server's messages until it has the new revision.
func TestRestoreOfALongListSendsOnlyItsDifferences(t *testing.T) {
	for _, isOlderBackup := range []bool{false, true} {
		s := directorytest.StartSimulation(t, 1, 0)
		exported := s.ExportRange(state.RevocationRange)
		if storeEntries(s, 0, 10_000, 1); !isOlderBackup {
			exported = s.ExportRange(state.RevocationRange)
		}
		storeEntries(s, 10_000, 5, 1)
		s.RunFor(5 * time.Second)
		replicas, _ := s.ListVoters(state.RevocationRange)
		var other *sim.Server
		for _, server := range s.Servers[1:] {
			if server.Node.Host.GetRange(state.RevocationRange) == nil {
				other = server
			}
		}
		receivedBefore := other.Node.Endpoint.Stats().BytesReceived
		s.ImportRange(state.RevocationRange, exported)
		s.RunFor(900 * time.Millisecond)
		listSize := len(replicas[0].Node.Directory.ExportRevocations())
		assert.Less(t, int(other.Node.Endpoint.Stats().BytesReceived-receivedBefore), listSize/2)
		assert.NotZero(t, decodeList(s, other).Revision.Generation)
	}
}

func decodeList(s *directorytest.Simulation, server *sim.Server) *wire.RevocationList {
	list := &wire.RevocationList{}
	require.NoError(s.T, proto.Unmarshal(server.Node.Directory.ExportRevocations(), list))
	return list
}

func TestListsFollowTheModelThroughRandomRestoresAndOutages(t *testing.T) {
	directorytest.RunSeeds(t, 0, func(t *testing.T, s *directorytest.Simulation) {
		random, expected := rand.New(rand.NewPCG(s.Servers[0].Node.Directory.Env.Random.Uint64(), 0)), map[string]uint64{}
		backups := [][]byte{s.ExportRange(state.RevocationRange)}
		for step := range uint64(30) {
			switch random.IntN(5) {
			case 0:
				backups = append(backups, s.ExportRange(state.RevocationRange))
			case 1:
				s.ImportRange(state.RevocationRange, backups[random.IntN(len(backups))])
			case 2:
				// The first server makes the calls, and the second and third are in other sites.
				server := s.Servers[1+3*random.IntN(3)]
				if server.IsHealthy() {
					s.InjectServerFault(workload.ActionIsolate, server).EndAfter(time.Duration(random.IntN(4000)) * time.Millisecond)
				}
			default:
				firstIndex, count := random.IntN(1500), []int{1, 30, 600}[random.IntN(3)]
				storeEntries(s, firstIndex, count, step+1)
				for index := range count {
					expected[fmt.Sprint(";setting ", firstIndex+index)] = step + 1
				}
				s.RunFor(100 * time.Millisecond)
			}
			s.RunFor(time.Duration(random.IntN(600)) * time.Millisecond)
		}
		s.RunFor(30 * time.Second)
		for _, server := range s.Servers {
			actual := map[string]uint64{}
			for _, entry := range decodeList(s, server).Revocations {
				require.NotZero(t, entry.ListVersion, "%s on %s", entry.Handset, server.Name())
				actual[entry.Handset] = entry.Version
			}
			require.Equal(t, expected, actual, server.Name())
			if local := server.Node.Directory.Shards[state.RevocationRange]; local != nil {
				require.Len(t, local.Revocations, len(expected))
			}
		}
	})
}
