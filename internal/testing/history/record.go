// Package history records what handsets experience during a run, as one JSON object per line.
// The load generator and the simulator write histories; package checker judges them.
package history

import (
	"fmt"
	"time"
)

// Time is a reading of the run's one clock, in microseconds.
type Time int64

// ConvertDuration returns duration in the unit of Time.
func ConvertDuration(duration time.Duration) Time { return Time(duration.Microseconds()) }

// String formats t in seconds.
func (t Time) String() string { return fmt.Sprintf("%.6fs", float64(t)/1e6) }

// Type says what a Record reports.
type Type string

// The record types, with the fields that each uses besides Type and Time.
const (
	TypeJoin     Type = "join"      // Handset, Group, Incident
	TypeLeave    Type = "leave"     // Handset, Group
	TypeOffline  Type = "offline"   // Handset, Suspended
	TypeOnline   Type = "online"    // Handset
	TypeRequest  Type = "request"   // Handset, Group, Request, Priority
	TypeQueued   Type = "queued"    // Request
	TypeCancel   Type = "cancel"    // Request
	TypeRefused  Type = "refused"   // Request, Reason
	TypeGranted  Type = "granted"   // Request, Token
	TypeFloorEnd Type = "floor_end" // Request, Reason, FrameCount
	TypePlay     Type = "play"      // Handset, Group, Token, EndTime and the fields of a run of frames
	TypeFault    Type = "fault"     // EndTime if it ends, and the fields of a fault
)

// The fault actions that are planned changes. Every other action is a failure.
const (
	ActionAdd     = "add"
	ActionDrain   = "drain"   // Also a relay's planned departure.
	ActionRestart = "restart" // A graceful stop and a start.
)

// Record is one line of a history.
type Record struct {
	Type       Type   `json:"type"`
	Time       Time   `json:"t"`
	EndTime    Time   `json:"end_t"`
	Handset    string `json:"handset"`
	Group      string `json:"group"`
	Request    string `json:"request"`
	Reason     string `json:"reason"`
	Priority   int    `json:"priority"`
	Token      uint64 `json:"token"`
	FrameCount int    `json:"frame_count"`
	// Incident marks Group as an incident group.
	Incident bool `json:"incident"`
	// Suspended means that the offline handset keeps its state, so its requests must still end.
	Suspended bool `json:"suspended"`

	FirstSequence uint32 `json:"first_seq"`
	LastSequence  uint32 `json:"last_seq"`
	// MaxDelay is the longest time from capture to playout among the frames of the run.
	MaxDelay Time `json:"max_delay_us"`
	// RelayedFrames counts the frames of the run that a relay delivered.
	RelayedFrames uint32 `json:"relayed_frames"`
	// Corrupt means that a payload of the run differed from what the talker sent.
	Corrupt bool `json:"corrupt"`

	Action string `json:"action"`
	// Targets names servers, or handsets.
	Targets []string `json:"targets"`
	// Churn marks a routine relay departure, which does not open a fault window in the report.
	Churn bool `json:"churn"`
	// QuorumLoss means that the fault, with those that overlap it, may leave ranges without a majority.
	QuorumLoss bool `json:"quorum_loss"`
	// NoQuorumGroups names groups that certainly have no majority from Time to EndTime.
	NoQuorumGroups []string `json:"no_quorum_groups"`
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
	case TypeJoin, TypeLeave:
		isValid, requirement = r.Handset != "" && r.Group != "", "handset and group"
	case TypeOffline, TypeOnline:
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
	default:
		return fmt.Errorf("unknown record type %q", r.Type)
	}
	if !isValid {
		return fmt.Errorf("a %s record requires %s", r.Type, requirement)
	}
	return nil
}
