package generator

import (
	"fmt"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/bench/page"
	"ringtalk/internal/testing/history"
	"ringtalk/internal/testing/user"
	"ringtalk/internal/testing/workload"
)

// bootstrapCount is the length of a handset's server list. Consecutive servers are in different sites.
const bootstrapCount = 3

type handsetState uint8

const (
	stateStopped handsetState = iota // Not started yet, or killed.
	stateOnline
	statePaused
	stateRemoved // It never starts again.
)

// simulatedHandset is one user and device. It belongs to the loop of its shard.
type simulatedHandset struct {
	state handsetState
	// instance is replaced at each start. udp is the same device, or nil for a page.
	instance    device
	udp         *udpDevice
	shard       *shard
	user        *user.User
	memberships []*membership
	traffic     trafficMeter
	link        *handsetLink

	index       int
	plan        *workload.Handset
	credentials *client.Credentials
	alarmStore  client.MemoryAlarmStore
	placement   page.Placement
}

func newSimulatedHandset(
	shard *shard, index int, plan *workload.Handset, role identity.Role,
) (*simulatedHandset, error) {
	config := &shard.generator.config
	credentials, err := config.IssueCredentials(plan.Name, role)
	if err != nil {
		return nil, err
	}
	h := &simulatedHandset{
		shard: shard, index: index, plan: plan, credentials: credentials,
		link: newHandsetLink(config.Plan.Workload, index, plan.Name),
	}
	h.user = user.New(h, history.NewRecorder(plan.Name, config.History), config.Plan.Workload.Talk.FrameBytes)
	h.user.CatchUp, h.user.RecordsAlarms = config.Plan.Workload.CatchUp, true
	h.user.PlanAnswer = user.PlanAnswers(config.Plan, index)
	for _, planned := range plan.Memberships {
		h.memberships = append(h.memberships, newMembership(h, planned))
	}
	return h, nil
}

// start boots the handset and joins the groups that its user has asked for.
func (h *simulatedHandset) start() {
	h.link.resetNAT()
	instance, err := h.startDevice()
	if err != nil {
		h.shard.recordFailure(fmt.Errorf("start %s: %w", h.plan.Name, err))
		return
	}
	if h.instance != nil {
		h.user.RecordOnline(h.shard.generator.convertTime(instance.Now()))
	}
	h.instance, h.state = instance, stateOnline
	h.joinRequestedGroups()
}

func (h *simulatedHandset) buildConfig() client.Config {
	servers, settings := h.shard.generator.config.ListServers(), h.shard.generator.config.Plan.Workload
	config := client.Config{
		Credentials:       h.credentials,
		Site:              workload.FormatSiteName(h.plan.Site),
		FramesPerDatagram: settings.FramesPerDatagram,
		UseHomeServer:     settings.UseHomeServer,
		PrefetchMissed:    settings.CatchUp,
		AlarmStore:        &h.alarmStore,
		OnEvent:           h.handleEvent,
		OnFrame:           h.handleFrame,
		PlaysAtOnce:       true,
	}
	for _, server := range selectBootstrap(servers, h.index) {
		config.Servers = append(config.Servers, server.String())
	}
	if h.plan.CanRelay {
		config.Relay.UplinkBitsPerSecond = settings.RelayUplinkKbps * 1000
	}
	return config
}

func (h *simulatedHandset) joinRequestedGroups() {
	for _, membership := range h.memberships {
		if membership.state == joinRequested {
			h.Call(membership.join)
		}
	}
}

// readTime returns the clock reading on which the instance based its latest decision.
func (h *simulatedHandset) readTime() history.Time { return history.ConvertDuration(h.ReadTime()) }

// readArrivalTime reads the clock, for something that reaches the user now. The loop may have done
// much other work since the reading that readTime returns.
func (h *simulatedHandset) readArrivalTime() history.Time {
	return h.shard.generator.convertTime(client.Now())
}

func (h *simulatedHandset) findMembership(groupName string) *membership {
	for _, membership := range h.memberships {
		if membership.groupName == groupName {
			return membership
		}
	}
	return nil
}

func (h *simulatedHandset) handleEvent(event client.Event) {
	if event.Type == client.EventAlarmChanged && event.Alarm.State == client.AlarmStored && h.user.RecordsAlarms {
		h.user.RecordAlarmStored(h.readArrivalTime(), event.Alarm.Sequence)
	}
	membership, isOfCall := h.findMembership(event.Group), event.Type == client.EventCallsChanged || wire.IsCallGroup(event.Group)
	if (membership != nil || isOfCall) && h.state == stateOnline {
		eventTime := h.readArrivalTime()
		if event.Type == client.EventFloorEnded { // The handset accepts no frame after its decision.
			eventTime = h.readTime()
		}
		h.user.HandleEvent(eventTime, handset.Event{
			Type: handset.EventType(event.Type), Group: event.Group, Token: event.Token,
			Reason: handset.Reason(event.Reason), Lease: event.Lease, FrameCount: event.FrameCount,
			IsOrder: event.IsOrder,
		})
		if membership != nil {
			membership.handleEvent(event)
		} else if event.Type == client.EventBurstMissed {
			h.catchUp(event)
		}
	}
}

func (h *simulatedHandset) handleFrame(frame client.Frame) {
	if h.state != stateOnline {
		return
	}
	now := h.readArrivalTime()
	captureTime := h.user.PlayFrame(now, handset.Frame(frame))
	h.traffic.quietSeconds = 0
	h.shard.counters.ListenerFrames++
	h.shard.frameDelays.AddSample((now - captureTime).Duration())
	h.shard.generator.observeFrame(nil, frame.Group, frame.Token, captureTime)
}
