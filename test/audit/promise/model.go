package promise

import (
	"math"
	"time"

	"ringtalk/test/audit/record"
)

// never is the time of what did not happen. Adding a limit to it does not overflow.
const never time.Duration = math.MaxInt64 / 2

type interval struct{ start, end time.Duration }

func (i interval) overlaps(other interval) bool { return i.start <= other.end && other.start <= i.end }

func (i interval) contains(instant time.Duration) bool { return i.start <= instant && instant <= i.end }

type participant struct{ handset, group string }

type requestKey struct {
	participant
	id uint64
}

type burstKey struct {
	group string
	token uint64
}

type playoutKey struct {
	handset string
	burstKey
}

// request is one press with its events. Each time is never until the event occurs.
type request struct {
	requestKey
	priority                                            int
	pressedAt, queuedAt, grantedAt, releasedAt, endedAt time.Duration
	leaseEnd                                            time.Duration
	token                                               uint64
	reason                                              string
}

// getHold returns when the user of a granted request could believe that it held the floor.
func (r *request) getHold() interval {
	return interval{r.grantedAt, min(r.releasedAt, r.endedAt, r.leaseEnd)}
}

// getWait returns when an acknowledged request waited in the queue.
func (r *request) getWait() interval {
	return interval{r.queuedAt, min(r.grantedAt, r.releasedAt, r.endedAt)}
}

// membership is one period in which a handset belongs to a group. Each change takes effect at some
// instant of its interval.
type membership struct {
	admission, expulsion interval
	isReceiveOnly        bool
	isRevoked            bool
	maxBurst             time.Duration
}

// model is a record indexed for the rules. Every slice is in order of time.
type model struct {
	requests    map[requestKey]*request
	presses     map[string][]*request
	holds       map[string][]*request
	memberships map[participant][]*membership
	// connections has the periods from a handset's first join to its departure or expulsion. An
	// interruption does not end one, because the system must not excuse itself.
	connections  map[participant][]interval
	bursts       map[burstKey]record.Entry
	playouts     map[playoutKey][]record.Entry
	isJoined     map[participant]bool
	hasRestarted map[participant]bool
	isListed     map[participant]bool
	// alarms has the emergency presses of each sender, and what it and the dispatchers saw of them.
	alarms      map[participant][]record.Entry
	dispatchers []string
	// recordings has what handsets and the operator were told about each burst, by kind.
	recordings map[burstKey]map[record.Kind][]record.Entry
	finishedAt time.Duration
}

func newModel() model {
	return model{
		requests: map[requestKey]*request{}, presses: map[string][]*request{}, holds: map[string][]*request{},
		memberships: map[participant][]*membership{}, connections: map[participant][]interval{},
		bursts: map[burstKey]record.Entry{}, playouts: map[playoutKey][]record.Entry{},
		isJoined: map[participant]bool{}, isListed: map[participant]bool{}, alarms: map[participant][]record.Entry{},
		recordings: map[burstKey]map[record.Kind][]record.Entry{}, hasRestarted: map[participant]bool{},
	}
}

// findMembership returns the latest membership whose admission began by instant, or nil.
func (m *model) findMembership(member participant, instant time.Duration) (found *membership) {
	for _, candidate := range m.memberships[member] {
		if candidate.admission.start <= instant {
			found = candidate
		}
	}
	return found
}

// isMemberThroughout reports whether no change of the membership can have occurred during span.
func (m *model) isMemberThroughout(member participant, span interval) bool {
	found := m.findMembership(member, span.start)
	return found != nil && found.admission.end <= span.start && span.end < found.expulsion.start
}
