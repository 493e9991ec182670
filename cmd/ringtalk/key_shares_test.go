package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/deployment"
	"ringtalk/internal/deployment/localcluster"
)

const renewal = "renew --credentials alice.pem"

func (s *operatorShell) loadShareFile(server *localcluster.Server) *identity.ShareFile {
	file, err := identity.LoadShareFile(filepath.Join(filepath.Dir(server.ConfigPath), "authority.key"))
	require.NoError(s.t, err)
	return file
}

func (s *operatorShell) getOverlayFlag() string {
	return " --overlay " + s.cluster.Deployment.Directory
}

func TestRenewalWorksAfterAServerMissedARemoval(t *testing.T) {
	s := startOperatorShell(t)
	servers := s.cluster.Servers()
	survivor, absent, removed := servers[0], servers[1], servers[2]
	s.enrollHandset("alice", "")
	s.runCommand(0, renewal)
	require.NoError(t, removed.Drain(t.Context()))
	require.NoError(t, absent.Stop(t.Context()))
	s.runCommand(0, "remove-server "+removed.Name)
	s.waitUntil("the survivor has a share of the next epoch", func() bool { return s.loadShareFile(survivor).Epoch > 0 })
	_, err := s.loadShareFile(survivor).RecoverAuthority(&s.loadShareFile(removed).Share)
	require.Error(t, err, "the removed server's share matches the survivor's disk")
	survivor.Kill()
	require.NoError(t, survivor.Start())
	require.NoError(t, absent.Start())
	require.NoError(t, s.cluster.WaitUntilReady(t.Context()))
	s.runCommand(0, renewal)
	s.waitUntil("both files hold only a share of one epoch", func() bool {
		first, second := s.loadShareFile(survivor), s.loadShareFile(absent)
		return first.Epoch == second.Epoch && len(first.SealedKeys)+len(second.SealedKeys) == 0
	})
}

func TestNewKeyFilesMatchARestartedSoleSurvivor(t *testing.T) {
	s := startOperatorShell(t)
	servers := s.cluster.Servers()
	survivor, lost := servers[0], servers[1]
	s.enrollHandset("alice", "")
	s.runCommand(0, renewal)
	s.runCommand(0, "remove-server --force never-joined")
	s.waitUntil("the survivor has only a share of the next epoch", func() bool {
		file := s.loadShareFile(survivor)
		return file.Epoch > 0 && len(file.SealedKeys) == 0
	})
	for _, server := range servers {
		server.Kill()
	}
	require.NoError(t, survivor.Start())
	s.waitUntil("the survivor answers", func() bool { return s.newCommand("status").Run() == nil })
	s.runCommand(0, "replace-server "+lost.Name+s.getOverlayFlag())
	_, err := s.loadShareFile(lost).RecoverAuthority(&s.loadShareFile(survivor).Share)
	assert.NoError(t, err, "replace-server")

	s.runCommand(0, "enroll-server added,site-4,127.0.0.1:1"+s.getOverlayFlag())
	added := &localcluster.Server{ConfigPath: s.cluster.Deployment.GetConfigPath("added")}
	_, err = s.loadShareFile(added).RecoverAuthority(&s.loadShareFile(survivor).Share)
	assert.NoError(t, err, "enroll-server")
}

func TestRemovedServerGetsNewKeysOnlyFromReplaceServer(t *testing.T) {
	s := startOperatorShell(t)
	removed := s.cluster.Servers()[2]
	readCredentials := func() string {
		text, err := os.ReadFile(filepath.Join(filepath.Dir(removed.ConfigPath), "server.credentials"))
		require.NoError(t, err)
		return string(text)
	}
	removed.Kill()
	s.runCommand(0, "remove-server "+removed.Name)
	revoked := readCredentials()
	s.runCommand(0, "authority renew-server"+s.getOverlayFlag())
	assert.Contains(t, s.runCommand(2, "authority renew-server "+removed.Name+s.getOverlayFlag()), "was removed")
	s.runCommand(0, "authority rotate"+s.getOverlayFlag())
	require.Equal(t, revoked, readCredentials())

	s.runCommand(0, "replace-server "+removed.Name+s.getOverlayFlag())
	assert.Contains(t, s.runCommand(0, "authority renew-server"+s.getOverlayFlag()), filepath.Dir(removed.ConfigPath))
}

func TestReplaceServerAcceptsAHostName(t *testing.T) {
	s := startOperatorShell(t)
	s.runCommand(0, "enroll-server large,site-1,127.0.0.1:9-11"+s.getOverlayFlag())
	output := s.runCommand(0, "replace-server large --address 127.0.0.2:20"+s.getOverlayFlag())
	for name, address := range map[string]string{
		"large.port9": "127.0.0.2:20", "large.port10": "127.0.0.2:21", "large.port11": "127.0.0.2:22",
	} {
		assert.Contains(t, output, "Revoked the earlier keys of "+name)
		server, err := s.cluster.Deployment.LoadServer(name)
		require.NoError(t, err)
		assert.Equal(t, deployment.ServerSpec{Name: name, Site: "site-1", Address: address}, server)
	}
}

