// Package mutation lets test builds remove one safety mechanism, to show that the simulator
// detects its absence. Without the "mutation" build tag, IsRemoved is constant false.
package mutation

// Mechanism names a safety mechanism.
type Mechanism string

// The mechanisms that a test build can remove.
const (
	// EpochFence is the quorum's confirmation of a controller's epoch before a grant or renewal,
	// and the receivers' rejection of older epochs.
	EpochFence Mechanism = "epoch_fence"
	// LeaseWait is the controller's wait for a silent holder's lease to expire.
	LeaseWait Mechanism = "lease_wait"
	// FrameExpiry is the rule that an expired frame is neither forwarded nor played.
	FrameExpiry Mechanism = "frame_expiry"
	// EndConfirmation is a server's wait for its listeners before it reports the end of a burst.
	EndConfirmation Mechanism = "end_confirmation"
	// Fsync is the synchronous write that precedes a replica's acknowledgement.
	Fsync Mechanism = "fsync"
	// RecoveryRule is the rule that a restarted replica consults its peers before it votes.
	RecoveryRule Mechanism = "recovery_rule"
	// RestoreWait is the controller's wait, after a restore, for holds that its log does not show.
	RestoreWait Mechanism = "restore_wait"
	// MaxBurst is the end of a hold that exceeds a lowered maximum burst: by the handset at a renewal, or else by the controller.
	MaxBurst Mechanism = "max_burst"
)
