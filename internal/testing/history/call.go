package history

// The Reason of a TypeCall record is empty, one of these, or the text of another refusal.
const (
	CallUnreached  = "unreached"
	CallNoQuorum   = "no_quorum"
	CallOverloaded = "overloaded"
)

// RecordCall records the answer to the start of a private call with peer.
func (r *Recorder) RecordCall(startedAt, now Time, group, peer, reason string) {
	r.sink.Add(&Record{Type: TypeCall, Time: startedAt, EndTime: now, Handset: r.handset, Group: group, Peer: peer, Reason: reason})
}

// Name returns the name of the handset.
func (r *Recorder) Name() string { return r.handset }
