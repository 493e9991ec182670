package history

import (
	"encoding/json"
	"strconv"
	"strings"
)

// AppendLine appends the record as a line of JSON. It writes the fields of the record's type even
// if they are zero, and no others, which struct tags cannot express.
func (r *Record) AppendLine(buffer []byte) []byte {
	line := jsonObject(strconv.AppendInt(append(buffer, `{"t":`...), int64(r.Time), 10))
	line.addString("type", string(r.Type))
	line.addString("handset", r.Handset)
	line.addString("group", r.Group)
	line.addString("request", r.Request)
	line.addString("reason", r.Reason)
	line.addString("action", r.Action)
	line.addString("dispatcher", r.Dispatcher)
	line.addString("host", r.Host)
	line.addFlag("catch_up", r.CatchUp)
	line.addFlag("incident", r.Incident)
	line.addFlag("suspended", r.Suspended)
	line.addOptionalTime("capture_t", r.CaptureTime)
	switch r.Type {
	case TypeRequest:
		line.addInteger("priority", int64(r.Priority))
	case TypeGranted:
		line.addUnsigned("token", r.Token)
	case TypeFloorEnd:
		line.addInteger("frame_count", int64(r.FrameCount))
	case TypePlay:
		r.addPlayFields(&line)
	case TypeFault:
		r.addFaultFields(&line)
	case TypeRecovered:
		line.addUnsigned("token", r.Token)
		line.addInteger("frame_count", int64(r.FrameCount))
	case TypeAlarmRaised, TypeAlarmSeen:
		line.addUnsigned("sequence", r.Sequence)
	case TypeQuorumLoss:
		line.addOptionalTime("end_t", r.EndTime)
		line.addMarshaled("groups", r.Groups)
		line.addFlag("certain", r.Certain)
	case TypeLinkModel:
		line.addMarshaled("model", r.Model)
	case TypeLink:
		line.addString("site", r.Site)
		line.addUnsigned("seed", r.Seed)
	case TypeRestriction, TypeHostStall:
		line.addOptionalTime("end_t", r.EndTime)
	case TypeGroupLimits:
		line.addInteger("max_burst_us", int64(r.MaxBurst))
		line.addInteger("queue_limit", int64(r.QueueLimit))
	}
	return append(line, "}\n"...)
}

func (r *Record) addPlayFields(line *jsonObject) {
	line.addUnsigned("token", r.Token)
	line.addInteger("first_seq", int64(r.FirstSequence))
	line.addInteger("last_seq", int64(r.LastSequence))
	line.addInteger("end_t", int64(r.EndTime))
	line.addInteger("max_delay_us", int64(r.MaxDelay))
	if r.RelayedFrames > 0 {
		line.addInteger("relayed_frames", int64(r.RelayedFrames))
	}
	line.addFlag("corrupt", r.Corrupt)
}

func (r *Record) addFaultFields(line *jsonObject) {
	line.addMarshaled("targets", append([]string{}, r.Targets...))
	line.addOptionalTime("end_t", r.EndTime)
	line.addFlag("churn", r.Churn)
	if len(r.NoQuorumGroups) > 0 {
		line.addMarshaled("no_quorum_groups", r.NoQuorumGroups)
	}
}

// jsonObject is an unterminated JSON object that has at least one field.
type jsonObject []byte

func (o jsonObject) appendKey(key string) []byte {
	return append(append(append(o, `,"`...), key...), `":`...)
}

func (o *jsonObject) addInteger(key string, value int64) {
	*o = strconv.AppendInt(o.appendKey(key), value, 10)
}

func (o *jsonObject) addUnsigned(key string, value uint64) {
	*o = strconv.AppendUint(o.appendKey(key), value, 10)
}

// addOptionalTime omits a zero value.
func (o *jsonObject) addOptionalTime(key string, value Time) {
	if value != 0 {
		o.addInteger(key, int64(value))
	}
}

// addFlag omits a false value.
func (o *jsonObject) addFlag(key string, value bool) {
	if value {
		*o = append(o.appendKey(key), "true"...)
	}
}

// addString omits an empty value.
func (o *jsonObject) addString(key, value string) {
	if strings.ContainsFunc(value, needsEscape) {
		o.addMarshaled(key, value)
	} else if value != "" {
		*o = append(append(append(o.appendKey(key), '"'), value...), '"')
	}
}

func (o *jsonObject) addMarshaled(key string, value any) {
	encoded, _ := json.Marshal(value) // The fields of a Record always marshal.
	*o = append(o.appendKey(key), encoded...)
}

func needsEscape(character rune) bool {
	return character < ' ' || character > '~' || character == '"' || character == '\\'
}
