package radio

import (
	"bytes"
	"fmt"
	"log/slog"

	"ringtalk/client"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/speechfile"
)

type speechSnapshot struct {
	groups map[string][]floorproxy.Burst
	alarms []client.Alarm
}

// speechSaver writes the queued speech on its own goroutine, so that a slow disk does not delay audio.
type speechSaver struct {
	snapshots chan speechSnapshot
	done      chan struct{}
}

// restoreSpeech queues the speech of the previous run, and starts to save that of this one in file.
func (r *radio) restoreSpeech(file client.AlarmFile) (*speechSaver, error) {
	content, err := file.Load()
	if err != nil {
		return nil, fmt.Errorf("read queued speech: %w", err)
	}
	saved, err := speechfile.DecodeSpeech(content)
	if err != nil {
		r.logger.Error("the file of queued speech is invalid", "path", file, "error", err)
	}
	for group, savedBursts := range saved {
		bursts := make([]floorproxy.Burst, len(savedBursts))
		for index, savedBurst := range savedBursts {
			if bursts[index], err = speechfile.RestoreBurst(r.handset, group, savedBurst); err != nil {
				return nil, fmt.Errorf("restore queued speech from %s: %w", file, err)
			}
		}
		r.getProxy(group).AddBursts(bursts)
	}
	saver := &speechSaver{snapshots: make(chan speechSnapshot, 1), done: make(chan struct{})}
	go saver.writeSnapshots(file, content, r.logger)
	return saver, nil
}

func (r *radio) listSpeech(listBursts func(*floorproxy.Proxy) []floorproxy.Burst) speechSnapshot {
	snapshot := speechSnapshot{groups: map[string][]floorproxy.Burst{}, alarms: r.handset.OwnAlarms()}
	for group, proxy := range r.proxies {
		if bursts := listBursts(proxy); len(bursts) > 0 {
			snapshot.groups[group] = bursts
		}
	}
	return snapshot
}

// requestSave replaces a snapshot that still waits.
func (s *speechSaver) requestSave(snapshot speechSnapshot) {
	select {
	case <-s.snapshots:
	default:
	}
	s.snapshots <- snapshot
}

func (s *speechSaver) close(final speechSnapshot) {
	s.requestSave(final)
	close(s.snapshots)
	<-s.done
}

func (s *speechSaver) writeSnapshots(file client.AlarmFile, savedContent []byte, logger *slog.Logger) {
	defer close(s.done)
	for snapshot := range s.snapshots {
		var content []byte
		if len(snapshot.groups) > 0 {
			content = speechfile.EncodeSpeech(snapshot.groups, snapshot.alarms)
		}
		if bytes.Equal(content, savedContent) {
			continue
		}
		if err := file.Save(content); err != nil {
			logger.Error("cannot keep queued speech across a restart", "error", err)
		} else {
			savedContent = content
		}
	}
}
