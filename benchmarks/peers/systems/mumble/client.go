package mumble

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"

	"ringtalk/benchmarks/peers/harness"
)

// voiceClient is a Mumble user with a control connection and an encrypted UDP path.
type voiceClient struct {
	control   *controlConnection
	server    netip.AddrPort
	socket    *net.UDPConn
	encrypter *datagramCipher
	sequence  uint32
}

// connectClient connects client, joins the channel of its group and establishes the UDP path.
// Group 0 uses the root channel, in which every user starts.
func connectClient(ctx context.Context, client *harness.Client, user account) (*voiceClient, error) {
	control, err := dialControl(ctx, user, client.RecordInvalidMessage)
	if err != nil {
		return nil, err
	}
	if client.GroupIndex != 0 {
		if err := control.joinChannel(client.GroupIndex); err != nil {
			return nil, err
		}
	}
	if err := control.waitForRoundTrip(); err != nil {
		return nil, err
	}
	voice := &voiceClient{control: control, server: user.server}
	return voice, voice.openUDPPath(ctx, client)
}

// openUDPPath exchanges one encrypted ping, from which the server learns the client's UDP address.
func (v *voiceClient) openUDPPath(ctx context.Context, client *harness.Client) (err error) {
	const keyField, clientNonceField, serverNonceField = 1, 2, 3
	setup := v.control.cryptSetup
	decrypter, decrypterErr := newDatagramCipher(setup[keyField], setup[serverNonceField])
	v.encrypter, err = newDatagramCipher(setup[keyField], setup[clientNonceField])
	if err := errors.Join(err, decrypterErr); err != nil {
		return err
	}
	if v.socket, err = client.ListenUDP(); err != nil {
		return err
	}
	var isAnswered atomic.Bool
	harness.ReceiveDatagrams(ctx, v.socket, func(_ netip.AddrPort, datagram []byte) {
		packet, isAuthentic := decrypter.openDatagram(datagram)
		if isAuthentic && packet[0] == packetPing {
			isAnswered.Store(true)
		} else if frames, isValid := parseVoicePacket(packet); isValid {
			client.RecordFrames(frames)
		} else {
			client.RecordInvalidMessage()
		}
	})
	if err := v.sendPacket([]byte{packetPing, 0}); err != nil {
		return err
	}
	return harness.WaitUntil(ctx, isAnswered.Load)
}

func (v *voiceClient) sendFrames(frames []byte) error {
	v.sequence++
	return v.sendPacket(encodeVoicePacket(v.sequence, frames))
}

func (v *voiceClient) sendPacket(packet []byte) error {
	_, err := v.socket.WriteToUDPAddrPort(v.encrypter.sealDatagram(packet), v.server)
	return err
}
