package browser

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"errors"
	"sync"
)

// minCompressedBytes is the size from which compression saves more than base64 adds.
const minCompressedBytes = 512

var flateWriters = sync.Pool{New: func() any {
	writer, _ := flate.NewWriter(nil, flate.DefaultCompression) // Only an invalid level is an error.
	return writer
}}

// encodedMessage is a control message that is compressed if that makes it smaller.
type encodedMessage struct {
	content []byte
	// plainSize is the size of the message without compression.
	plainSize int
}

func encodeCompressibleMessage(message gatewayMessage) (*encodedMessage, error) {
	plain, err := json.Marshal(message)
	if err != nil || len(plain) < minCompressedBytes {
		return &encodedMessage{plain, len(plain)}, err
	}
	var content bytes.Buffer
	writer := flateWriters.Get().(*flate.Writer)
	defer flateWriters.Put(writer)
	writer.Reset(&content)
	_, err = writer.Write(plain)
	if err := errors.Join(err, writer.Close()); err != nil {
		return nil, err
	}
	compressed, err := json.Marshal(gatewayMessage{"type": "compressed", "content": content.Bytes()})
	return &encodedMessage{compressed, len(plain)}, err
}
