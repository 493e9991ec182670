// Package deployment creates and reads an overlay directory, which the operator keeps:
//
//	overlay.yaml          range count, founders and default server options
//	authority.key         the CA, and a copy of the HTTPS CA
//	rotation.yaml         the latest step of a rotation of the CA key
//	tls-ca.pem, .key      the CA of the default HTTPS certificates
//	enrolled/NAME.yaml    what was issued to each server, for renewal
//	operator.credentials  the first operator
//	servers/NAME/         one self-contained directory per server, to be moved to its host
package deployment

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"go.yaml.in/yaml/v3"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/server/serverconfig"
)

const (
	formatVersion = 1

	overlayFileName       = "overlay.yaml"
	authorityFileName     = "authority.key"
	operatorFileName      = "operator.credentials"
	configFileName        = "server.yaml"
	credentialsFileName   = "server.credentials"
	enrolledDirectoryName = "enrolled"
	dataDirectoryName     = "data"

	maxDefaultBootstrapCount = 3
)

// Spec describes a new overlay.
type Spec struct {
	// OmitsFallbackGroups leaves them to `ringtalk fallback add`.
	OmitsFallbackGroups bool `yaml:"-"`
	// RangeCount can never change. Zero selects it from the number of founders.
	RangeCount int `yaml:"range_count"`
	// Founders hold the first replicas. All of them must start once before every range serves.
	Founders []ServerSpec `yaml:"founders"`
	// Options is copied into the configuration of every server.
	Options serverconfig.Options `yaml:"server_options"`
}

type overlayFile struct {
	FormatVersion int `yaml:"format_version"`
	Spec          `yaml:",inline"`
}

// Deployment is an open overlay directory. Its methods are safe for concurrent use.
type Deployment struct {
	Spec
	Directory string
	Authority *identity.Authority
	// ShareEpoch is the epoch of the shares that servers get. Their files also match each of PeerShares.
	ShareEpoch uint64
	PeerShares []PeerShare
	tlsMutex   sync.Mutex
}

// Open reads a directory that Initialize created.
func Open(directory string) (*Deployment, error) {
	path := filepath.Join(directory, overlayFileName)
	var file overlayFile
	if err := readYAML(path, &file); err != nil {
		return nil, fmt.Errorf("%s is not an overlay directory created by 'ringtalk init': %w", directory, err)
	}
	if file.FormatVersion != formatVersion {
		return nil, fmt.Errorf("%s: format_version is %d, expected %d", path, file.FormatVersion, formatVersion)
	}
	authority, err := identity.LoadAuthority(filepath.Join(directory, authorityFileName))
	if err != nil {
		return nil, err
	}
	return &Deployment{Spec: file.Spec, Directory: directory, Authority: authority}, nil
}

// GetOperatorPath returns the path of the first operator's credentials.
func (d *Deployment) GetOperatorPath() string { return filepath.Join(d.Directory, operatorFileName) }

// GetServerDirectory returns the directory of the named server.
func (d *Deployment) GetServerDirectory(name string) string {
	return filepath.Join(d.Directory, "servers", name)
}

// GetConfigPath returns the path of the named server's configuration file.
func (d *Deployment) GetConfigPath(name string) string {
	return filepath.Join(d.GetServerDirectory(name), configFileName)
}

// IssueOperatorCredentials writes new credentials to GetOperatorPath, dated no earlier than validFrom.
func (d *Deployment) IssueOperatorCredentials(validFrom time.Time) (*identity.Credentials, error) {
	request := identity.Request{Name: "operator", Kind: identity.KindHandset, Role: identity.RoleOperator}
	return d.issueCredentials(request, validFrom, d.GetOperatorPath())
}

// AdvanceRotation performs the next step of identity.Authority.AdvanceRotation. It must not run
// concurrently with other methods.
func (d *Deployment) AdvanceRotation() error {
	authority, err := d.Authority.AdvanceRotation(rand.Reader)
	if err != nil {
		return err
	}
	d.Authority = authority
	return d.saveAuthority()
}

// saveAuthority includes the HTTPS CA, so that this one file suffices for a restore.
func (d *Deployment) saveAuthority() error {
	tlsAuthority, err := readTLSAuthority(d.Directory)
	if err != nil {
		return err
	}
	return identity.WriteSecretFile(filepath.Join(d.Directory, authorityFileName),
		append(d.Authority.Marshal(), tlsAuthority...))
}

func (d *Deployment) issueCredentials(
	request identity.Request, validFrom time.Time, path string,
) (*identity.Credentials, error) {
	dates := []time.Time{time.Now(), validFrom}
	// The previous date may be that of a revocation, by a clock that is ahead of this one.
	if previous, err := identity.LoadCredentials(path); err == nil {
		dates = append(dates, previous.IssuedAt)
	}
	credentials, err := d.Authority.Issue(rand.Reader, slices.MaxFunc(dates, time.Time.Compare), request)
	if err != nil {
		return nil, err
	}
	return credentials, credentials.Save(path)
}

func readYAML(path string, value any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return yaml.Unmarshal(content, value)
}

func writeYAML(path string, value any) error {
	content, err := yaml.Marshal(value)
	if err != nil {
		return err
	}
	return identity.WriteSecretFile(path, content)
}
