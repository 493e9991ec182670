package sim

import (
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/handset"
	"ringtalk/internal/handset/alarmclient"
	"ringtalk/internal/testing/dispatcher"
)

// Dispatcher is a console that watches the alarms, and its user. It is not among Cluster.Handsets. Its
// link has the handsets' delay and packet loss, but none of the radio's impairments.
type Dispatcher struct {
	*Handset
	*dispatcher.Dispatcher
}

// AddDispatcher starts a console in site. Its user acknowledges each alarm after reactionTime, or
// never if that is zero.
func (c *Cluster) AddDispatcher(name string, site int, reactionTime time.Duration) *Dispatcher {
	added := &Dispatcher{Handset: c.createHandset(HandsetConfig{Name: name, Site: site}, identity.RoleDispatcher)}
	added.Dispatcher = &dispatcher.Dispatcher{Recorder: added.user.Recorder}
	if reactionTime > 0 {
		added.AfterReaction = func(acknowledge func()) { added.CallAfter(reactionTime, acknowledge) }
	}
	added.OnEvent = func(event handset.Event) {
		if event.Type == handset.EventAlarmsChanged {
			added.HandleChanges(added.getHistoryTime())
		}
	}
	c.consoles = append(c.consoles, added.Handset)
	added.startCore()
	added.Call(func() { added.Console = requireValue(added.Core.WatchAlarms()) })
	return added
}

// AddSiteDispatchers starts one dispatcher per site, which the checker expects to see every later alarm.
func (c *Cluster) AddSiteDispatchers() (dispatchers []*Dispatcher) {
	c.recordsAlarms = true
	for _, existing := range c.Handsets {
		existing.user.RecordsAlarms = true
	}
	for site := range c.config.SiteCount {
		added := c.AddDispatcher(dispatcher.FormatName(site), site, dispatcher.GetReactionTime(site))
		added.user.RecordDispatcher(added.getHistoryTime())
		dispatchers = append(dispatchers, added)
	}
	return dispatchers
}

// RaiseAlarm raises an alarm without a floor request. The handset must run.
func (h *Handset) RaiseAlarm(group string) {
	h.user.RecordAlarm()
	h.CallAlarms(func(sender *alarmclient.Sender) { sender.RaiseAlarm(group) })
}

// CallAlarms runs operation inside the handset's machine.
func (h *Handset) CallAlarms(operation func(*alarmclient.Sender)) {
	h.Call(func() { operation(requireValue(h.Core.Alarms())) })
}
