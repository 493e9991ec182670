package distributor

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
)

// A dispatcher's action takes effect once one server has stored it, so that it needs no majority. That server may be
// cut off and lose its disk, so the action is marked until a server of another site has stored it too.

const (
	// confirmationTimeout covers two writes, and the batch in which a server without consoles receives changes.
	confirmationTimeout      = 2*commitTimeout + batchInterval
	confirmationPollInterval = 20 * time.Millisecond
)

// describeFirstCopy returns the mark of an action that server stores first, or nil if no server can confirm it.
func (s *Service) describeFirstCopy(server wire.ID) *wire.AlarmCopies {
	first, _ := s.ring.GetMember(server)
	others := slices.DeleteFunc(s.ring.Members(), func(member overlay.Member) bool {
		return member.ID == server || member.State == overlay.StateLeft
	})
	switch {
	case len(others) == 0:
		return nil
	case slices.ContainsFunc(others, func(other overlay.Member) bool { return other.Site != first.Site }):
		return &wire.AlarmCopies{Site: first.Site}
	default:
		return &wire.AlarmCopies{Server: first.Name}
	}
}

// withCopies returns a copy of amendment in which every action has copies.
func withCopies(amendment *wire.AlarmRecord, copies *wire.AlarmCopies) *wire.AlarmRecord {
	marked := proto.CloneOf(amendment)
	for _, action := range slices.Concat(marked.Acknowledgements, marked.Resolutions) {
		action.Copies = copies
	}
	for _, note := range marked.Notes {
		note.Copies = copies
	}
	return marked
}

// listConfirmable returns the actions of record that a copy on this server's disk confirms, or nil.
func (s *Service) listConfirmable(record *wire.AlarmRecord) *wire.AlarmRecord {
	if !alarm.IsUnconfirmed(record) {
		return nil
	}
	self := s.ring.Self()
	isSkipped := func(copies *wire.AlarmCopies) bool {
		return copies == nil || copies.IsConfirmed || copies.Site == self.Site || copies.Server == self.Name
	}
	skipsAction := func(action *wire.AlarmAcknowledgement) bool { return isSkipped(action.Copies) }
	skipsNote := func(note *wire.AlarmNote) bool { return isSkipped(note.Copies) }
	actions := &wire.AlarmRecord{
		Acknowledgements: slices.DeleteFunc(slices.Clone(record.Acknowledgements), skipsAction),
		Resolutions:      slices.DeleteFunc(slices.Clone(record.Resolutions), skipsAction),
		Notes:            slices.DeleteFunc(slices.Clone(record.Notes), skipsNote),
	}
	if proto.Size(actions) == 0 {
		return nil
	}
	return actions
}

// confirmStoredActions confirms the actions of other sites in the version of target that is on disk. Hubs call it
// after each write. Other servers call it only once per expiryInterval, so that an action causes few messages.
func (s *Service) confirmStoredActions(target *entry) {
	if actions := s.listConfirmable(target.stored); actions != nil {
		s.amendRecord(target, withCopies(actions, &wire.AlarmCopies{IsConfirmed: true}))
	}
}

// WaitForConfirmation calls done once a second site has confirmed the actions on the alarms with keys, or after
// confirmationTimeout.
func (s *Service) WaitForConfirmation(keys []alarm.Key, done func(isConfirmed bool)) {
	deadline := s.env.Scheduler.Now().Add(confirmationTimeout)
	isUnconfirmed := func(key alarm.Key) bool { return alarm.IsUnconfirmed(s.FindRecord(key)) }
	var poll func()
	poll = func() {
		isPending := slices.ContainsFunc(keys, isUnconfirmed)
		if isPending && s.env.Scheduler.Now() < deadline {
			s.env.Scheduler.AfterFunc(confirmationPollInterval, poll)
		} else {
			done(!isPending)
		}
	}
	poll()
}
