// Package history records what handsets experience during a run, as one JSON object per line.
// The load generator and the simulator write histories; package checker judges them.
package history

import (
	"fmt"
	"slices"
	"time"
)

// Time is a reading of the run's one clock, in microseconds.
type Time int64

// ConvertDuration returns duration in the unit of Time.
func ConvertDuration(duration time.Duration) Time { return Time(duration.Microseconds()) }

// Duration reverses ConvertDuration.
func (t Time) Duration() time.Duration { return time.Duration(t) * time.Microsecond }

// String formats t in seconds.
func (t Time) String() string { return fmt.Sprintf("%.6fs", float64(t)/1e6) }

// Type says what a Record reports.
type Type string

// The record types, with the fields that each uses besides Type and Time.
const (
	TypeJoin     Type = "join"      // Handset, Group, Incident, CatchUp
	TypeLeave    Type = "leave"     // Handset, Group
	TypeOffline  Type = "offline"   // Handset, Suspended
	TypeOnline   Type = "online"    // Handset, Restarted; Dispatcher if it is a console, which must then see every alarm
	TypeRequest  Type = "request"   // Handset, Group, Request, Priority
	TypeQueued   Type = "queued"    // Request
	TypeCancel   Type = "cancel"    // Request
	TypeRefused  Type = "refused"   // Request, Reason
	TypeGranted  Type = "granted"   // Request, Token; CaptureTime if frame 0 was captured earlier
	TypeFloorEnd Type = "floor_end" // Request, Reason, FrameCount
	TypePlay     Type = "play"      // Handset, Group, Token, EndTime and the fields of a run of frames
	TypeFault    Type = "fault"     // EndTime if it ends, and the fields of a fault

	TypeRecovered    Type = "recovered"     // Handset, Group, Token, FrameCount
	TypeAlarmRaised  Type = "alarm_raised"  // Handset, Sequence
	TypeAlarmStored  Type = "alarm_stored"  // Handset, Sequence; the sender learns that a server has the alarm
	TypeServerOutage Type = "server_outage" // EndTime if it ends; handsets, or only Handset, may reach no server
	TypeAlarmSeen    Type = "alarm_seen"    // Handset, Sequence, Dispatcher
	TypeQuorumLoss   Type = "quorum_loss"   // Groups, Certain; EndTime if it ends
	TypeRestriction  Type = "restriction"   // Action; Handset and Group, or empty for all; EndTime if it ends
	TypeGroupLimits  Type = "group_limits"  // Group, MaxBurst, QueueLimit; 0 is the default; confirmed at Time

	TypeOrderAcknowledged Type = "order_acknowledged"  // Handset, Group, Token
	TypeOrderAnswerStored Type = "order_answer_stored" // Handset, Group, Token; the acknowledgement is confirmed
	TypeOrderStatus       Type = "order_status"        // Handset, Group, Token, Status; asked at Time, and answered at EndTime

	TypeCall Type = "call" // Handset, Peer, Group; started at Time, and answered at EndTime with Reason unless Peer is reached
	// TypeMemberQuorumLoss is like TypeQuorumLoss for the record of a member of each private call in Groups.
	TypeMemberQuorumLoss Type = "member_quorum_loss"

	TypeConnected Type = "connected" // Handset; it receives all of its groups, for the first time since its restart
	TypeOverload  Type = "overload"  // EndTime; the workload may exceed the servers' capacity

	TypeSiteCut  Type = "site_cut" // Handset, EndTime; it reaches only its own site, which has a fallback group
	TypeFallback Type = "fallback" // Handset; InFallback from now on, or not

	TypeLinkModel Type = "link_model" // Model; only with outages or traces
	TypeLink      Type = "link"       // Handset, Site, Seed; Time is the start of the link's schedule

	TypeHost      Type = "host"       // Handset, Host; without it, a handset's host has the handset's name
	TypeHostStall Type = "host_stall" // Host, EndTime
)

// The fault actions that are planned changes. Every other action is a failure.
const (
	ActionAdd     = "add"
	ActionDrain   = "drain"   // Also a relay's planned departure.
	ActionRestart = "restart" // A graceful stop and a start.
)

