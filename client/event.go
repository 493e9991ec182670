package client

import (
	"time"

	"ringtalk/internal/handset"
)

// Event is a change that the user should see. Each EventType names the fields that it sets.
type Event struct {
	Type  EventType
	Group string
	// Request is the press that the event concerns.
	Request RequestID
	// Token identifies a burst. It increases with every grant in Group.
	Token uint64
	// Position is 1 for the head of the queue.
	Position int
	Reason   Reason
	// Talker is the name of the handset that holds the floor, and Priority that of its request.
	Talker   string
	Priority Priority
	// IsOrder is set in EventGranted, EventBurstStarted and EventBurstMissed. See Handset.PressOrder.
	IsOrder bool
	// Lease is how long from now the hold may last without a further EventLeaseRenewed.
	Lease time.Duration
	// RetryAfter is, with ReasonOverloaded, how long further presses of this priority are refused too.
	RetryAfter time.Duration
	// MaxBurst is the group's maximum duration of a hold, in EventGranted.
	MaxBurst time.Duration
	// FrameCount is the number of frames that the hold captured.
	FrameCount int
	// Alarm is set in EventAlarmChanged.
	Alarm *Alarm
	Err   error
	// Recording and PlayedFrameCount are set in EventBurstMissed.
	Recording        *RecordingInfo
	PlayedFrameCount int
	// Ticket is set in EventGranted. Only a gateway needs it, for Handset.UploadBurst.
	Ticket Ticket
	// IsTruncated says that the hold ended before the release, so the end of the speech was not captured. It
	// is set in EventBurstStored and EventBurstNotStored.
	IsTruncated bool
	// IsBurstOpen is set in EventFloorEnded, and only for a gateway; see Handset.SetBacklog.
	IsBurstOpen bool
	// VoiceMessage is set in EventVoiceMessageStored and EventVoiceMessageRefused.
	VoiceMessage *VoiceMessage
}

// EventType says what an Event reports.
type EventType string

// The event types. Each press yields any number of EventQueued, and then either EventRefused, or
// EventGranted followed by any number of EventLeaseRenewed and one EventFloorEnded.
const (
	EventConnected      = EventType(handset.EventConnected)      // A server answers.
	EventDisconnected   = EventType(handset.EventDisconnected)   // No server answers, or Err says why they refuse.
	EventProfileChanged = EventType(handset.EventProfileChanged) // The handset's groups or incidents changed.
	EventJoined         = EventType(handset.EventJoined)         // Group is being received, at first or again.
	EventInterrupted    = EventType(handset.EventInterrupted)    // No server of Group answers; the handset retries.
	EventJoinRefused    = EventType(handset.EventJoinRefused)    // Group is refused for Reason; retried until Leave.
	EventQueued         = EventType(handset.EventQueued)         // Request is durably queued at Position.
	EventGranted        = EventType(handset.EventGranted)        // Request holds the floor with Token, for Lease.
	EventLeaseRenewed   = EventType(handset.EventLeaseRenewed)   // The hold may continue for Lease.
	EventRefused        = EventType(handset.EventRefused)        // Request ended without the floor, for Reason.
	EventFloorEnded     = EventType(handset.EventFloorEnded)     // The hold ended for Reason, after FrameCount frames.
	EventLiveLost       = EventType(handset.EventLiveLost)       // No server confirms the frames of Token in time.
	EventLiveRestored   = EventType(handset.EventLiveRestored)   // Frames of Token reach a server in time again.
	EventBurstStarted   = EventType(handset.EventBurstStarted)   // Talker's burst with Token is arriving.
	EventBurstEnded     = EventType(handset.EventBurstEnded)     // The burst with Token ended, at FrameCount if known.
)

// Reason explains a refusal, the end of a hold, or a failed join.
type Reason string

// The enumerated reasons.
const (
	ReasonReleased     = Reason(handset.ReasonReleased)     // The user released the floor.
	ReasonCancelled    = Reason(handset.ReasonCancelled)    // The user released before the grant.
	ReasonPreempted    = Reason(handset.ReasonPreempted)    // An emergency request took the floor.
	ReasonRevoked      = Reason(handset.ReasonRevoked)      // A dispatcher ended the hold, or the permission to talk.
	ReasonMaxBurst     = Reason(handset.ReasonMaxBurst)     // The hold reached the group's maximum burst duration.
	ReasonLeaseExpired = Reason(handset.ReasonLeaseExpired) // The handset reached no majority for a whole lease.
	ReasonRestored     = Reason(handset.ReasonRestored)     // A restore or a recovery replaced the group's queue.
	ReasonNoQuorum     = Reason(handset.ReasonNoQuorum)     // No majority of replicas acknowledged the request.
	ReasonQueueFull    = Reason(handset.ReasonQueueFull)    // The group's queue is at its limit.
	ReasonReceiveOnly  = Reason(handset.ReasonReceiveOnly)  // The member may listen but not talk.
	ReasonNotMember    = Reason(handset.ReasonNotMember)    // The handset is not a member of the group.
	ReasonNoSuchGroup  = Reason(handset.ReasonNoSuchGroup)  // The group does not exist.
	ReasonOverloaded   = Reason(handset.ReasonOverloaded)   // The server is shedding new work.
	ReasonOffline      = Reason(handset.ReasonOffline)      // The handset was closed.
)

func convertEvent(event handset.Event) Event {
	return Event{
		Type:       EventType(event.Type),
		Group:      event.Group,
		Request:    RequestID(event.Request),
		Token:      event.Token,
		Position:   event.Position,
		Reason:     Reason(event.Reason),
		Talker:     event.Talker,
		Priority:   Priority(event.Priority),
		IsOrder:    event.IsOrder,
		Lease:      event.Lease,
		RetryAfter: event.RetryAfter,
		MaxBurst:   event.MaxBurst,
		FrameCount: event.FrameCount,
		Alarm:      convertAlarm(event.Alarm),
		Err:        event.Err,

		Recording:        convertRecordingInfo(event.Recording),
		PlayedFrameCount: event.PlayedFrameCount,
		Ticket:           Ticket(event.Ticket),
		IsTruncated:      event.IsTruncated,
		IsBurstOpen:      event.IsBurstOpen,
		VoiceMessage:     convertVoiceMessage(event.VoiceMessage),
	}
}
