// Command transports sends a batch every 80 ms to each link that compare.mjs opens in Chromium.
// Except on a single WebSocket, a message also carries the two previous batches.
package main

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"encoding/json"
	"io"
	"log"
	"math/big"
	"net"
	"net/http"
	"sync"
	"syscall"
	"time"

	"github.com/coder/websocket"
	"github.com/pion/interceptor"
	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4"
	"github.com/quic-go/quic-go/http3"
	"github.com/quic-go/webtransport-go"
)

const batchSize = 300

var (
	mutex   sync.Mutex
	senders = map[string][]func([]byte){}
)

func require[Value any](value Value, err error) Value {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func addSender(r *http.Request, send func([]byte)) {
	mutex.Lock()
	defer mutex.Unlock()
	link := r.URL.Query().Get("link")
	senders[link] = append(senders[link], send)
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// sendBatches answers with the CPU time per batch in microseconds.
func sendBatches(w http.ResponseWriter, r *http.Request) {
	var request struct{ BatchCount, CopyCount int }
	json.NewDecoder(r.Body).Decode(&request)
	start, ticker := readCPUTime(), time.NewTicker(80*time.Millisecond)
	var message []byte
	for index := range request.BatchCount {
		<-ticker.C
		batch := make([]byte, batchSize)
		binary.BigEndian.PutUint32(batch, uint32(index))
		binary.BigEndian.PutUint64(batch[4:], uint64(time.Now().UnixMilli()))
		message = append(message[max(len(message)-(request.CopyCount-1)*batchSize, 0):], batch...)
		for _, paths := range senders {
			paths[index%len(paths)](message)
		}
	}
	json.NewEncoder(w).Encode(float64((readCPUTime() - start).Microseconds()) / float64(request.BatchCount*len(senders)))
}

func answerOffer(api *webrtc.API, w http.ResponseWriter, r *http.Request) {
	peer := require(api.NewPeerConnection(webrtc.Configuration{}))
	if r.URL.Query().Get("transport") == "rtp" {
		codec := webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypePCMU}
		track, sequence := require(webrtc.NewTrackLocalStaticRTP(codec, "a", "a")), uint16(0)
		require(peer.AddTrack(track))
		addSender(r, func(message []byte) {
			sequence++
			header := rtp.Header{Version: 2, SequenceNumber: sequence, Timestamp: uint32(sequence) * 640}
			track.WriteRTP(&rtp.Packet{Header: header, Payload: message})
		})
	}
	peer.OnDataChannel(func(channel *webrtc.DataChannel) { addSender(r, func(message []byte) { channel.Send(message) }) })
	offer := webrtc.SessionDescription{Type: webrtc.SDPTypeOffer, SDP: string(require(io.ReadAll(r.Body)))}
	require(0, peer.SetRemoteDescription(offer))
	gathered := webrtc.GatheringCompletePromise(peer)
	require(0, peer.SetLocalDescription(require(peer.CreateAnswer(nil))))
	<-gathered
	io.WriteString(w, peer.LocalDescription().SDP)
}

func main() {
	key := require(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: "gateway"}, DNSNames: []string{"gateway"}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour)}
	certificate := require(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	config := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}}

	quicServer := &webtransport.Server{CheckOrigin: func(*http.Request) bool { return true }}
	quicServer.H3 = &http3.Server{Addr: "192.0.2.1:22701", TLSConfig: http3.ConfigureTLSConfig(config.Clone())}
	quicServer.H3.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		session := require(quicServer.Upgrade(w, r))
		addSender(r, func(message []byte) { session.SendDatagram(message) })
	})
	go func() { log.Fatal(quicServer.ListenAndServe()) }()

	var settings webrtc.SettingEngine
	settings.SetLite(true)
	settings.SetICEUDPMux(webrtc.NewICEUDPMux(nil, require(net.ListenPacket("udp4", "192.0.2.1:22702"))))
	api := webrtc.NewAPI(webrtc.WithSettingEngine(settings), webrtc.WithInterceptorRegistry(&interceptor.Registry{}))
	http.HandleFunc("/offer", func(w http.ResponseWriter, r *http.Request) { answerOffer(api, w, r) })
	http.HandleFunc("/socket", func(w http.ResponseWriter, r *http.Request) {
		socket := require(websocket.Accept(w, r, &websocket.AcceptOptions{OriginPatterns: []string{"*"}}))
		addSender(r, func(message []byte) { socket.Write(context.Background(), websocket.MessageBinary, message) })
	})
	http.HandleFunc("/hash", func(w http.ResponseWriter, _ *http.Request) { json.NewEncoder(w).Encode(sha256.Sum256(certificate)) })
	http.HandleFunc("/run", sendBatches)
	http.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "<html></html>") })
	go func() { log.Fatal(http.Serve(tls.NewListener(require(net.Listen("tcp", ":22703")), config), nil)) }()
	log.Fatal(http.ListenAndServe("127.0.0.1:22700", nil))
}
