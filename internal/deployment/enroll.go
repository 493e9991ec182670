package deployment

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/server/serverconfig"
)

// EnrollServer writes the directory of a server that joins through the bootstrap addresses, or
// through founders if there are none.
// If RestrictAuthority was applied to the founders, it gets no share of the CA key.
func (d *Deployment) EnrollServer(server ServerSpec, bootstrap []string) error {
	hasShare := func(spec ServerSpec) bool { return !spec.HoldsAuthority && !spec.OmitsAuthority }
	if hasShare(server) && !slices.ContainsFunc(d.Founders, hasShare) {
		server.OmitsAuthority = true
	}
	config, err := d.buildConfig(server, bootstrap)
	if err != nil {
		return err
	}
	recordPath := d.getEnrollmentPath(server.Name)
	if _, err := os.Stat(recordPath); !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("server %s is already enrolled: %s exists; 'ringtalk replace-server' recreates a lost server",
			server.Name, recordPath)
	}
	return d.writeServer(server, config, time.Time{})
}

// ReplaceServer writes a new directory for an enrolled server whose disk is lost: no data, and keys
// dated no earlier than validFrom. It renames a directory that is still there.
func (d *Deployment) ReplaceServer(server ServerSpec, bootstrap []string, validFrom time.Time) error {
	config, err := d.buildConfig(server, bootstrap)
	if err != nil {
		return err
	}
	directory := d.GetServerDirectory(server.Name)
	err = os.Rename(directory, directory+".replaced-"+time.Now().Format("20060102-150405.000"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return d.writeServer(server, config, validFrom)
}

func (d *Deployment) writeServer(server ServerSpec, config serverconfig.Config, validFrom time.Time) error {
	if err := d.issueServerFiles(server, validFrom); err != nil {
		return err
	}
	if err := config.Save(d.GetConfigPath(server.Name)); err != nil {
		return err
	}
	return writeYAML(d.getEnrollmentPath(server.Name), server)
}

// RenewServer writes new certificates, and its part of the current CA key, to the directory of an
// enrolled server. A running server reloads them.
func (d *Deployment) RenewServer(name string) error {
	server, err := d.LoadServer(name)
	if err != nil {
		return err
	}
	return d.issueServerFiles(server, time.Time{})
}

// LoadServer returns the specification with which a server was enrolled.
func (d *Deployment) LoadServer(name string) (server ServerSpec, err error) {
	if err := serverconfig.ValidateLabel("name", name); err != nil {
		return server, err
	}
	if err := readYAML(d.getEnrollmentPath(name), &server); err != nil {
		return server, fmt.Errorf("server %s is not enrolled: %w", name, err)
	}
	return server, nil
}

// LoadServersOrHost returns the named server, or else the servers of the named host in the order of their ports.
func (d *Deployment) LoadServersOrHost(name string) ([]ServerSpec, error) {
	server, err := d.LoadServer(name)
	if !errors.Is(err, fs.ErrNotExist) {
		return []ServerSpec{server}, err
	}
	servers, listErr := d.ListServers()
	servers = slices.DeleteFunc(servers, func(server ServerSpec) bool { return overlay.ParseHostName(server.Name) != name })
	if len(servers) == 0 {
		return nil, err
	}
	// The names differ only in their decimal ports.
	slices.SortStableFunc(servers, func(a, b ServerSpec) int { return len(a.Name) - len(b.Name) })
	return servers, listErr
}

// ListServers returns all enrolled servers, sorted by name.
func (d *Deployment) ListServers() (servers []ServerSpec, err error) {
	entries, err := os.ReadDir(filepath.Join(d.Directory, enrolledDirectoryName))
	for _, entry := range entries {
		if name, isRecord := strings.CutSuffix(entry.Name(), ".yaml"); isRecord {
			server, loadErr := d.LoadServer(name)
			servers, err = append(servers, server), errors.Join(err, loadErr)
		}
	}
	return servers, err
}

// GetCredentialsPath returns the credentials file in the directory of a server.
func (d *Deployment) GetCredentialsPath(name string) string {
	return filepath.Join(d.GetServerDirectory(name), credentialsFileName)
}

func (d *Deployment) getEnrollmentPath(name string) string {
	return filepath.Join(d.Directory, enrolledDirectoryName, name+".yaml")
}

func (d *Deployment) issueServerFiles(server ServerSpec, validFrom time.Time) error {
	directory := d.GetServerDirectory(server.Name)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if err := d.writeAuthorityFile(server, filepath.Join(directory, authorityFileName)); err != nil {
		return err
	}
	if (serverconfig.HTTP{URL: server.GetURL()}).UsesTLS() {
		if err := d.issueTLSCertificate(server); err != nil {
			return err
		}
	}
	request := identity.Request{Name: server.Name, Kind: identity.KindServer}
	_, err := d.issueCredentials(request, validFrom, d.GetCredentialsPath(server.Name))
	return err
}

func (d *Deployment) writeAuthorityFile(server ServerSpec, path string) error {
	switch {
	case server.OmitsAuthority:
		return nil
	case d.HoldsAuthority(server):
		return d.Authority.Save(path)
	}
	file := identity.ShareFile{Share: *d.Authority.DeriveShare(d.getHolder(server.Name, server.Site), d.ShareEpoch)}
	for _, peer := range d.PeerShares {
		sealed := d.Authority.Seal(d.getHolder(peer.Name, peer.Site), peer.Epoch)
		if sealed.Holder != file.Holder && sealed.Epoch != file.Epoch && !slices.Contains(file.SealedKeys, sealed) {
			file.SealedKeys = append(file.SealedKeys, sealed)
		}
	}
	return file.Save(path)
}

// PeerShare identifies the share of the CA key that a running server has on its disk.
type PeerShare struct {
	Name, Site string
	Epoch      uint64
}

// getHolder gives the servers of one site the same share, because they may share a disk or
// a failure domain. If the founders have only one site, each server has a share of its own.
func (d *Deployment) getHolder(name, site string) wire.ID {
	if slices.ContainsFunc(d.Founders, func(founder ServerSpec) bool { return founder.Site != d.Founders[0].Site }) {
		return identity.ComputeSiteHolder(site)
	}
	return wire.ServerID(name)
}

// HoldsAuthority reports whether a server's disk gets the whole CA key: on request, or because it is
// the only enrolled server and so has no peer with a second share.
func (d *Deployment) HoldsAuthority(server ServerSpec) bool {
	if server.HoldsAuthority || server.OmitsAuthority || len(d.Founders) > 1 {
		return server.HoldsAuthority
	}
	enrolled, _ := d.ListServers() // An unreadable record still counts.
	return !slices.ContainsFunc(enrolled, func(other ServerSpec) bool { return other.Name != server.Name })
}

// ValidateServer checks the configuration that server would get.
func (d *Deployment) ValidateServer(server ServerSpec) error {
	_, err := d.buildConfig(server, []string{server.Address})
	return err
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
		config.HTTP.CertificateFile = tlsServerName + certificateExtension
		config.HTTP.KeyFile = tlsServerName + keyExtension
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
