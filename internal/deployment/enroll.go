package deployment

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/server/serverconfig"
)

// EnrollServer writes the directory of a server that joins through the bootstrap addresses, or
// through founders if there are none.
func (d *Deployment) EnrollServer(server ServerSpec, bootstrap []string) error {
	config, err := d.buildConfig(server, bootstrap)
	if err != nil {
		return err
	}
	recordPath := d.getEnrollmentPath(server.Name)
	if _, err := os.Stat(recordPath); !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("server %s is already enrolled: %s exists", server.Name, recordPath)
	}
	if err := d.issueServerFiles(server); err != nil {
		return err
	}
	if err := config.Save(d.GetConfigPath(server.Name)); err != nil {
		return err
	}
	return writeYAML(recordPath, server)
}

// RenewServer writes new certificates, and the current CA key unless it is withheld, to the
// directory of an enrolled server. A running server reloads them.
func (d *Deployment) RenewServer(name string) error {
	if err := serverconfig.ValidateLabel("name", name); err != nil {
		return err
	}
	var server ServerSpec
	if err := readYAML(d.getEnrollmentPath(name), &server); err != nil {
		return fmt.Errorf("server %s is not enrolled: %w", name, err)
	}
	return d.issueServerFiles(server)
}

// ListServerNames returns the sorted names of all enrolled servers.
func (d *Deployment) ListServerNames() ([]string, error) {
	entries, err := os.ReadDir(filepath.Join(d.Directory, enrolledDirectoryName))
	var names []string
	for _, entry := range entries {
		if name, isRecord := strings.CutSuffix(entry.Name(), ".yaml"); isRecord {
			names = append(names, name)
		}
	}
	return names, err
}

func (d *Deployment) getEnrollmentPath(name string) string {
	return filepath.Join(d.Directory, enrolledDirectoryName, name+".yaml")
}

func (d *Deployment) issueServerFiles(server ServerSpec) error {
	directory := d.GetServerDirectory(server.Name)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if !server.OmitsAuthority {
		if err := d.Authority.Save(filepath.Join(directory, authorityFileName)); err != nil {
			return err
		}
	}
	if (serverconfig.HTTP{URL: server.GetURL()}).UsesTLS() {
		if err := d.issueTLSCertificate(server); err != nil {
			return err
		}
	}
	return d.issueCredentials(identity.Request{Name: server.Name, Kind: identity.KindServer}, filepath.Join(directory, credentialsFileName))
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
	if config.HTTP.UsesTLS() {
		config.HTTP.CertificateFile, config.HTTP.KeyFile = tlsServerName+certificateExtension, tlsServerName+keyExtension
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
