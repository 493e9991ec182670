// Package protocol encodes the TLS stream of Mumble 1.3, which later clients also speak. Each message has a 16-bit
// type, a 32-bit length and a payload.
package protocol

//go:generate protoc --go_out=. --go_opt=paths=source_relative messages.proto

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"reflect"

	"google.golang.org/protobuf/proto"
)

const (
	headerSize = 6
	typeVoice  = 1
	// MaxPayloadSize bounds the messages that are parsed.
	MaxPayloadSize = 8 << 10
	// maxSkippedSize bounds the others, such as a client's avatar.
	maxSkippedSize = 8 << 20
)

// ErrSkipped means that a message exceeded MaxPayloadSize. The stream continues.
var ErrSkipped = fmt.Errorf("a message exceeds %d bytes", MaxPayloadSize)

var prototypes = map[uint16]proto.Message{
	0: &Version{}, 2: &Authenticate{}, 3: &Ping{}, 4: &Reject{}, 5: &ServerSync{}, 6: &ChannelRemove{},
	7: &ChannelState{}, 8: &UserRemove{}, 9: &UserState{}, 11: &TextMessage{}, 15: &CryptSetup{},
	20: &PermissionQuery{}, 21: &CodecVersion{}, 24: &ServerConfig{},
}

var typeNumbers = func() map[reflect.Type]uint16 {
	numbers := map[reflect.Type]uint16{}
	for number, prototype := range prototypes {
		numbers[reflect.TypeOf(prototype)] = number
	}
	return numbers
}()

// AppendMessage encodes one of this package's control messages.
func AppendMessage(stream []byte, message proto.Message) []byte {
	payload, _ := proto.Marshal(message) // No field is required or validated.
	return append(appendHeader(stream, typeNumbers[reflect.TypeOf(message)], len(payload)), payload...)
}

func appendHeader(stream []byte, messageType uint16, payloadSize int) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(stream, messageType), uint32(payloadSize))
}

// ReadMessage returns a control message, a Datagram, or nil for a type that this package does not define.
func ReadMessage(stream io.Reader) (message any, err error) {
	var header [headerSize]byte
	if _, err := io.ReadFull(stream, header[:]); err != nil {
		return nil, err
	}
	messageType, size := binary.BigEndian.Uint16(header[:]), binary.BigEndian.Uint32(header[2:])
	if size > maxSkippedSize {
		return nil, fmt.Errorf("a message has %d bytes, expected at most %d", size, maxSkippedSize)
	} else if size > MaxPayloadSize {
		if _, err := io.CopyN(io.Discard, stream, int64(size)); err != nil {
			return nil, err
		}
		return nil, ErrSkipped
	}
	payload := make([]byte, size)
	if _, err := io.ReadFull(stream, payload); err != nil {
		return nil, err
	}
	if messageType == typeVoice {
		return Datagram(payload), nil
	} else if prototypes[messageType] == nil {
		return nil, nil
	}
	parsed := prototypes[messageType].ProtoReflect().New().Interface()
	if err := proto.Unmarshal(payload, parsed); err != nil {
		return nil, errors.Join(fmt.Errorf("a message of type %d is invalid", messageType), err)
	}
	return parsed, nil
}
