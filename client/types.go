package client

import (
	"time"

	"ringtalk/internal/handset"
	"ringtalk/internal/handset/registration"
)

// FrameDuration is the duration of the audio in one frame.
const FrameDuration = 20 * time.Millisecond

type (
	// Event is a change that the user should see. Each EventType names the fields that it sets.
	Event = handset.Event
	// EventType says what an Event reports.
	EventType = handset.EventType
	// Frame is 20 ms of audio, delivered at the moment when it must be played.
	Frame = handset.Frame
	// Priority orders floor requests; a higher value wins.
	Priority = handset.Priority
	// Reason explains a refusal, the end of a hold, or a failed join.
	Reason = handset.Reason
	// RequestID identifies one press among those of a handset instance.
	RequestID = handset.RequestID
	// RelayConfig limits what a handset forwards to others. The zero value disables relaying.
	RelayConfig = handset.RelayConfig
	// Profile lists the groups and incidents that the directory assigns to a handset.
	Profile = registration.Profile
	// Stats holds a handset's counters.
	Stats = handset.Stats
)

// The priorities of a floor request. Only PriorityEmergency pre-empts a holder.
const (
	PriorityNormal    = handset.PriorityNormal
	PriorityHigh      = handset.PriorityHigh
	PriorityEmergency = handset.PriorityEmergency
)

// The event types. Each press yields any number of EventQueued, and then either EventRefused, or
// EventGranted followed by any number of EventLeaseRenewed and one EventFloorEnded.
const (
	EventConnected      = handset.EventConnected      // A server answers.
	EventDisconnected   = handset.EventDisconnected   // No server answers, or Err says why they refuse.
	EventProfileChanged = handset.EventProfileChanged // The handset's groups or incidents changed.
	EventJoined         = handset.EventJoined         // Group is being received, at first or again.
	EventInterrupted    = handset.EventInterrupted    // No server of Group answers; the handset retries.
	EventJoinRefused    = handset.EventJoinRefused    // Group is refused for Reason; the handset retries until Leave.
	EventQueued         = handset.EventQueued         // Request is durably queued at Position.
	EventGranted        = handset.EventGranted        // Request holds the floor with Token, for Lease.
	EventLeaseRenewed   = handset.EventLeaseRenewed   // The hold may continue for Lease.
	EventRefused        = handset.EventRefused        // Request ended without the floor, for Reason.
	EventFloorEnded     = handset.EventFloorEnded     // The hold ended for Reason, after FrameCount frames.
	EventBurstStarted   = handset.EventBurstStarted   // Talker's burst with Token is arriving.
	EventBurstEnded     = handset.EventBurstEnded     // The burst with Token has been played.
)

// The enumerated reasons.
const (
	ReasonReleased     = handset.ReasonReleased     // The user released the floor.
	ReasonCancelled    = handset.ReasonCancelled    // The user released before the grant.
	ReasonPreempted    = handset.ReasonPreempted    // An emergency request took the floor.
	ReasonRevoked      = handset.ReasonRevoked      // A dispatcher ended the hold, or the permission to talk.
	ReasonMaxBurst     = handset.ReasonMaxBurst     // The hold reached the group's maximum burst duration.
	ReasonLeaseExpired = handset.ReasonLeaseExpired // The handset and a majority were out of contact for a whole lease.
	ReasonNoQuorum     = handset.ReasonNoQuorum     // No majority of the group's replicas acknowledged the request.
	ReasonQueueFull    = handset.ReasonQueueFull    // The group's queue is at its limit.
	ReasonReceiveOnly  = handset.ReasonReceiveOnly  // The member may listen but not talk.
	ReasonNotMember    = handset.ReasonNotMember    // The handset is not a member of the group.
	ReasonNoSuchGroup  = handset.ReasonNoSuchGroup  // The group does not exist.
	ReasonOverloaded   = handset.ReasonOverloaded   // The server is shedding new work.
	ReasonOffline      = handset.ReasonOffline      // The handset was closed.
)
