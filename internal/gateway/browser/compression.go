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

// compressibleMessage has two encodings of one message. compressed is for a page whose hello has ReadsCompressed.
type compressibleMessage struct {
	plain, compressed []byte
}

func encodeCompressibleMessage(message gatewayMessage) (*compressibleMessage, error) {
	plain, err := json.Marshal(message)
	if err != nil || len(plain) < minCompressedBytes {
		return &compressibleMessage{plain, plain}, err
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
	return &compressibleMessage{plain, compressed}, err
}

func (p *page) selectEncoding(message *compressibleMessage) []byte {
	if p.readsCompressed {
		return message.compressed
	}
	return message.plain
}
