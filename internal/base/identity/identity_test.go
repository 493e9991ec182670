package identity

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
)

var (
	issueDate   = time.Date(2030, 1, 2, 3, 4, 5, 0, time.UTC)
	crewRequest = Request{Name: "crew-7", Kind: KindHandset, Role: RoleDispatcher, Lifetime: time.Hour}
)

func newEntropy(seed byte) *rand.ChaCha8 { return rand.NewChaCha8([32]byte{seed}) }

func newTestAuthority(t testing.TB, seed byte) *Authority {
	authority, err := NewAuthority(newEntropy(seed))
	require.NoError(t, err)
	return authority
}

func issueCredentials(t testing.TB, authority *Authority) *Credentials {
	credentials, err := authority.Issue(newEntropy(100), issueDate, crewRequest)
	require.NoError(t, err)
	return credentials
}

func TestIssueIsDeterministicAndStatesTheRequest(t *testing.T) {
	credentials := issueCredentials(t, newTestAuthority(t, 1))
	require.Equal(t, credentials.Marshal(), issueCredentials(t, newTestAuthority(t, 1)).Marshal())
	require.Equal(t, wire.HandsetID("crew-7"), credentials.ID)
	require.Equal(t, RoleDispatcher, credentials.Role)
	require.Equal(t, issueDate, credentials.IssuedAt)
	require.False(t, credentials.IsServer())
}

func TestIssueValidatesTheRequest(t *testing.T) {
	authority := newTestAuthority(t, 1)
	for _, request := range []Request{
		{Kind: KindServer},
		{Name: "no kind"},
		{Name: "line\nbreak", Kind: KindServer},
		{Name: strings.Repeat("n", MaxNameLength+1), Kind: KindServer},
		{Name: "unknown role", Kind: KindHandset, Role: 9},
	} {
		_, err := authority.Issue(newEntropy(2), issueDate, request)
		require.ErrorIs(t, err, ErrMalformed, request.Name)
	}
	longest, err := authority.Issue(newEntropy(2), issueDate, Request{Name: strings.Repeat("n", MaxNameLength), Kind: KindServer})
	require.NoError(t, err)
	require.Len(t, longest.Certificate.Marshal(), MaxCertificateSize)
}

func TestExpiredCertificateErrorNamesSubjectAndDate(t *testing.T) {
	credentials := issueCredentials(t, newTestAuthority(t, 1))
	require.NoError(t, credentials.VerifyPeer(credentials.Certificate, issueDate.Add(-time.Hour)))
	err := credentials.VerifyPeer(credentials.Certificate, issueDate.Add(2*time.Hour))
	require.ErrorIs(t, err, ErrExpired)
	require.Regexp(t, `handset "crew-7".*2030-01-02T04:04:05Z`, err.Error())
}

func TestCertificateOfAnotherAuthorityIsRejected(t *testing.T) {
	credentials, other := issueCredentials(t, newTestAuthority(t, 1)), newTestAuthority(t, 2)
	require.ErrorIs(t, credentials.VerifyPeer(issueCredentials(t, other).Certificate, issueDate), ErrWrongOverlay)
	other.overlayID = credentials.OverlayID
	require.ErrorIs(t, credentials.VerifyPeer(issueCredentials(t, other).Certificate, issueDate), ErrUntrusted)
}

func TestEveryByteOfACertificateIsSigned(t *testing.T) {
	credentials := issueCredentials(t, newTestAuthority(t, 1))
	for index := range credentials.encoded {
		altered := credentials.Certificate.Marshal()
		altered[index] ^= 3
		if certificate, err := ParseCertificate(altered); err == nil {
			require.Error(t, credentials.VerifyPeer(certificate, issueDate), "byte %d", index)
		}
	}
}

func TestNodeSignature(t *testing.T) {
	credentials := issueCredentials(t, newTestAuthority(t, 1))
	signature := credentials.Sign([]byte("message"))
	require.True(t, credentials.VerifySignature([]byte("message"), signature))
	require.False(t, credentials.VerifySignature([]byte("altered"), signature))
}

func TestConsecutiveRotationStepsAcceptEachOther(t *testing.T) {
	authority := newTestAuthority(t, 1)
	original := issueCredentials(t, authority)
	previous := original
	for range 3 {
		rotated, err := authority.AdvanceRotation(newEntropy(3))
		require.NoError(t, err)
		authority, err = ParseAuthority(rotated.Marshal())
		require.NoError(t, err)
		current := issueCredentials(t, authority)
		require.NoError(t, current.VerifyPeer(previous.Certificate, issueDate))
		require.NoError(t, previous.VerifyPeer(current.Certificate, issueDate))
		previous = current
	}
	require.ErrorIs(t, previous.VerifyPeer(original.Certificate, issueDate), ErrUntrusted)
}

func TestFilesRoundTripAndAreSecret(t *testing.T) {
	authority := newTestAuthority(t, 1)
	authorityPath, credentialsPath := filepath.Join(t.TempDir(), "ca"), filepath.Join(t.TempDir(), "crew")
	require.NoError(t, authority.Save(authorityPath))
	loadedAuthority, err := LoadAuthority(authorityPath)
	require.NoError(t, err)
	require.NoError(t, issueCredentials(t, loadedAuthority).Save(credentialsPath))
	loaded, err := LoadCredentials(credentialsPath)
	require.NoError(t, err)
	require.Equal(t, issueCredentials(t, authority).Marshal(), loaded.Marshal())

	info, err := os.Stat(credentialsPath)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode().Perm())
	_, err = LoadCredentials(authorityPath)
	require.ErrorContains(t, err, authorityPath)
}

func TestCredentialsRequireTheCertifiedKey(t *testing.T) {
	credentials := issueCredentials(t, newTestAuthority(t, 1))
	otherKey, err := GenerateKey(newEntropy(9))
	require.NoError(t, err)
	_, err = NewCredentials(credentials.Certificate, otherKey, credentials.AuthorityKeys)
	require.ErrorContains(t, err, "does not match")
}

func FuzzParseCertificate(f *testing.F) {
	credentials := issueCredentials(f, newTestAuthority(f, 1))
	f.Add(credentials.Certificate.Marshal())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if certificate, err := ParseCertificate(encoded); err == nil && !bytes.Equal(encoded, credentials.encoded) {
			require.Error(t, credentials.VerifyPeer(certificate, issueDate))
		}
	})
}

func FuzzParseCredentials(f *testing.F) {
	f.Add(issueCredentials(f, newTestAuthority(f, 1)).Marshal())
	f.Fuzz(func(t *testing.T, text []byte) {
		if credentials, err := ParseCredentials(text); err == nil {
			require.True(t, credentials.VerifySignature(text, credentials.Sign(text)))
		}
	})
}

func FuzzParseAuthority(f *testing.F) {
	f.Add(findBlocks(newTestAuthority(f, 1).Marshal(), authorityBlock)[0])
	f.Fuzz(func(t *testing.T, content []byte) {
		if authority, err := ParseAuthority(appendBlock(nil, authorityBlock, content)); err == nil {
			issueCredentials(t, authority)
		}
	})
}
