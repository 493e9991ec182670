package history

// OrderStatus is what the servers have told the talker of an order.
type OrderStatus struct {
	MemberCount       int  `json:"member_count"`
	HeardCount        int  `json:"heard_count"`
	AcknowledgedCount int  `json:"acknowledged_count"`
	IsPartial         bool `json:"is_partial,omitzero"`
	// IsDue marks the request that the talker makes when the receipts of a healthy overlay are due.
	IsDue bool `json:"is_due,omitzero"`
}

// RecordOrderEvent records TypeOrderAcknowledged or TypeOrderAnswerStored.
func (r *Recorder) RecordOrderEvent(now Time, recordType Type, group string, token uint64) {
	r.sink.Add(&Record{Type: recordType, Time: now, Handset: r.handset, Group: group, Token: token})
}

// RecordOrderStatus records the answer to a request of askedAt.
func (r *Recorder) RecordOrderStatus(askedAt, now Time, group string, token uint64, status OrderStatus) {
	r.sink.Add(&Record{
		Type: TypeOrderStatus, Time: askedAt, EndTime: now, Handset: r.handset, Group: group, Token: token, Status: &status,
	})
}
