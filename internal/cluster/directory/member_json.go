package directory

import (
	"bytes"
	"encoding/json"

	"ringtalk/internal/base/sliceutil"
)

// MemberChanges is the members of a GroupChange. Its JSON tells an omitted receive_only from false.
type MemberChanges []MemberSpec

type memberJSON struct {
	MemberSpec
	ReceiveOnly *bool `json:"receive_only,omitempty"`
}

// MarshalJSON implements json.Marshaler.
func (m MemberChanges) MarshalJSON() ([]byte, error) {
	return json.Marshal(sliceutil.ConvertAll(m, func(spec MemberSpec) memberJSON {
		if spec.KeepsReceiveOnly {
			return memberJSON{MemberSpec: spec}
		}
		return memberJSON{spec, &spec.ReceiveOnly}
	}))
}

// UnmarshalJSON implements json.Unmarshaler. Like the API's decoder, it refuses unknown fields.
func (m *MemberChanges) UnmarshalJSON(encoded []byte) error {
	var members []memberJSON
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(&members)
	*m = sliceutil.ConvertAll(members, func(member memberJSON) MemberSpec {
		spec := member.MemberSpec
		spec.KeepsReceiveOnly = member.ReceiveOnly == nil
		spec.ReceiveOnly = !spec.KeepsReceiveOnly && *member.ReceiveOnly
		return spec
	})
	return err
}
