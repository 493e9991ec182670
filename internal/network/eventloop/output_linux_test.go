//go:build !portable

package eventloop

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
)

func TestWorkersSealAndKeepTheOrderOfEachDestination(t *testing.T) {
	block, err := aes.NewCipher(make([]byte, 32))
	require.NoError(t, err)
	aead, err := cipher.NewGCM(block)
	require.NoError(t, err)
	f := startLoop(t)
	sender := f.addRecorder(loopbackConfig)
	var receivers []*recorder
	for range 8 {
		receivers = append(receivers, f.addRecorder(loopbackConfig))
	}
	const roundCount = 150
	encryption := machine.Encryption{Cipher: aead, HeaderSize: 1}
	f.runCall(func() {
		for round := range roundCount {
			f.poller.setWorkerCount([]int{3, 0, 2}[3*round/roundCount])
			for index, receiver := range receivers {
				encryption.Nonce[0], encryption.Nonce[1] = byte(index), byte(round)
				sender.port.SendPlaintext(receiver.port.Address(), binary.BigEndian.AppendUint16([]byte{7}, uint16(round)), &encryption)
			}
		}
		sender.port.Close()
	})
	for index, receiver := range receivers {
		for round := range roundCount {
			datagram := receiveValue(t, receiver.datagrams).content
			nonce := [machine.NonceSize]byte{byte(index), byte(round)}
			plaintext, err := aead.Open(nil, nonce[:], datagram[1:], datagram[:1])
			require.NoError(t, err, "datagram %d for receiver %d", round, index)
			require.Equal(t, uint16(round), binary.BigEndian.Uint16(plaintext))
		}
	}
}

func TestWorkersAndUtilizationFollowTheLoad(t *testing.T) {
	if runtime.NumCPU() < 2 {
		t.Skip("a single core has no workers")
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	f := startLoopWithConfig(t, Config{IsDedicated: true, UsesWorkers: true})
	var timer *clock.Timer
	busyTime := 10 * time.Millisecond
	f.runCall(func() {
		timer = f.Scheduler().AfterFunc(0, func() {
			for end := Now().Add(busyTime); Now() < end; {
				runtime.Gosched()
			}
			timer.ResetAt(Now().Add(time.Millisecond))
		})
	})
	waitUntil := func(condition func(workerCount int, utilization float64) bool) {
		require.Eventually(t, func() (isMet bool) {
			f.runCall(func() { isMet = condition(f.Stats().WorkerCount, f.sampleLoad().Utilization) })
			return isMet
		}, testTimeout, 50*time.Millisecond)
	}
	waitUntil(func(workerCount int, utilization float64) bool { return workerCount == 1 && utilization > 0.7 })
	f.runCall(func() { busyTime = 0 })
	waitUntil(func(workerCount int, utilization float64) bool { return workerCount == 0 && utilization < 0.3 })
}
