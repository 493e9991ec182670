package history

import "encoding/json"

// encodedRecord overrides the fields that some types of record must have even if they are zero.
type encodedRecord struct {
	*Record
	Priority      *int     `json:"priority,omitzero"`
	Token         *uint64  `json:"token,omitzero"`
	FrameCount    *int     `json:"frame_count,omitzero"`
	FirstSequence *uint32  `json:"first_seq,omitzero"`
	LastSequence  *uint32  `json:"last_seq,omitzero"`
	EndTime       *Time    `json:"end_t,omitzero"`
	MaxDelay      *Time    `json:"max_delay_us,omitzero"`
	Targets       []string `json:"targets,omitzero"`
}

// AppendLine appends the record as a line of JSON.
func (r *Record) AppendLine(buffer []byte) []byte {
	line := encodedRecord{Record: r}
	if r.EndTime != 0 {
		line.EndTime = &r.EndTime
	}
	switch r.Type {
	case TypeRequest:
		line.Priority = &r.Priority
	case TypeGranted:
		line.Token = &r.Token
	case TypeFloorEnd:
		line.FrameCount = &r.FrameCount
	case TypeRecovered:
		line.Token, line.FrameCount = &r.Token, &r.FrameCount
	case TypePlay:
		line.Token, line.FirstSequence, line.LastSequence = &r.Token, &r.FirstSequence, &r.LastSequence
		line.EndTime, line.MaxDelay = &r.EndTime, &r.MaxDelay
	case TypeFault:
		line.Targets = append([]string{}, r.Targets...)
	}
	encoded, _ := json.Marshal(&line) // The fields of a Record always marshal.
	return append(append(buffer, encoded...), '\n')
}
