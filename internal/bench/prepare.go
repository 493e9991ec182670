package bench

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"ringtalk/internal/deployment"
	"ringtalk/internal/workload"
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

// copyOverlay copies the overlay's own files and the directories of founders to the work directory.
func (d *distributedHost) copyOverlay(founders []placedServer) error {
	source, err := deployment.Open(d.OverlayDirectory)
	if err != nil {
		return err
	}
	expected := buildOverlaySpec(d.plan, d.Layout)
	if !slices.Equal(source.Founders, expected.Founders) || (expected.RangeCount != 0 && expected.RangeCount != source.RangeCount) ||
		source.Options.FaultInjection == nil || *source.Options.FaultInjection != *expected.Options.FaultInjection {
		return fmt.Errorf("%s was prepared for other server hosts, ports, servers, sites, ranges or site delay", d.OverlayDirectory)
	}
	destination := deployment.Deployment{Directory: d.getOverlayDirectory()}
	if err := copyTopLevelFiles(destination.Directory, source.Directory); err != nil {
		return err
	}
	for _, founder := range founders {
		if err := os.CopyFS(destination.GetServerDirectory(founder.Name), os.DirFS(source.GetServerDirectory(founder.Name))); err != nil {
			return err
		}
	}
	return nil
}

func copyTopLevelFiles(destination, source string) error {
	entries, err := os.ReadDir(source)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(destination, 0o700); err != nil {
		return err
	}
	for _, entry := range slices.DeleteFunc(entries, os.DirEntry.IsDir) {
		content, err := os.ReadFile(filepath.Join(source, entry.Name()))
		if err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(destination, entry.Name()), content, 0o600); err != nil {
			return err
		}
	}
	return nil
}
