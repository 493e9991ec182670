package mumble

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// The control message types that the benchmark uses.
const (
	messageVersion      = 0
	messageUDPTunnel    = 1
	messageAuthenticate = 2
	messagePing         = 3
	messageReject       = 4
	messageServerSync   = 5
	messageChannelState = 7
	messageUserState    = 9
	messageCryptSetup   = 15
)

const (
	protocolVersion       = 1<<16 | 3<<8 // 1.3.0
	maxControlMessageSize = 1 << 20
)

// controlConnection is an authenticated TLS connection to mumble-server.
type controlConnection struct {
	connection net.Conn
	reader     *bufio.Reader
	buffer     []byte
	// cryptSetup holds the fields of the CryptSetup message: key, client nonce, server nonce.
	cryptSetup map[protowire.Number][]byte
	// pongs receives the replies to pings, and is closed when the connection ends.
	pongs chan struct{}
}

// account is what a client needs to connect.
type account struct {
	server             netip.AddrPort
	dialer             tls.Dialer
	username, password string
}

// dialControl connects and authenticates. The connection is closed when ctx ends. The server falls
// back to voice over TCP if it considers UDP unusable; each such message calls onTunnelledVoice.
func dialControl(ctx context.Context, user account, onTunnelledVoice func()) (*controlConnection, error) {
	connection, err := user.dialer.DialContext(ctx, "tcp4", user.server.String())
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { connection.Close() })
	control := &controlConnection{
		connection: connection, reader: bufio.NewReader(connection), pongs: make(chan struct{}, 1),
	}
	if err := control.authenticate(user); err != nil {
		return nil, fmt.Errorf("authenticate %q: %w", user.username, err)
	}
	go control.receiveMessages(onTunnelledVoice)
	return control, nil
}

func (c *controlConnection) authenticate(user account) error {
	const versionField, usernameField, passwordField, opusField, reasonField = 1, 1, 2, 5, 2
	if err := c.sendMessage(messageVersion, encodeInteger(versionField, protocolVersion)); err != nil {
		return err
	}
	err := c.sendMessage(messageAuthenticate,
		encodeString(usernameField, user.username),
		encodeString(passwordField, user.password), encodeInteger(opusField, 1))
	if err != nil {
		return err
	}
	for {
		messageType, body, err := c.readMessage()
		switch {
		case err != nil || messageType == messageServerSync:
			return err
		case messageType == messageReject:
			return fmt.Errorf("rejected: %s", parseByteFields(body)[reasonField])
		case messageType == messageCryptSetup:
			c.cryptSetup = parseByteFields(slices.Clone(body))
		}
	}
}

func (c *controlConnection) receiveMessages(onTunnelledVoice func()) {
	defer close(c.pongs)
	for {
		messageType, _, err := c.readMessage()
		switch {
		case err != nil:
			return
		case messageType == messageUDPTunnel:
			onTunnelledVoice()
		case messageType == messagePing:
			select {
			case c.pongs <- struct{}{}:
			default: // Nothing waits for the reply to a keepalive.
			}
		}
	}
}

// readMessage returns the next message. Its body is valid until the next call.
func (c *controlConnection) readMessage() (messageType uint16, body []byte, err error) {
	var header [6]byte
	if _, err := io.ReadFull(c.reader, header[:]); err != nil {
		return 0, nil, err
	}
	size := binary.BigEndian.Uint32(header[2:])
	if size > maxControlMessageSize {
		return 0, nil, fmt.Errorf("control message has %d bytes, limit %d", size, maxControlMessageSize)
	}
	c.buffer = slices.Grow(c.buffer[:0], int(size))[:size]
	_, err = io.ReadFull(c.reader, c.buffer)
	return binary.BigEndian.Uint16(header[:]), c.buffer, err
}

func (c *controlConnection) sendMessage(messageType uint16, fields ...[]byte) error {
	body := slices.Concat(fields...)
	header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(nil, messageType), uint32(len(body)))
	_, err := c.connection.Write(append(header, body...))
	return err
}

// waitForRoundTrip returns once the server has processed all earlier messages of this connection,
// and this connection has read all that the server had queued for it by then.
func (c *controlConnection) waitForRoundTrip() error {
	if err := c.sendMessage(messagePing); err != nil {
		return err
	}
	if _, isOpen := <-c.pongs; !isOpen {
		return io.ErrUnexpectedEOF
	}
	return nil
}

// createChannel creates a child of the root channel. The server numbers them from 1.
func (c *controlConnection) createChannel(name string) error {
	const parentField, nameField = 2, 3
	return c.sendMessage(messageChannelState, encodeInteger(parentField, 0), encodeString(nameField, name))
}

// joinChannel moves the connection's own user, which is the default subject of UserState.
func (c *controlConnection) joinChannel(channelID int) error {
	const channelField = 5
	return c.sendMessage(messageUserState, encodeInteger(channelField, uint64(channelID)))
}

func encodeInteger(field protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(nil, field, protowire.VarintType), value)
}

func encodeString(field protowire.Number, value string) []byte {
	return protowire.AppendString(protowire.AppendTag(nil, field, protowire.BytesType), value)
}

// parseByteFields returns the length-delimited fields of message that precede any malformed one.
func parseByteFields(message []byte) map[protowire.Number][]byte {
	fields := make(map[protowire.Number][]byte)
	for {
		field, wireType, size := protowire.ConsumeField(message)
		if size < 0 {
			return fields
		}
		if wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(message)
			fields[field], _ = protowire.ConsumeBytes(message[tagSize:])
		}
		message = message[size:]
	}
}
