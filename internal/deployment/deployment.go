// Package deployment creates and reads an overlay directory, which the operator keeps:
//
//	overlay.yaml          range count, founders and default server options
//	authority.key         the CA
//	operator.credentials  the first operator
//	servers/NAME/         one self-contained directory per server, to be moved to its host
package deployment

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"

	"ringtalk/internal/identity"
	"ringtalk/internal/serverconfig"
)

const (
	formatVersion = 1

	overlayFileName     = "overlay.yaml"
	authorityFileName   = "authority.key"
	operatorFileName    = "operator.credentials"
	configFileName      = "server.yaml"
	credentialsFileName = "server.credentials"
	dataDirectoryName   = "data"

	maxDefaultBootstrapCount = 3
)

// Spec describes a new overlay.
type Spec struct {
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

// Deployment is an open overlay directory. It is safe for concurrent use.
type Deployment struct {
	Spec
	Directory string
	Authority *identity.Authority
}

// Open reads a directory that Initialize created.
func Open(directory string) (*Deployment, error) {
	path := filepath.Join(directory, overlayFileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%s is not an overlay directory created by 'ringtalk init': %w", directory, err)
	}
	var file overlayFile
	if err := yaml.Unmarshal(content, &file); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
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

// EnrollServer writes the directory of a server that joins through the bootstrap addresses, or
// through founders if there are none.
func (d *Deployment) EnrollServer(server ServerSpec, bootstrap []string) error {
	config, err := d.buildConfig(server, bootstrap)
	if err != nil {
		return err
	}
	if _, err := os.Stat(d.GetConfigPath(server.Name)); !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("server %s is already enrolled: %s exists", server.Name, d.GetConfigPath(server.Name))
	}
	if err := d.IssueServerCredentials(server.Name, !server.OmitsAuthority); err != nil {
		return err
	}
	return config.Save(d.GetConfigPath(server.Name))
}

// IssueServerCredentials writes new credentials, and optionally the CA key, to the server's directory.
func (d *Deployment) IssueServerCredentials(name string, includesAuthority bool) error {
	if err := serverconfig.ValidateLabel("name", name); err != nil {
		return err
	}
	directory := d.GetServerDirectory(name)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if includesAuthority {
		if err := d.Authority.Save(filepath.Join(directory, authorityFileName)); err != nil {
			return err
		}
	}
	return d.issueCredentials(identity.Request{Name: name, Kind: identity.KindServer}, filepath.Join(directory, credentialsFileName))
}

// IssueOperatorCredentials writes new credentials to GetOperatorPath.
func (d *Deployment) IssueOperatorCredentials() error {
	return d.issueCredentials(identity.Request{Name: "operator", Kind: identity.KindHandset, Role: identity.RoleOperator}, d.GetOperatorPath())
}

// AdvanceRotation performs the next step of identity.Authority.AdvanceRotation. It must not run
// concurrently with other methods.
func (d *Deployment) AdvanceRotation() error {
	authority, err := d.Authority.AdvanceRotation(rand.Reader)
	if err != nil {
		return err
	}
	d.Authority = authority
	return authority.Save(filepath.Join(d.Directory, authorityFileName))
}

func (d *Deployment) issueCredentials(request identity.Request, path string) error {
	credentials, err := d.Authority.Issue(rand.Reader, time.Now(), request)
	if err != nil {
		return err
	}
	return credentials.Save(path)
}

func (d *Deployment) buildConfig(server ServerSpec, bootstrap []string) (serverconfig.Config, error) {
	if len(bootstrap) == 0 {
		bootstrap = d.selectBootstrap(server.Name)
	}
	config := serverconfig.Config{
		Site: server.Site, Address: server.Address, Bootstrap: bootstrap, RangeCount: d.RangeCount,
		CredentialsFile: credentialsFileName, DataDirectory: dataDirectoryName,
		HTTP: serverconfig.HTTP{URL: server.GetURL()}, Options: d.Options,
	}
	if !server.OmitsAuthority {
		config.AuthorityFile = authorityFileName
	}
	if err := errors.Join(serverconfig.ValidateLabel("name", server.Name), config.Validate()); err != nil {
		return serverconfig.Config{}, fmt.Errorf("server %s: %w", server.Name, err)
	}
	return config, nil
}

// selectBootstrap returns addresses of other founders, from distinct sites first.
func (d *Deployment) selectBootstrap(name string) []string {
	var sites, preferred, others []string
	for _, founder := range d.Founders {
		switch {
		case founder.Name == name:
		case slices.Contains(sites, founder.Site):
			others = append(others, founder.Address)
		default:
			sites, preferred = append(sites, founder.Site), append(preferred, founder.Address)
		}
	}
	addresses := slices.Concat(preferred, others)
	return addresses[:min(len(addresses), maxDefaultBootstrapCount)]
}
