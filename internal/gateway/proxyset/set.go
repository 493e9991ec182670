// Package proxyset has what a radio and a Mumble account share: one floorproxy.Proxy for each group in which a handset
// talks, the file of their queued speech, and the list of bursts to replay.
package proxyset

import (
	"cmp"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"time"

	"ringtalk/client"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/speechfile"
)

// Set keeps speech in the group for which it was spoken, except after a fallback. It is not safe for concurrent use,
// except for the methods that say so. Its queued speech outlasts a handset.
type Set struct {
	Logger *slog.Logger
	// ConfigureProxy sets PlayTone and the endpoint of each new proxy.
	ConfigureProxy func(*floorproxy.Proxy)
	// OnReadBack is floorproxy.Proxy.OnReadBack for each group, such as client.Handset.ReportReadBack.
	OnReadBack func(group string, orderToken, token uint64)
	// OnSpeechLost, unless it is nil, follows the log record about speech that is neither sent nor stored.
	OnSpeechLost func(group string, reason client.Reason)
	// SaveRequests gets a request after each grant, and while speech arrives without one.
	SaveRequests speechfile.SaveSignal

	handset *client.Handset
	// proxies is nil before Start and after Close, when unsent has the queued speech.
	proxies    map[string]*floorproxy.Proxy
	unsent     map[string][]floorproxy.Burst
	speechFile speechfile.Writer
	// startedAt is the time of Start.
	startedAt time.Time
	// hasProfile means that a server has sent the profile since then.
	hasProfile bool
}

// Start makes the set use handset, and queues the speech that Close has kept.
func (s *Set) Start(handset *client.Handset) {
	s.handset, s.proxies, s.startedAt = handset, map[string]*floorproxy.Proxy{}, time.Now()
	for group, bursts := range s.unsent {
		s.GetProxy(group).AddBursts(bursts)
	}
	s.unsent, s.hasProfile = nil, false
}

// Close ends all presses, and keeps their speech for TakeSnapshot and Start.
func (s *Set) Close() {
	s.unsent = s.listSpeech((*floorproxy.Proxy).Close)
	s.proxies = nil
}

// GetProxy creates the proxy of group at its first use. It requires Start.
func (s *Set) GetProxy(group string) *floorproxy.Proxy {
	if s.proxies[group] == nil {
		s.proxies[group] = &floorproxy.Proxy{
			Handset: s.handset, Group: group, BuffersUntilGrant: true, FollowsProfile: !wire.IsCallGroup(group),
			OnBacklogReturned:   func(rest floorproxy.Burst) { s.speechFile.AddBacklog(group, rest) },
			OnReadBack:          func(orderToken, token uint64) { s.OnReadBack(group, orderToken, token) },
			OnSpeechQueued:      s.SaveRequests.RequestSave,
			MoveEmergencySpeech: s.moveEmergencySpeech,
			OnSpeechDiscarded: func(frameCount int, reason client.Reason) {
				s.Logger.Warn("speech is neither sent nor stored", "group", group, "frame_count", frameCount, "reason", reason)
				if s.OnSpeechLost != nil {
					s.OnSpeechLost(group, reason)
				}
			},
		}
		if wire.IsCallGroup(group) {
			s.proxies[group].ReopenGroup = (&callReopener{handset: s.handset, group: group}).reopenCall
		}
		s.ConfigureProxy(s.proxies[group])
	}
	if wire.GroupID(group).IsFallbackGroup() {
		s.proxies[group].ReturnGroup = s.handset.GetReplacedGroup()
	}
	return s.proxies[group]
}

func (s *Set) moveEmergencySpeech(refused floorproxy.Burst, talkGroups []string) {
	s.GetProxy(s.selectEmergencyGroup(talkGroups)).AddBursts([]floorproxy.Burst{refused})
}

func (s *Set) selectEmergencyGroup(talkGroups []string) string {
	selection := s.handset.Selection()
	if group := cmp.Or(selection.Assigned.EmergencyGroup, selection.Selected); slices.Contains(talkGroups, group) {
		return group
	}
	return talkGroups[0]
}

// BindProvisionalSpeech precedes the user's selection or emergency, which must not redirect earlier speech. That can then
// move only to the group that its incident replaced, or else to the home group.
func (s *Set) BindProvisionalSpeech() {
	selection := s.handset.Selection()
	for group, proxy := range s.proxies {
		returnGroup := ""
		for _, incident := range selection.Incidents {
			if incident.Group == group {
				returnGroup = incident.Previous
			}
		}
		proxy.BindProvisionalBursts(cmp.Or(returnGroup, group))
	}
	s.SaveRequests.RequestSave()
}

