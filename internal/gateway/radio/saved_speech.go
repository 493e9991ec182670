package radio

import (
	"ringtalk/client"
	"ringtalk/internal/gateway/proxyset"
)

// restoreSpeech queues the speech of the previous run from file.
func (r *radio) restoreSpeech(file client.AlarmFile) error {
	return r.proxies.LoadSpeech(file, r.proxies.RestoreSpeech)
}

// saveSpeechPeriodically has its own goroutine, so that a slow disk does not delay audio.
func (r *radio) saveSpeechPeriodically() {
	save := func() {
		snapshots := make(chan proxyset.Snapshot, 1)
		r.post(func() { snapshots <- r.proxies.TakeSnapshot() })
		select {
		case snapshot := <-snapshots:
			r.saveSpeech(snapshot)
		case <-r.ctx.Done():
		}
	}
	for r.proxies.SaveRequests.ServeRequests(r.ctx, maintenanceInterval, save) {
		save()
	}
}

func (r *radio) saveSpeech(snapshot proxyset.Snapshot) {
	if err := r.proxies.SaveSnapshot(snapshot); err != nil {
		r.logger.Error("cannot keep queued speech across a restart", "error", err)
	}
}
