package radio

import "ringtalk/internal/gateway/floorproxy"

// acknowledgeOrder acknowledges the order that the handset has played last. A tone follows once that is stored.
func (r *radio) acknowledgeOrder() {
	group, token := r.handset.GetLatestOrder()
	if token == 0 {
		r.output.queueTone(floorproxy.ToneRefused)
		return
	}
	go func() {
		err := r.handset.AcknowledgeOrder(r.ctx, group, token)
		r.post(func() {
			if err != nil {
				r.logger.Warn("cannot acknowledge the order", "group", group, "token", token, "error", err)
				r.output.queueTone(floorproxy.ToneRefused)
				return
			}
			r.logger.Info("order acknowledged", "group", group, "token", token)
			r.output.queueTone(floorproxy.ToneStored)
		})
	}()
}