func TestRemovalOfTheLastOtherSiteNamesARemedyForTheCAKey(t *testing.T) {
	const warning = "no second share"
	s := startOperatorShell(t)
	servers := s.cluster.Servers()
	s.enrollHandset("alice", "")
	for index, server := range servers[1:] {
		assert.NotContains(t, s.runCommand(0, "status"), warning)
		require.NoError(t, server.Drain(t.Context()))
		assert.Equal(t, index == 1, strings.Contains(s.runCommand(0, "remove-server "+server.Name), warning))
	}
	require.NoError(t, servers[0].Stop(t.Context()))
	require.NoError(t, servers[0].Start())
	s.waitUntil("status names the missing share", func() bool {
		output, _ := s.newCommand("status").CombinedOutput()
		return strings.Contains(string(output), warning)
	})
	require.NoError(t, s.cluster.Deployment.Authority.Save(filepath.Join(filepath.Dir(servers[0].ConfigPath), "authority.key")))
	s.waitUntil("renewal succeeds", func() bool { return s.newCommand(renewal).Run() == nil })
	assert.NotContains(t, s.runCommand(0, "status"), warning)
}

func TestReplacedServerGetsNewKeysWhileItIsDrained(t *testing.T) {
	s := startOperatorShell(t)
	replaced := s.cluster.Servers()[2]
	replaced.Kill()
	s.runCommand(0, "replace-server "+replaced.Name+s.getOverlayFlag())
	require.NoError(t, replaced.Start())
	require.NoError(t, s.cluster.WaitUntilReady(t.Context()))
	require.NoError(t, replaced.Drain(t.Context()))
	s.waitUntil("the departure is known", func() bool {
		status, err := s.cluster.Servers()[0].Admin.GetStatus(t.Context())
		return err == nil && len(status.LeftServers) == 1
	})
	// The operator moves each server's files to its host.
	path, renewCommand := s.cluster.Deployment.GetCredentialsPath(replaced.Name), "authority renew-server "+replaced.Name+s.getOverlayFlag()
	require.NoError(t, os.Remove(path))
	s.runCommand(0, renewCommand)

	require.NoError(t, os.Remove(path))
	s.runCommand(0, "remove-server "+replaced.Name)
	s.waitUntil("the removal is known", func() bool {
		status, err := s.cluster.Servers()[0].Admin.GetStatus(t.Context())
		return err == nil && len(status.RemovedServers) == 1
	})
	assert.Contains(t, s.runCommand(2, renewCommand), "was removed")
}

func TestServerWithoutTheCAKeyForwardsARenewal(t *testing.T) {
	s := startOperatorShell(t)
	forwarder := s.cluster.Servers()[0]
	s.enrollHandset("alice", "")
	forwarder.Kill()
	require.NoError(t, os.Remove(filepath.Join(filepath.Dir(forwarder.ConfigPath), "authority.key")))
	config, err := os.ReadFile(forwarder.ConfigPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(forwarder.ConfigPath, regexp.MustCompile(`.*authority\.key.*`).ReplaceAll(config, nil), 0o600))
	require.NoError(t, forwarder.Start())
	require.NoError(t, s.cluster.WaitUntilReady(t.Context()))
	for range 2 { // The second renewal authenticates with the result of the first.
		s.runCommand(0, renewal+" --url "+forwarder.URL)
	}
}

func TestRotationSkipsNoStep(t *testing.T) {
	s := startOperatorShell(t)
	// The servers keep their files, because the command writes to a copy of the overlay directory.
	overlayDirectory, server := filepath.Join(s.directory, "copy"), s.cluster.Servers()[0].Name
	require.NoError(t, os.CopyFS(filepath.Join(overlayDirectory, "enrolled"), os.DirFS(filepath.Join(s.cluster.Deployment.Directory, "enrolled"))))
	for _, name := range []string{"overlay.yaml", "authority.key", "tls-ca.pem", "tls-ca.key", "operator.credentials"} {
		content, err := os.ReadFile(filepath.Join(s.cluster.Deployment.Directory, name))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(overlayDirectory, name), content, 0o600))
	}
	obstacle, rotate := filepath.Join(overlayDirectory, "servers"), "authority rotate --overlay "+overlayDirectory
	require.NoError(t, os.WriteFile(obstacle, nil, 0o600))
	time.Sleep(time.Second) // Certificates are dated in seconds.
	assert.Contains(t, s.runCommand(2, rotate), "repeat the command to finish it")
	require.NoError(t, os.Remove(obstacle))
	for _, other := range s.cluster.Servers() {
		require.NoError(t, os.MkdirAll(filepath.Join(obstacle, other.Name), 0o700))
	}
	firstStep, err := identity.LoadAuthority(filepath.Join(overlayDirectory, "authority.key"))
	require.NoError(t, err)

	assert.Contains(t, s.runCommand(0, rotate), "finishes the step")
	assert.Contains(t, s.runCommand(2, rotate), "does not use the files of the previous step")
	current, err := identity.LoadAuthority(filepath.Join(overlayDirectory, "authority.key"))
	require.NoError(t, err)
	assert.Equal(t, firstStep.Marshal(), current.Marshal())
	assert.FileExists(t, filepath.Join(obstacle, server, "server.credentials"))
}
