package radio

import (
	"fmt"

	"ringtalk/client"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/speechfile"
)

// restoreSpeech queues the speech of the previous run from file.
func (r *radio) restoreSpeech(file client.AlarmFile) error {
	content, err := file.Load()
	if err != nil {
		return fmt.Errorf("read queued speech: %w", err)
	}
	saved, err := speechfile.DecodeSpeech(content)
	if err != nil {
		r.logger.Error("the file of queued speech is invalid", "path", file, "error", err)
		content = nil
	}
	for group, savedBursts := range saved {
		bursts := make([]floorproxy.Burst, len(savedBursts))
		for index, savedBurst := range savedBursts {
			if bursts[index], err = speechfile.RestoreBurst(r.handset, group, savedBurst); err != nil {
				return fmt.Errorf("restore queued speech from %s: %w", file, err)
			}
		}
		r.getProxy(group).AddBursts(bursts)
	}
	r.speechFile.SetLoaded(file, content)
	return nil
}

type speechByGroup = map[string][]floorproxy.Burst

func (r *radio) listSpeech(listBursts func(*floorproxy.Proxy) []floorproxy.Burst) speechByGroup {
	groups := speechByGroup{}
	for group, proxy := range r.proxies {
		if bursts := listBursts(proxy); len(bursts) > 0 {
			groups[group] = bursts
		}
	}
	return groups
}

// saveSpeechPeriodically has its own goroutine, so that a slow disk does not delay audio.
func (r *radio) saveSpeechPeriodically() {
	for clock.Sleep(r.ctx, maintenanceInterval) {
		backlogCount, listed := r.speechFile.CountBacklogs(), make(chan speechByGroup, 1)
		r.post(func() { listed <- r.listSpeech((*floorproxy.Proxy).ListBursts) })
		select {
		case groups := <-listed:
			r.saveSpeech(groups, backlogCount)
		case <-r.ctx.Done():
		}
	}
}

// saveSpeech first lets the handset write its file, which takes the speech that has been granted a hold.
func (r *radio) saveSpeech(groups speechByGroup, backlogCount int) {
	r.handset.FlushBursts()
	if err := r.speechFile.ReplaceSpeech(groups, r.handset.OwnAlarms(), backlogCount); err != nil {
		r.logger.Error("cannot keep queued speech across a restart", "error", err)
	}
}