// ActionStallLink is the fault during which the links of its targets hold their datagrams.
const ActionStallLink = "stall_link"

// The actions of a restriction. Its period begins when an operator asks for it, and ends when it
// has certainly been lifted.
const (
	// ActionRevokeHold may end a hold.
	ActionRevokeHold = "revoke_hold"
	// ActionRestore is a restore or a forced recovery. It may end a hold or a request only with the reason restored.
	ActionRestore = "restore"
	// ActionMute may also refuse the handset's presses, or lower their priority.
	ActionMute = "mute"
	// ActionRemove may also keep the handset from listening.
	ActionRemove = "remove"
	// ActionExclude is the part of ActionRemove that is certain: from the confirmation of the
	// removal until an operator asks to lift it.
	ActionExclude = "exclude"
)

// Record is one line of a history.
type Record struct {
	Type       Type   `json:"type"`
	Time       Time   `json:"t"`
	EndTime    Time   `json:"end_t,omitzero"`
	Handset    string `json:"handset,omitzero"`
	Group      string `json:"group,omitzero"`
	Peer       string `json:"peer,omitzero"`
	Request    string `json:"request,omitzero"`
	Reason     string `json:"reason,omitzero"`
	Priority   int    `json:"priority,omitzero"`
	Token      uint64 `json:"token,omitzero"`
	FrameCount int    `json:"frame_count,omitzero"`
	// Incident marks Group as an incident group.
	Incident bool `json:"incident,omitzero"`
	// Suspended means that the offline handset keeps its state, so its requests must still end.
	Suspended bool `json:"suspended,omitzero"`
	// Restarted means that the handset has lost its state, and that a connected record is due.
	Restarted  bool `json:"restarted,omitzero"`
	InFallback bool `json:"in_fallback,omitzero"`
	// CatchUp means that the member fetches each burst that it missed.
	CatchUp     bool `json:"catch_up,omitzero"`
	CaptureTime Time `json:"capture_t,omitzero"`
	// CaptureLags is empty if the talker captured a frame every 20 ms.
	CaptureLags []CaptureLag `json:"capture_lags,omitzero"`

	// Sequence numbers the alarms of Handset.
	Sequence   uint64 `json:"sequence,omitzero"`
	Dispatcher string `json:"dispatcher,omitzero"`

	MaxBurst   Time `json:"max_burst_us,omitzero"`
	QueueLimit int  `json:"queue_limit,omitzero"`
	// Groups may have no majority from Time to EndTime. If Certain is set, they have none.
	Groups  []string `json:"groups,omitzero"`
	Certain bool     `json:"certain,omitzero"`

	Status *OrderStatus `json:"status,omitzero"`

	Model *LinkModel `json:"model,omitzero"`
	Site  string     `json:"site,omitzero"`
	// Seed is the argument of netem.NewRadio.
	Seed uint64 `json:"seed,omitzero"`

	// Host names a set of handsets that stall together.
	Host string `json:"host,omitzero"`

	FirstSequence uint32 `json:"first_seq,omitzero"`
	LastSequence  uint32 `json:"last_seq,omitzero"`
	// MaxDelay is the longest time from capture to playout among the frames of the run.
	MaxDelay Time `json:"max_delay_us,omitzero"`
	// Delays has each frame's own time from capture to playout.
	Delays DelayCounts `json:"delays_ms,omitzero"`
	// PauseCount counts the intervals above MinPause between consecutive frames of the run.
	PauseCount uint32 `json:"pause_count,omitzero"`
	// RelayedFrames counts the frames of the run that a relay delivered.
	RelayedFrames uint32 `json:"relayed_frames,omitzero"`
	// Corrupt means that a payload of the run differed from what the talker sent.
	Corrupt bool `json:"corrupt,omitzero"`

	Action string `json:"action,omitzero"`
	// Targets names servers, or handsets.
	Targets []string `json:"targets,omitzero"`
	// CutHandsets limits a fault of servers to their links with these handsets.
	CutHandsets []string `json:"cut_handsets,omitzero"`
	// Churn marks a routine relay departure, which does not open a fault window in the report.
	Churn bool `json:"churn,omitzero"`
	// NoQuorumGroups names groups that certainly have no majority from Time to EndTime.
	NoQuorumGroups []string `json:"no_quorum_groups,omitzero"`
}

