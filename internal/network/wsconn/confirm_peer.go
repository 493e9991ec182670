package wsconn

import (
	"cmp"
	"context"
	"net"
	"time"
)

const (
	deliveryPollInterval = 5 * time.Millisecond
	// Every HTTP/1 response starts with firstResponseByte, and every TLS record of one with applicationDataType.
	firstResponseByte   byte = 'H'
	applicationDataType byte = 23
)

// ConfirmPeer fails if the client of an HTTP/1 connection has closed its socket, even if that close has not arrived.
// It sends the first byte of the next response early, which an open socket acknowledges and a closed one answers with
// a reset. Only Linux reports the acknowledgement. Call it at most once per response, before any of it is written.
func ConfirmPeer(ctx context.Context, connection net.Conn) error {
	stream, isStream := findStream(connection)
	if !isStream {
		return nil
	}
	firstByte := firstResponseByte
	if connection != stream {
		firstByte = applicationDataType
	}
	if _, err := stream.Write([]byte{firstByte}); err != nil {
		return err
	}
	stream.isFirstByteSent.Store(true)
	return stream.waitForDelivery(ctx)
}

func (s *Stream) waitForDelivery(ctx context.Context) error {
	for ctx.Err() == nil {
		var isDelivered bool
		var socketErr error
		controlErr := s.raw.Control(func(descriptor uintptr) { isDelivered, socketErr = checkDelivery(descriptor) })
		if err := cmp.Or(controlErr, socketErr); isDelivered || err != nil {
			return err
		}
		time.Sleep(deliveryPollInterval)
	}
	return ctx.Err()
}
