package bench

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/deployment"
	"ringtalk/internal/testing/workload"
)

// Prepare creates the overlay directory for runs of a workload on layout's server hosts. Every
// host needs a copy. It serves any workload with the same servers, sites, ranges and site delay.
func Prepare(settings *workload.Workload, layout Layout, directory string) error {
	plan := workload.NewPlan(settings)
	if err := layout.validateServers(plan); err != nil {
		return err
	}
	_, err := deployment.Initialize(directory, buildOverlaySpec(plan, layout))
	return err
}

func buildOverlaySpec(plan *workload.Plan, layout Layout) deployment.Spec {
	spec := deployment.Spec{RangeCount: plan.Workload.Ranges, Options: buildServerOptions(plan.Workload)}
	for _, server := range layout.placeServers(plan)[:plan.Workload.Servers] {
		spec.Founders = append(spec.Founders, server.ServerSpec)
	}
	return spec
}

// copyOverlay copies the overlay directory to the work directory, without other hosts' servers.
func (d *distributedHost) copyOverlay(localFounders []string) error {
	source, err := deployment.Open(d.OverlayDirectory)
	if err != nil {
		return err
	}
	expected := buildOverlaySpec(d.plan, d.Layout)
	hasRanges := expected.RangeCount == 0 || expected.RangeCount == source.RangeCount
	hasFaults := reflect.DeepEqual(source.Options.FaultInjection, expected.Options.FaultInjection)
	if !slices.Equal(source.Founders, expected.Founders) || !hasRanges || !hasFaults {
		return fmt.Errorf("%s was prepared for other server hosts, ports, servers, sites, ranges or site delay", d.OverlayDirectory)
	}
	excluded := map[string]bool{}
	for _, founder := range source.Founders {
		excluded[source.GetServerDirectory(founder.Name)] = !slices.Contains(localFounders, founder.Name)
	}
	return copyDirectory(d.getOverlayDirectory(), source.Directory, excluded)
}

// copyDirectory copies recursively and durably, except the source paths in excluded.
func copyDirectory(destination, source string, excluded map[string]bool) error {
	entries, err := os.ReadDir(source)
	if err := errors.Join(err, os.Mkdir(destination, 0o700)); err != nil {
		return err
	}
	for _, entry := range entries {
		destinationPath, sourcePath := filepath.Join(destination, entry.Name()), filepath.Join(source, entry.Name())
		switch {
		case excluded[sourcePath]:
		case entry.IsDir():
			err = errors.Join(err, copyDirectory(destinationPath, sourcePath, excluded))
		default:
			content, readErr := os.ReadFile(sourcePath)
			err = errors.Join(err, readErr, identity.WriteSecretFile(destinationPath, content))
		}
	}
	return err
}
