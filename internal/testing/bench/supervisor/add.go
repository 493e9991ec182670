package supervisor

import (
	"context"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/deployment"
	"ringtalk/internal/testing/workload"
)

const (
	migrationPollInterval = 500 * time.Millisecond
	// migrationQuietPeriod is how long the new servers' replicas must stay unchanged for an addition
	// to count as ended.
	migrationQuietPeriod = 4 * time.Second
)

func (i *injector) addServers(ctx context.Context) error {
	var specs []deployment.ServerSpec
	for _, server := range i.config.Plan.Servers {
		address, isLocal := i.config.AddedAddresses[server.Name]
		if isLocal && server.AddedByFault == i.result.FaultIndex {
			specs = append(specs, deployment.ServerSpec{
				Name: server.Name, Site: workload.FormatSiteName(server.Site), Address: address,
			})
			i.result.Targets = append(i.result.Targets, server.Name)
		}
	}
	if len(specs) == 0 || !i.clock.SleepUntil(ctx, i.fault.At.Duration()) {
		return nil
	}
	i.recordStart()
	err := applyToServers(specs, func(spec deployment.ServerSpec) error {
		server, err := i.config.Cluster.AddServer(ctx, spec, i.selectBootstrap()...)
		if err != nil {
			return err
		}
		return i.prepareRollback(server)
	})
	i.result.Applied = i.clock.ReadHistoryTime()
	if err == nil {
		i.waitForMigration(ctx)
	}
	return err
}

// selectBootstrap returns the addresses of some founders and of the host's newest server, which
// remains after all founders are drained. It omits the servers that this host has impaired.
func (i *injector) selectBootstrap() []string {
	const bootstrapCount = 5
	var addresses []string
	for _, server := range i.config.Cluster.ListRunningServers() {
		if !i.isImpaired(server.Name) && !slices.Contains(i.result.Targets, server.Name) {
			addresses = []string{server.Address.String()}
		}
	}
	for _, founder := range i.config.Cluster.Deployment.Founders {
		if !i.isImpaired(founder.Name) && len(addresses) < bootstrapCount {
			addresses = append(addresses, founder.Address)
		}
	}
	return addresses
}

// waitForMigration sets the end of the fault to the last change in the new servers' replicas.
func (i *injector) waitForMigration(ctx context.Context) {
	var previousCounts [2]int
	changedAt := i.clock.ReadPlanTime()
	for i.clock.ReadPlanTime()-changedAt < migrationQuietPeriod && clock.Sleep(ctx, migrationPollInterval) {
		var counts [2]int
		for _, name := range i.result.Targets {
			status := fetchStatus(ctx, i.config.Cluster.GetServer(name))
			counts[0] += status.ReplicaCount
			counts[1] += status.LeaderCount
		}
		if counts != previousCounts {
			previousCounts, changedAt = counts, i.clock.ReadPlanTime()
		}
	}
	i.result.End = i.clock.ConvertPlanTime(changedAt)
}