// CaptureLag says how much later than one frame per 20 ms implies a talker captured the frames from FirstSequence on.
type CaptureLag struct {
	FirstSequence int  `json:"first_seq"`
	Lag           Time `json:"lag_us"`
}

// FindCaptureLag returns the lag of frame sequence, to within one frame. lags must be in order.
func FindCaptureLag(lags []CaptureLag, sequence int) Time {
	for _, element := range slices.Backward(lags) {
		if element.FirstSequence <= sequence {
			return element.Lag
		}
	}
	return 0
}

// Sink receives records in any order.
type Sink interface {
	// Add does not retain record.
	Add(record *Record)
}

// MultiSink passes each record to all of its elements.
type MultiSink []Sink

// Add implements Sink.
func (m MultiSink) Add(record *Record) {
	for _, sink := range m {
		sink.Add(record)
	}
}

// Validate returns an error if the record has an unknown type, or lacks a field of its type.
func (r *Record) Validate() error {
	var isValid bool
	var requirement string
	switch r.Type {
	case TypeOrderStatus:
		isValid, requirement = r.Handset != "" && r.Group != "" && r.Status != nil, "handset, group and status"
	case TypeCall:
		isValid, requirement = r.Handset != "" && r.Group != "" && r.Peer != "", "handset, group and peer"
	case TypeJoin, TypeLeave, TypeRecovered, TypeOrderAcknowledged, TypeOrderAnswerStored:
		isValid, requirement = r.Handset != "" && r.Group != "", "handset and group"
	case TypeOffline, TypeOnline, TypeConnected, TypeAlarmRaised, TypeAlarmStored, TypeSiteCut, TypeFallback:
		isValid, requirement = r.Handset != "", "handset"
	case TypeRequest:
		isValid, requirement = r.Handset != "" && r.Group != "" && r.Request != "", "handset, group and request"
	case TypeQueued, TypeCancel, TypeGranted, TypeRefused:
		isValid, requirement = r.Request != "", "request"
	case TypeFloorEnd:
		isValid, requirement = r.Request != "" && r.FrameCount >= 0, "request and frame_count >= 0"
	case TypePlay:
		isValid = r.Handset != "" && r.Group != "" && r.FirstSequence <= r.LastSequence && r.Time <= r.EndTime
		requirement = "handset, group, first_seq <= last_seq and t <= end_t"
	case TypeFault:
		isValid, requirement = r.Action != "", "action"
	case TypeAlarmSeen:
		isValid, requirement = r.Handset != "" && r.Dispatcher != "", "handset and dispatcher"
	case TypeQuorumLoss, TypeMemberQuorumLoss:
		isValid, requirement = len(r.Groups) > 0, "groups"
	case TypeRestriction:
		isValid = slices.Contains([]string{
			ActionRevokeHold, ActionRestore, ActionMute, ActionRemove, ActionExclude,
		}, r.Action)
		requirement = "the action revoke_hold, mute, remove or exclude"
	case TypeGroupLimits:
		isValid, requirement = r.Group != "", "group"
	case TypeOverload:
		isValid, requirement = r.Time <= r.EndTime, "t <= end_t"
	case TypeServerOutage:
		return nil
	case TypeLinkModel:
		return r.Model.validate()
	case TypeLink:
		isValid, requirement = r.Handset != "", "handset"
	case TypeHost:
		isValid, requirement = r.Handset != "" && r.Host != "", "handset and host"
	case TypeHostStall:
		isValid, requirement = r.Host != "" && r.Time <= r.EndTime, "host and t <= end_t"
	default:
		return fmt.Errorf("unknown record type %q", r.Type)
	}
	if !isValid {
		return fmt.Errorf("a %s record requires %s", r.Type, requirement)
	}
	return nil
}
