package handset

import (
	"time"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset/recordingclient"
)

// Priority orders floor requests; a higher value wins.
type Priority uint8

// The priorities of a floor request. Only PriorityEmergency pre-empts a holder.
const (
	PriorityNormal    Priority = 1
	PriorityHigh      Priority = 2
	PriorityEmergency Priority = 3
)

// RequestID identifies one press among those of a handset instance.
type RequestID uint64

// Reason explains a refusal, the end of a hold, or a failed join.
type Reason string

// The enumerated reasons.
const (
	ReasonReleased     Reason = "released"      // The user released the floor.
	ReasonCancelled    Reason = "cancelled"     // The user released before the grant.
	ReasonPreempted    Reason = "preempted"     // An emergency request took the floor.
	ReasonRevoked      Reason = "revoked"       // A dispatcher ended the hold, or the permission to talk.
	ReasonMaxBurst     Reason = "max_burst"     // The hold reached the group's maximum burst duration.
	ReasonLeaseExpired Reason = "lease_expired" // The handset and a majority were out of contact for a whole lease.
	ReasonRestored     Reason = "restored"      // A restore or a forced recovery replaced the group's queue.
	ReasonNoQuorum     Reason = "no_quorum"     // No majority of the group's replicas acknowledged the request.
	ReasonQueueFull    Reason = "queue_full"    // The group's queue is at its limit.
	ReasonReceiveOnly  Reason = "receive_only"  // The member may listen but not talk.
	ReasonNotMember    Reason = "not_member"    // The handset is not a member of the group.
	ReasonNoSuchGroup  Reason = "no_such_group" // The group does not exist.
	ReasonOverloaded   Reason = "overloaded"    // The server is shedding new work.
	ReasonOffline      Reason = "offline"       // The handset was closed.
)

func convertReason(reason wire.Reason) Reason { return Reason(reason.GetName()) }

// EventType says what an Event reports.
type EventType string

// The event types. Each press yields any number of EventQueued, and then either EventRefused, or
// EventGranted followed by any number of EventLeaseRenewed and one EventFloorEnded.
const (
	EventConnected      EventType = "connected"       // A server answers.
	EventDisconnected   EventType = "disconnected"    // No server answers, or Err says why they refuse.
	EventProfileChanged EventType = "profile_changed" // The handset's groups or incidents changed.
	EventJoined         EventType = "joined"          // Group is being received, at first or again.
	EventInterrupted    EventType = "interrupted"     // No server of Group answers; the handset retries.
	EventJoinRefused    EventType = "join_refused"    // Group is refused for Reason; the handset retries until Leave.
	EventQueued         EventType = "queued"          // Request is durably queued at Position.
	EventGranted        EventType = "granted"         // Request holds the floor with Token, for Lease.
	EventLeaseRenewed   EventType = "lease_renewed"   // The hold may continue for Lease.
	EventRefused        EventType = "refused"         // Request ended without the floor, for Reason.
	EventFloorEnded     EventType = "floor_ended"     // The hold ended for Reason, after FrameCount frames.
	EventLiveLost       EventType = "live_lost"       // No server confirms the frames of Token in time.
	EventLiveRestored   EventType = "live_restored"   // The frames of Token are reaching a server in time again.
	EventBurstStarted   EventType = "burst_started"   // Talker's burst with Token is arriving.
	EventBurstEnded     EventType = "burst_ended"     // The burst with Token ended, at FrameCount if known.
)

// Event is a change that the user should see. Each EventType names the fields that it sets.
type Event struct {
	Type    EventType
	Group   string
	Request RequestID
	Token   uint64
	// Position is 1 for the head of the queue.
	Position int
	Reason   Reason
	// Talker is the name of the handset that holds the floor.
	Talker   string
	Priority Priority
	// IsOrder is set in EventGranted and EventBurstStarted.
	IsOrder bool
	// Lease is how long from now the hold may last without a further EventLeaseRenewed.
	Lease time.Duration
	// RetryAfter is, with ReasonOverloaded, how long further presses of this priority are refused too.
	RetryAfter time.Duration
	// MaxBurst is the group's maximum duration of a hold, in EventGranted.
	MaxBurst   time.Duration
	FrameCount int
	Alarm      *alarm.Info
	Err        error
	// Recording and PlayedFrameCount are set in EventBurstMissed.
	Recording        *wire.BurstInfo
	PlayedFrameCount int
	// IsBurstOpen is set in EventFloorEnded; see Handset.SetBacklog.
	IsBurstOpen bool
	// Ticket defines the burst for its upload, in EventGranted.
	Ticket []byte
	// IsTruncated says that capture stopped before the release, in EventBurstStored and EventBurstNotStored.
	IsTruncated bool
	// VoiceMessage is set in the events about one.
	VoiceMessage *recordingclient.VoiceMessage
}

// Frame is 20 ms of audio, delivered at the moment when it must be played.
type Frame struct {
	Group    string
	Token    uint64
	Sequence uint32
	// Payload is valid only during the callback.
	Payload []byte
	// Delay is the estimated time since capture.
	Delay time.Duration
	// Lifetime is how long from now the frame may still be played. An application that buffers
	// frames must discard it afterwards, because another handset may hold the floor by then.
	Lifetime time.Duration
	// Relayed reports that a relay handset delivered the frame.
	Relayed bool
}
