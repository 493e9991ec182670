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
	// consoleGroup takes the position of the group in the name of a dispatcher.
	consoleGroup = "console"
)

// record is one line of the output. Type is an event type, "phase", "press", "sent" or "played".
type record struct {
	Type, Handset, Group, Detail string
	// Alarm is the ID of the alarm of an event, whose Detail is then its state.
	Alarm        string
	Token        uint64
	Sequence     int
	Microseconds int64 // Unix time.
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

// runHandsets runs one handset per file until SIGTERM, and stops their presses on SIGUSR1. Each file is named
// GROUP-VERSION-INDEX.
func runHandsets(servers string, paths []string) {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	talking, stopTalking := signal.NotifyContext(ctx, syscall.SIGUSR1)
	defer stopTalking()
	var handsets sync.WaitGroup
	for _, path := range paths {
		handsets.Go(func() { runHandset(ctx, talking, strings.Split(servers, ","), path) })
	}
	handsets.Wait()
}

func runHandset(ctx, talking context.Context, servers []string, path string) {
	name := filepath.Base(path)
	fields := strings.Split(name, "-")
	group := fields[0]
	index, err := strconv.Atoi(fields[2])
	exitOnError(err)
	credentials, err := client.LoadCredentials(path)
	exitOnError(err)
	decisions := make(chan client.Event, 16)
	var handset *client.Handset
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
			entry := record{Type: string(event.Type), Handset: name, Group: group, Token: event.Token}
			if entry.Detail = string(event.Reason); event.Alarm != nil {
				entry.Alarm, entry.Detail = event.Alarm.ID, string(event.Alarm.State)
			}
			writeRecord(entry)
			if event.Type == client.EventAlarmsChanged {
				acknowledgeAlarms(handset, getVersion(name))
			}
			if event.Type == client.EventGranted || event.Type == client.EventRefused || event.Type == client.EventFloorEnded {
				decisions <- event
			}
		},
	}
	if index%5 == 4 && os.Getenv("RELAYS") != "" {
		config.Relay = client.RelayConfig{UplinkBitsPerSecond: 2_000_000}
	}
	handset, err = client.Connect(config)
	exitOnError(err)
	if group == consoleGroup {
		exitOnError(handset.WatchAlarms())
	} else if exitOnError(handset.Join(group)); index < talkerCount {
		go runTalker(talking, handset, name, group, decisions)
	}
	context.AfterFunc(ctx, func() {
		if count := handset.Stats().RelayDatagramsSent; count > 0 {
			log.Printf("%s relayed %d datagrams", name, count)
		}
		handset.Close()
	})
	exitOnError(handset.Run(context.Background()))
}

// acknowledgeAlarms handles the alarms from handsets of the other version, so that each crosses versions.
func acknowledgeAlarms(console *client.Handset, version string) {
	for _, alarm := range console.TakeAlarmChanges().Alarms {
		if alarm.State != client.AlarmAcknowledged && getVersion(alarm.Handset) != version {
			_ = console.AcknowledgeAlarm(alarm) // It fails only after Close.
		}
	}
}

func formatPayload(sequence int) []byte {
	return []byte(strings.Repeat(" ", 58) + strconv.Itoa(sequence))
}

func runTalker(ctx context.Context, handset *client.Handset, name, group string, decisions <-chan client.Event) {
	for pressCount := rand.IntN(emergencyInterval); ; pressCount++ {
		time.Sleep(time.Second + rand.N(4*time.Second))
		if ctx.Err() != nil {
			return
		}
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
		if handset.SendFrame(entry.Group, formatPayload(entry.Sequence)) != nil {
			return
		}
		writeRecord(entry)
		<-ticks
	}
}
