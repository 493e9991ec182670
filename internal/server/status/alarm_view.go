package status

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/majority"
	"ringtalk/internal/cluster/method"
)

const (
	openAlarmsMethod method.Name[struct{}, []alarmVersion] = "open_alarms"

	// alarmCatchUpTimeout covers the batches in which a server without consoles receives alarms.
	alarmCatchUpTimeout = 1500 * time.Millisecond
	alarmPollInterval   = 100 * time.Millisecond
	// alarmWriteDuration is the usual time until an alarm of another server is on the disk.
	alarmWriteDuration = 600 * time.Millisecond
)

// alarmVersion names the latest press of an alarm.
type alarmVersion struct {
	Key      alarm.Key `json:"key"`
	Sequence uint64    `json:"sequence"`
}

// listOpenAlarmVersions includes the alarms that need a resolution.
func (s *Service) listOpenAlarmVersions(struct{}) (versions []alarmVersion, _ error) {
	for _, info := range slices.DeleteFunc(s.Alarms.ListAlarms(true), alarm.Info.IsResolved) {
		versions = append(versions, alarmVersion{alarm.Key{Handset: info.Handset, ID: info.ID}, info.Sequence})
	}
	return versions, nil
}

// ConfirmAlarms waits until this server has the open alarms of one peer in each site of a majority. It passes
// majority.ErrPartialView to done if it reaches no majority, or still lacks a press after alarmCatchUpTimeout.
func (s *Service) ConfirmAlarms(done func(error)) {
	s.Majority.Contact(func(responders []wire.ID, majorityErr error) {
		peers := s.selectOnePerSite(responders)
		openAlarmsMethod.CallAll(s.Methods, peers, struct{}{}, func(results map[wire.ID][]alarmVersion) {
			expected := map[alarm.Key]uint64{}
			for _, versions := range results {
				for _, version := range versions {
					expected[version.Key] = max(expected[version.Key], version.Sequence)
				}
			}
			s.waitForAlarms(expected, s.env.Scheduler.Now().Add(alarmCatchUpTimeout), func(err error) {
				done(cmp.Or(majorityErr, err))
			})
		})
	})
}

func (s *Service) selectOnePerSite(servers []wire.ID) (selected []wire.ID) {
	var sites []string
	for _, server := range servers {
		if member, _ := s.Overlay.GetMember(server); !slices.Contains(sites, member.Site) {
			sites, selected = append(sites, member.Site), append(selected, server)
		}
	}
	return selected
}

func (s *Service) waitForAlarms(expected map[alarm.Key]uint64, deadline clock.Time, done func(error)) {
	if len(expected) > 0 {
		for _, info := range s.Alarms.ListAlarms(true) {
			if key := (alarm.Key{Handset: info.Handset, ID: info.ID}); info.Sequence >= expected[key] {
				delete(expected, key)
			}
		}
	}
	switch {
	case len(expected) == 0:
		done(nil)
	case s.env.Scheduler.Now() >= deadline:
		done(fmt.Errorf("%w: server %s has not yet received %d open alarms",
			majority.ErrPartialView, s.Overlay.Self().Name, len(expected)))
	default:
		s.env.Scheduler.AfterFunc(alarmPollInterval, func() { s.waitForAlarms(expected, deadline, done) })
	}
}

func (s *Service) checkAlarmCatchUp() error {
	if !s.hasStoredAlarms && s.Alarms.StoreFault() == nil {
		return errors.New("the alarms of the other servers are not yet on this server's disk")
	}
	return nil
}

// catchUpAlarms polls one live peer in each site, until all their alarms are on this server's disk.
func (s *Service) catchUpAlarms() {
	retry := func(delay time.Duration) { s.env.Scheduler.AfterFunc(delay, s.catchUpAlarms) }
	if !s.Overlay.IsJoined() || s.Alarms.StoreFault() != nil {
		retry(alarmPollInterval)
		return
	}
	var peers []wire.ID
	for _, site := range s.Overlay.Sites() {
		for _, peer := range s.Overlay.ListSuccessorsWhere(s.Overlay.SelfID(), site, 1, s.isLivePeer) {
			peers = append(peers, peer.ID)
		}
	}
	openAlarmsMethod.CallAll(s.Methods, peers, struct{}{}, func(results map[wire.ID][]alarmVersion) {
		var missing []alarmVersion
		for _, versions := range results {
			missing = append(missing, slices.DeleteFunc(versions, s.isAlarmStored)...)
		}
		if len(results) < len(peers) {
			retry(alarmPollInterval)
			return
		}
		// The history comes second, so that it has the alarms that are resolved between the two requests.
		s.Alarms.CopyHistory(peers, func(isStored bool) {
			if !isStored {
				retry(alarmPollInterval)
			} else if s.hasStoredAlarms = len(missing) == 0; !s.hasStoredAlarms {
				s.env.Scheduler.AfterFunc(alarmWriteDuration, func() {
					if s.hasStoredAlarms = len(slices.DeleteFunc(missing, s.isAlarmStored)) == 0; !s.hasStoredAlarms {
						s.catchUpAlarms()
					}
				})
			}
		})
	})
}

func (s *Service) isLivePeer(server wire.ID) bool {
	return server != s.Overlay.SelfID() && s.Overlay.IsAlive(server)
}

func (s *Service) isAlarmStored(version alarmVersion) bool {
	return s.Alarms.GetStoredSequence(version.Key) >= version.Sequence
}
