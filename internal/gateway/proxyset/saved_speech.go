package proxyset

import (
	"fmt"
	"maps"

	"ringtalk/client"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/speechfile"
)

// SavedSpeech is the queued speech of an earlier run, by group.
type SavedSpeech = map[string][]speechfile.SavedBurst

// Snapshot is the queued speech at one instant.
type Snapshot struct {
	handset *client.Handset
	// unsentGroups is groups with the backlogs of the holds.
	groups, unsentGroups map[string][]floorproxy.Burst
	backlogCount         int
}

// LoadSpeech passes the speech in the files of processes that have ended to restore, which calls RestoreSpeech. It must
// have succeeded before SaveSnapshot, and may run concurrently with the other methods. Repeat it before each
// SaveSnapshot to take over from a process that was still running.
func (s *Set) LoadSpeech(file client.AlarmFile, restore func(SavedSpeech) error) error {
	return s.speechFile.LoadSpeech(file, s.Logger, restore)
}

// CloseSpeechFile leaves the saved speech to another process, as the end of this one does.
func (s *Set) CloseSpeechFile() { s.speechFile.Close() }

// RestoreSpeech queues all of saved, or nothing after an error. It requires Start.
func (s *Set) RestoreSpeech(saved SavedSpeech) error {
	restored, err := speechfile.RestoreBursts(s.handset, saved)
	if err != nil {
		return fmt.Errorf("restore queued speech: %w", err)
	}
	for group, bursts := range restored {
		s.GetProxy(group).AddBursts(bursts)
	}
	return nil
}

// SaveBacklogs is the handset's Config.BeforeBurstSave. It is safe for concurrent use.
func (s *Set) SaveBacklogs() error { return s.speechFile.SaveBacklogs() }

// TakeSnapshot lists the speech that a crash would lose.
func (s *Set) TakeSnapshot() Snapshot {
	snapshot := Snapshot{backlogCount: s.speechFile.CountBacklogs(), groups: s.listSpeech((*floorproxy.Proxy).ListBursts)}
	if len(s.proxies)+len(s.unsent) > 0 {
		snapshot.handset, snapshot.unsentGroups = s.handset, s.listSpeech((*floorproxy.Proxy).ListUnsentBursts)
	}
	return snapshot
}

// SaveSnapshot first lets the handset write its file, which takes the speech that has been granted a hold, unless
// that write fails. It waits for the disk, and may run concurrently with the methods other than LoadSpeech.
func (s *Set) SaveSnapshot(snapshot Snapshot) error {
	var alarms []client.Alarm
	if snapshot.handset != nil {
		if !snapshot.handset.FlushBursts() {
			snapshot.groups = snapshot.unsentGroups
		}
		alarms = snapshot.handset.OwnAlarms()
	}
	if err := s.speechFile.ReplaceSpeech(snapshot.groups, alarms, snapshot.backlogCount); err != nil {
		return fmt.Errorf("save queued speech: %w", err)
	}
	return nil
}

func (s *Set) listSpeech(listBursts func(*floorproxy.Proxy) []floorproxy.Burst) map[string][]floorproxy.Burst {
	groups := map[string][]floorproxy.Burst{}
	maps.Copy(groups, s.unsent)
	for group, proxy := range s.proxies {
		if bursts := listBursts(proxy); len(bursts) > 0 {
			groups[group] = bursts
		}
	}
	return groups
}
