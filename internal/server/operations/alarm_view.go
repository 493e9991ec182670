package operations

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

const (
	openAlarmsMethod method[struct{}, []alarmVersion] = "open_alarms"

	// alarmCatchUpTimeout covers the batches in which a server without consoles receives alarms.
	alarmCatchUpTimeout = 1500 * time.Millisecond
	alarmPollInterval   = 100 * time.Millisecond
)

// alarmVersion names the latest press of an alarm.
type alarmVersion struct {
	Key      alarm.Key `json:"key"`
	Sequence uint64    `json:"sequence"`
}

func (s *Service) listOpenAlarmVersions(struct{}) (versions []alarmVersion, _ error) {
	for _, info := range s.Alarms.ListAlarms(false) {
		versions = append(versions, alarmVersion{alarm.Key{Handset: info.Handset, ID: info.ID}, info.Sequence})
	}
	return versions, nil
}

// ConfirmAlarms waits until this server has the open alarms of one peer in each site of a majority. It passes
// ErrPartialView to done if it reaches no majority, or still lacks a press after alarmCatchUpTimeout.
func (s *Service) ConfirmAlarms(done func(error)) {
	s.contactMajority(func(responders []wire.ID, majorityErr error) {
		openAlarmsMethod.callAll(s, s.selectOnePerSite(responders), struct{}{}, func(results map[wire.ID][]alarmVersion) {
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
			ErrPartialView, s.Overlay.Self().Name, len(expected)))
	default:
		s.env.Scheduler.AfterFunc(alarmPollInterval, func() { s.waitForAlarms(expected, deadline, done) })
	}
}
