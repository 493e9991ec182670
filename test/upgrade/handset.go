package main

import (
	"context"
	"encoding/json"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"ringtalk/client"
)

const (
	talkerCount       = 2 // Per group and version.
	burstFrameCount   = 60
	emergencyInterval = 5 // Every fifth press of a talker is an emergency.
)

// record is one line of the output. Type is an event type, "phase", "press", "sent" or "played".
type record struct {
	Type, Handset, Group, Detail string
	Token                        uint64
	Sequence                     int
	Microseconds                 int64 // Unix time.
}

var outputMutex sync.Mutex

func writeRecord(entry record) {
	if entry.Microseconds == 0 {
		entry.Microseconds = time.Now().UnixMicro()
	}
	outputMutex.Lock()
	defer outputMutex.Unlock()
	exitOnError(json.NewEncoder(os.Stdout).Encode(entry))
}

// runHandsets runs one handset per file until SIGTERM. Each file is named GROUP-VERSION-INDEX.
func runHandsets(servers string, paths []string) {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	var handsets sync.WaitGroup
	for _, path := range paths {
		handsets.Go(func() { runHandset(ctx, strings.Split(servers, ","), path) })
	}
	handsets.Wait()
}

func runHandset(ctx context.Context, servers []string, path string) {
	name := filepath.Base(path)
	fields := strings.Split(name, "-")
	group := fields[0]
	index, err := strconv.Atoi(fields[2])
	exitOnError(err)
	credentials, err := client.LoadCredentials(path)
	exitOnError(err)
	decisions := make(chan client.Event, 16)
	config := client.Config{
		Credentials: credentials,
		Servers:     servers,
		Site:        "site" + strconv.Itoa(index%3),
		OnFrame: func(frame client.Frame) {
			sequence, err := strconv.Atoi(strings.TrimSpace(string(frame.Payload)))
			exitOnError(err)
			writeRecord(record{Type: "played", Handset: name, Group: group, Token: frame.Token, Sequence: sequence})
		},
		OnEvent: func(event client.Event) {
			writeRecord(record{Type: string(event.Type), Handset: name, Group: group, Token: event.Token, Detail: string(event.Reason)})
			if event.Type == client.EventGranted || event.Type == client.EventRefused || event.Type == client.EventFloorEnded {
				decisions <- event
			}
		},
	}
	if index%5 == 4 && os.Getenv("RELAYS") != "" {
		config.Relay = client.RelayConfig{UplinkBitsPerSecond: 2_000_000}
	}
	handset, err := client.Connect(config)
	exitOnError(err)
	exitOnError(handset.Join(group))
	if index < talkerCount {
		go runTalker(handset, name, group, decisions)
	}
	context.AfterFunc(ctx, func() {
		if count := handset.Stats().RelayDatagramsSent; count > 0 {
			log.Printf("%s relayed %d datagrams", name, count)
		}
		handset.Close()
	})
	exitOnError(handset.Run(context.Background()))
}

func runTalker(handset *client.Handset, name, group string, decisions <-chan client.Event) {
	for pressCount := rand.IntN(emergencyInterval); ; pressCount++ {
		time.Sleep(time.Second + rand.N(4*time.Second))
		priority, detail := client.PriorityNormal, "normal"
		if pressCount%emergencyInterval == 0 {
			priority, detail = client.PriorityEmergency, "emergency"
		}
		writeRecord(record{Type: "press", Handset: name, Group: group, Detail: detail})
		if _, err := handset.Press(group, priority); err != nil {
			log.Printf("press of %s failed: %v", name, err)
			return
		}
		if decision := <-decisions; decision.Type == client.EventGranted {
			sendBurst(handset, record{Type: "sent", Handset: name, Group: group, Token: decision.Token})
			<-decisions // EventFloorEnded.
		}
	}
}

func sendBurst(handset *client.Handset, entry record) {
	defer handset.Release(entry.Group)
	ticks := time.Tick(client.FrameDuration)
	for ; entry.Sequence < burstFrameCount; entry.Sequence++ {
		entry.Microseconds = time.Now().UnixMicro()
		if handset.SendFrame(entry.Group, []byte(strings.Repeat(" ", 58)+strconv.Itoa(entry.Sequence))) != nil {
			return
		}
		writeRecord(entry)
		<-ticks
	}
}
