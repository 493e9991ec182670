package deployment

import (
	"cmp"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/bits"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory/state"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/cluster/storage"
	"ringtalk/internal/server/datadirectory"
	"ringtalk/internal/server/node"
)

const (
	rangesPerFounder     = 16
	minDefaultRangeCount = 256
	maxDefaultRangeCount = 4096
	// initializationConcurrency overlaps the fsync calls of many founders.
	initializationConcurrency = 16
)

// SelectRangeCount returns the default range count of an overlay with founderCount founders.
func SelectRangeCount(founderCount int) int {
	return min(max(1<<bits.Len(uint(rangesPerFounder*founderCount)), minDefaultRangeCount), maxDefaultRangeCount)
}

// Initialize creates a new overlay in directory, which must be empty or absent. It writes the
// first replicas into the founders' data directories. No server ever creates a range by itself, so
// a founder that loses its disk cannot start a second history.
func Initialize(directory string, spec Spec) (*Deployment, error) {
	authority, err := identity.NewAuthority(rand.Reader)
	if err != nil {
		return nil, err
	}
	return initialize(directory, spec, authority, nil, nil)
}

// InitializeWithAuthority is Initialize with the two CAs of an earlier overlay, given its CA key
// file. After a restore, its handsets and HTTPS clients keep working, and its servers are refused.
// Every range awaits that restore.
func InitializeWithAuthority(directory string, spec Spec, authorityPath string) (*Deployment, error) {
	authority, err := identity.LoadAuthority(authorityPath)
	if err != nil {
		return nil, err
	}
	tlsAuthority, err := findTLSAuthority(authorityPath)
	if err != nil {
		return nil, err
	}
	spec.Options.ServersValidFrom = time.Now().Truncate(time.Millisecond).UTC()
	// A server of an earlier version would accept changes before the restore.
	spec.Options.MinProtocolVersion = wire.ProtocolVersion4
	return initialize(directory, spec, authority, tlsAuthority, []*wire.RangeModuleState{state.EncodeLostState(0)})
}

// initialize creates an HTTPS CA if tlsAuthority is nil.
func initialize(
	directory string, spec Spec, authority *identity.Authority, tlsAuthority *tls.Certificate,
	initialModules []*wire.RangeModuleState,
) (*Deployment, error) {
	spec.RangeCount = cmp.Or(spec.RangeCount, SelectRangeCount(len(spec.Founders)))
	d := &Deployment{Spec: spec, Directory: directory, Authority: authority}
	createTLSAuthority := func() error { return d.writeTLSAuthority(tlsAuthority, d.Founders) }
	enrollFounders := func() error { return d.enrollFounders(initialModules) }
	createOperator := func() error {
		_, err := d.IssueOperatorCredentials(time.Time{})
		return err
	}
	for _, step := range []func() error{
		d.validateFounders, d.createDirectory, createTLSAuthority, createOperator, enrollFounders, d.saveSpec,
	} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	return d, nil
}

func (d *Deployment) validateFounders() error {
	if len(d.Founders) == 0 {
		return errors.New("an overlay requires at least one server")
	}
	isUsed := map[string]bool{}
	for _, founder := range d.Founders {
		if err := d.ValidateServer(founder); err != nil {
			return err
		}
		for _, key := range []string{"name " + founder.Name, "address " + founder.Address} {
			if isUsed[key] {
				return fmt.Errorf("two servers have the %s", key)
			}
			isUsed[key] = true
		}
	}
	return nil
}

func (d *Deployment) createDirectory() error {
	if entries, _ := os.ReadDir(d.Directory); len(entries) > 0 {
		return fmt.Errorf("directory %s is not empty; an overlay is initialized only once", d.Directory)
	}
	return os.MkdirAll(filepath.Join(d.Directory, enrolledDirectoryName), 0o700)
}

func (d *Deployment) saveSpec() error {
	return writeYAML(filepath.Join(d.Directory, overlayFileName), overlayFile{
		FormatVersion: formatVersion, Spec: d.Spec,
	})
}

func (d *Deployment) enrollFounders(initialModules []*wire.RangeModuleState) error {
	var members []overlay.Member
	var storedMembers []datadirectory.Member
	for _, founder := range d.Founders {
		address, _ := netip.ParseAddrPort(founder.Address) // A host name is resolved only by the servers.
		members = append(members, overlay.Member{Name: founder.Name, Site: founder.Site, Address: address})
		storedMembers = append(storedMembers, datadirectory.Member{
			Name: founder.Name, Site: founder.Site, Address: founder.Address, URL: founder.GetURL(),
		})
	}
	placements := overlay.PlaceRanges(members, d.RangeCount)
	pinRange, err := d.planPinnedRanges(members)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(initializationConcurrency)
	for _, founder := range d.Founders {
		group.Go(func() error {
			if err := d.EnrollServer(founder, nil); err != nil {
				return err
			}
			dataDirectory := filepath.Join(d.GetServerDirectory(founder.Name), dataDirectoryName)
			if err := initializeStore(dataDirectory, founder, placements, initialModules, pinRange); err != nil {
				return fmt.Errorf("initialize %s: %w", dataDirectory, err)
			}
			return datadirectory.SaveMembers(dataDirectory, storedMembers)
		})
	}
	return group.Wait()
}

// planPinnedRanges returns the function that gives a founder its replica of its site's fallback group. An overlay of
// one site cannot be cut off, and gets none.
func (d *Deployment) planPinnedRanges(members []overlay.Member) (_ func(storage.Disk, ServerSpec) error, err error) {
	createdAt, states := time.Now(), map[string][]*wire.RangeModuleState{}
	for _, member := range members {
		group, _ := overlay.PlaceFallbackGroup(members, member.Site, d.RangeCount)
		if states[member.Site], err = node.EncodePinnedState(group, rand.Reader); err != nil {
			return nil, err
		}
	}
	return func(disk storage.Disk, founder ServerSpec) error {
		if d.OmitsFallbackGroups || len(states) == 1 {
			return nil
		}
		group, voters := overlay.PlaceFallbackGroup(members, founder.Site, d.RangeCount)
		return replica.InitializePinnedRange(disk, wire.ServerID(founder.Name), d.RangeCount, group,
			voters, createdAt, states[founder.Site]...)
	}, nil
}

func initializeStore(
	dataDirectory string, founder ServerSpec, placements [][]wire.ID, initialModules []*wire.RangeModuleState,
	pinRange func(storage.Disk, ServerSpec) error,
) error {
	disk, err := storage.OpenPebble(datadirectory.GetStorePath(dataDirectory), nil, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	err = replica.InitializeDisk(disk, wire.ServerID(founder.Name), wire.CurrentProtocolVersion, len(placements), func(id wire.RangeID) []wire.ID {
		return placements[id]
	}, initialModules...)
	if err == nil {
		err = pinRange(disk, founder)
	}
	return errors.Join(err, disk.Close())
}
