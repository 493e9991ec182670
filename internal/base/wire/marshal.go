package wire

import "google.golang.org/protobuf/proto"

// MustMarshal encodes a message. That fails only for invalid UTF-8, which the caller must exclude.
func MustMarshal(message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	if err != nil {
		panic(err)
	}
	return encoded
}
