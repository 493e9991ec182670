package restore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/server/node"
	"ringtalk/internal/testing/directorytest"
)

func TestCertificateOfAReplacedOverlayIsRenewedOnlyAfterTheRestore(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	restoreRange, replacedAt := s.BackUpRanges(), s.Servers[0].Node.Endpoint.Credentials().IssuedAt.Add(-time.Millisecond)
	for _, server := range s.Servers {
		server.Node.Directory.RevokeServersBefore(replacedAt)
	}
	renewCertificate := func(name string, issuedAt time.Time) (directory.Approval, error) {
		return directorytest.CallNode(s, func(n *node.Node, done func(directory.Approval, error)) {
			var peer identity.Identity
			peer.ID, peer.Name, peer.Kind = wire.HandsetID(name), name, identity.KindHandset
			peer.Role, peer.IssuedAt = identity.RoleOperator, issuedAt
			n.Directory.ApproveRenewal(peer, false, done)
		})
	}
	_, err := renewCertificate(directory.FirstOperatorName, replacedAt.Truncate(time.Second))
	require.NoError(t, err)
	_, err = renewCertificate("bob", replacedAt.Add(-time.Minute))
	require.ErrorContains(t, err, "restore")
	assert.False(t, apierror.IsRefusal(err), "the handset must retry")

	restoreRange(wire.HandsetID("bob").Range(directorytest.SimulatedRangeCount))
	var approval directory.Approval
	for attempt := 0; err != nil && attempt < 500; attempt++ {
		approval, err = renewCertificate("bob", replacedAt.Add(-time.Minute))
		s.RunFor(20 * time.Millisecond)
	}
	require.NoError(t, err)
	assert.Equal(t, identity.RoleCrew, approval.Role)
}

func TestEnrolledHandsetIsRenewedAfterItsOverlayHasRevokedEarlierServers(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	enrolled := s.EnrollHandset("ann", "dispatcher")
	s.RunFor(2 * time.Second)
	approval, err := directorytest.CallNode(s, func(n *node.Node, done func(directory.Approval, error)) {
		n.Directory.RevokeServersBefore(s.WallClock())
		n.Directory.ApproveRenewal(enrolled, false, done)
	})
	require.NoError(t, err)
	assert.Equal(t, identity.RoleDispatcher, approval.Role)
}

func TestChangesBeforeTheRestoreApplyToCertificatesOfAReplacedOverlay(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	replacedAt := s.Servers[0].Node.Endpoint.Credentials().IssuedAt.Add(-time.Millisecond)
	for _, server := range s.Servers {
		server.Node.Directory.RevokeServersBefore(replacedAt)
	}
	newEarlierIdentity := func(name string) identity.Identity {
		return identity.Identity{
			ID: wire.HandsetID(name), Kind: identity.KindHandset, Name: name, Role: identity.RoleOperator, IssuedAt: replacedAt.Add(-time.Minute),
		}
	}
	enrolled := s.EnrollHandset("truck", "crew")
	s.IssueCode("olga", "crew")
	s.IssueCode("olivia", "")
	s.RunFor(2 * time.Second)
	service := s.Servers[1].Node.Directory
	assert.NoError(t, service.Authorize(enrolled))
	assert.ErrorIs(t, service.Authorize(newEarlierIdentity("truck")), identity.ErrRevoked)
	assert.Equal(t, identity.RoleCrew, service.GetRole(newEarlierIdentity("olga")))
	assert.Equal(t, identity.RoleOperator, service.GetRole(newEarlierIdentity("olivia")), "the caller does not demote itself")
}