// settleProvisionalSpeech moves speech whose group the profile rules out to its ReturnGroup, or else to the group that the
// profile has selected.
func (s *Set) settleProvisionalSpeech() {
	if !s.hasProfile {
		return
	}
	for _, proxy := range slices.Collect(s.ListProxies()) {
		moved := proxy.SettleProvisionalBursts(func(burst floorproxy.Burst) string {
			// A profile can arrive between the two reads. An older selection would name a group that it has ruled out.
			talkGroups := s.handset.Profile().ListTalkGroups()
			selection := s.handset.Selection()
			switch selected := cmp.Or(burst.ReturnGroup, selection.Selected); {
			case len(talkGroups) == 0:
			case slices.Contains(talkGroups, proxy.Group):
				return proxy.Group
			case burst.Priority == client.PriorityEmergency || proxy.Group == "":
				return s.selectEmergencyGroup(talkGroups)
			case slices.Contains(talkGroups, selected):
				return selected
			case burst.ReturnGroup != "" && slices.Contains(talkGroups, selection.Assigned.HomeGroup):
				return selection.Assigned.HomeGroup
			}
			return ""
		})
		for group, bursts := range moved {
			s.GetProxy(group).AddBursts(bursts)
		}
	}
}

// ListProxies returns the proxies that GetProxy has created since Start.
func (s *Set) ListProxies() iter.Seq[*floorproxy.Proxy] { return maps.Values(s.proxies) }

// HandleEvent passes an event of the handset to the proxies that it concerns.
func (s *Set) HandleEvent(event client.Event) {
	switch event.Type {
	case client.EventAlarmChanged:
		s.GetProxy(event.Alarm.Group) // It announces an alarm of an earlier run too.
	case client.EventProfileChanged:
		s.hasProfile = true
		s.settleProvisionalSpeech()
	case client.EventGranted:
		s.SaveRequests.RequestSave()
	}
	for group, proxy := range s.proxies {
		if event.Group == "" || event.Group == group || event.Type == client.EventAlarmChanged {
			proxy.HandleEvent(event)
		}
	}
}

// Tick must be called once per client.FrameDuration while NeedsTick returns true.
func (s *Set) Tick() {
	for _, proxy := range s.proxies {
		proxy.Tick()
	}
}

// NeedsTick reports whether any proxy has a press, speech or a tone pending.
func (s *Set) NeedsTick() bool {
	for _, proxy := range s.proxies {
		if proxy.NeedsTick() {
			return true
		}
	}
	return false
}

// PrepareEnd releases every floor, and reports whether speech or an alarm has yet to reach the servers.
func (s *Set) PrepareEnd() (isBusy bool) {
	for _, proxy := range s.proxies {
		isBusy = proxy.PrepareEnd() || isBusy
	}
	isUnsent := func(own client.Alarm) bool { return own.State == client.AlarmNotSent }
	return isBusy || s.handset.HasUnconfirmedBursts() || slices.ContainsFunc(s.handset.OwnAlarms(), isUnsent)
}

// UpdateScannedGroups makes the handset scan configured, unless its selection is locked. It also keeps each group
// joined that has queued speech, until that is sent or refused. Call it every second, and for EventSelectionChanged.
func (s *Set) UpdateScannedGroups(configured []string) {
	selection, scanned := s.handset.Selection(), slices.Clone(configured)
	s.returnFallbackSpeech(selection)
	s.settleProvisionalSpeech() // It may have been restored after the profile.
	if selection.Assigned.IsLocked {
		scanned = nil
	}
	configuredCount := len(scanned)
	for group, proxy := range s.proxies {
		if group != "" && !proxy.IsIdle() && !slices.Contains(scanned, group) {
			scanned = append(scanned, group)
		}
	}
	slices.Sort(scanned[configuredCount:])
	if !slices.Equal(selection.Scanned, scanned) {
		selection.Scanned = scanned
		if err := s.handset.SetSelection(selection); err != nil {
			s.Logger.Error("cannot scan the groups", "error", err)
		}
	}
}

// returnFallbackSpeech moves speech from each fallback group that the handsets have left, and that may never grant.
func (s *Set) returnFallbackSpeech(selection client.Selection) {
	for _, group := range slices.Sorted(maps.Keys(s.proxies)) {
		if floorproxy.IsAbandonedFallbackGroup(group, selection.Fallback, time.Since(s.startedAt)) {
			for target, bursts := range s.GetProxy(group).TakeReturningBursts() {
				s.GetProxy(target).AddBursts(bursts)
			}
		}
	}
}

// IsIdle reports whether no proxy has a request, a press or queued speech.
func (s *Set) IsIdle() bool {
	for _, proxy := range s.proxies {
		if !proxy.IsIdle() {
			return false
		}
	}
	return true
}

// HasUnfinishedWork reports whether a handset without a user must stay connected to send an alarm, a burst or
// receipts. Close would also wait for its stores, which must not delay the next alarm.
func HasUnfinishedWork(handset *client.Handset) bool {
	return handset.IsUsingStores() || handset.HasUnconfirmedBursts() || handset.IsReportingCrash() || handset.HasUnsentReports() ||
		slices.ContainsFunc(handset.OwnAlarms(), floorproxy.NeedsRepetition)
}
