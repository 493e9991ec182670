// Package record defines what the audit's driver writes and its checker reads.
package record

import "time"

// IncidentGroup is the name of the only incident.
const IncidentGroup = "incident"

// Kind says what an Entry records. An event of package client has its EventType as its kind.
type Kind string

// What the driver did.
const (
	Start   Kind = "start"   // The first entry, with FormatVersion and UnixTime.
	Finish  Kind = "finish"  // The last entry. Every press was released long before.
	Press   Kind = "press"   // Handset pressed with Priority.
	Release Kind = "release" // Handset is about to release or cancel Request.
	Sent    Kind = "sent"    // Times has the capture time of each frame of Token, by sequence number.
	Depart  Kind = "depart"  // Handset closes, or vanishes if IsAbrupt.
	Peer    Kind = "peer"    // Handset runs in the peer driver, and so on the previous release.
	Stall   Kind = "stall"   // The driver's process did not run from Time until Until.

	Emergency Kind = "emergency" // Handset is about to press Emergency in Group, which need not exist.
	Watch     Kind = "watch"     // Dispatcher starts to watch the alarms.

	// An administrative change was requested at Time and confirmed at Until.
	Admit Kind = "admit" // Handset becomes a member of Group, which has the maximum burst Duration.
	Expel Kind = "expel" // Handset loses its membership of Group, or its certificate.
	// Listed says that the final listing of Group has Handset.
	Listed Kind = "listed"
)

// What a handset reported.
const (
	Joined       Kind = "joined"
	JoinRefused  Kind = "join_refused"
	Left         Kind = "left"
	Queued       Kind = "queued"
	Granted      Kind = "granted"       // Duration is the lease.
	LeaseRenewed Kind = "lease_renewed" // Duration is the lease.
	Refused      Kind = "refused"
	FloorEnded   Kind = "floor_ended"
	Played       Kind = "played"  // Sequences and Times list frames of Token in playout order.
	Altered      Kind = "altered" // A frame of Token had another payload than the talker's.

	LiveLost  Kind = "live_lost"        // The talker was told that its frames do not go out live.
	Stored    Kind = "burst_stored"     // The talker was told that FrameCount frames of Token are stored.
	NotStored Kind = "burst_not_stored" // The talker was told that Token is not stored, for Reason.
	Missed    Kind = "burst_missed"     // The listener was told that it played only PlayedCount frames of Token.

	// Alarm covers PressCount presses of Handset in Group, and Reason is its state.
	AlarmChanged Kind = "alarm_changed" // On the sender's screen.
	AlarmSeen    Kind = "alarm_seen"    // On the console of Dispatcher.
)

// What the servers answered about the recording of Token. The request lasted from Time until Until.
const (
	// FrameCount counts the frames up to the first that is missing or not the talker's. Reason is the error.
	Downloaded Kind = "downloaded" // By Handset.
	Fetched    Kind = "fetched"    // By the operator, through Server. IsFinal is set after the load.

	// Heard says that the outcome for Handset is Reason, with PlayedCount of FrameCount frames. Without
	// Handset, Reason is the error.
	Heard Kind = "heard"
)

// Entry is one line of a record. All times are on the driver's monotonic clock, from Start.
type Entry struct {
	Kind          Kind            `json:"kind"`
	Time          time.Duration   `json:"time"`
	Until         time.Duration   `json:"until,omitempty"`
	Handset       string          `json:"handset,omitempty"`
	Group         string          `json:"group,omitempty"`
	Request       uint64          `json:"request,omitempty"`
	Token         uint64          `json:"token,omitempty"`
	Priority      int             `json:"priority,omitempty"`
	Reason        string          `json:"reason,omitempty"`
	Duration      time.Duration   `json:"duration,omitempty"`
	IsAbrupt      bool            `json:"is_abrupt,omitempty"`
	IsReceiveOnly bool            `json:"is_receive_only,omitempty"`
	IsRevocation  bool            `json:"is_revocation,omitempty"`
	Sequences     []uint32        `json:"sequences,omitempty"`
	Times         []time.Duration `json:"times,omitempty"`
	RelayedCount  int             `json:"relayed_count,omitempty"`
	Alarm         string          `json:"alarm,omitempty"`
	PressCount    int             `json:"press_count,omitempty"`
	Dispatcher    string          `json:"dispatcher,omitempty"`
	FrameCount    int             `json:"frame_count,omitempty"`
	PlayedCount   int             `json:"played_count,omitempty"`
	Server        string          `json:"server,omitempty"`
	IsFinal       bool            `json:"is_final,omitempty"`
	FormatVersion int             `json:"format_version,omitempty"`
	UnixTime      float64         `json:"unix_time,omitempty"`
}
