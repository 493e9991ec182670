// Command crew plays the handsets of a release's fixture. write_fixture.sh compiles it against that release.
//
// Usage: crew HOST:PORT SERVER_PID...
//
// It reads alice.credentials and bob.credentials, kills the servers during its second burst, and prints the tokens
// of both bursts.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"syscall"
	"time"

	"ringtalk/client"
)

const (
	group      = "north"
	frameCount = 50
	// settlingTime lets joins, uploads, receipts and audit entries complete.
	settlingTime = 20 * time.Second
)

func main() {
	grants := make(chan uint64, 1)
	alice, bob := connectHandset("alice", grants), connectHandset("bob", nil)
	time.Sleep(settlingTime / 4)

	_, err := alice.Press(group, client.PriorityNormal)
	exitOnError(err)
	fmt.Println(<-grants)
	sendFrames(alice, group, 0, frameCount)
	alice.Release(group)
	recordDispatch(alice, bob, grants)
	raiseAlarm(bob)
	time.Sleep(settlingTime)

	_, err = alice.Press(group, client.PriorityNormal)
	exitOnError(err)
	fmt.Println(<-grants)
	sendFrames(alice, group, 0, frameCount/2)
	for _, argument := range os.Args[2:] {
		processID, err := strconv.Atoi(argument)
		exitOnError(err)
		exitOnError(syscall.Kill(processID, syscall.SIGKILL))
	}
	sendFrames(alice, group, frameCount/2, frameCount)
	alice.Release(group)
	raiseAlarm(alice)
	recordVoiceMessage(alice)
	alice.Close()
	bob.Close()
}

func connectHandset(name string, grants chan<- uint64) *client.Handset {
	credentials, err := client.LoadCredentials(name + ".credentials")
	exitOnError(err)
	handset, err := client.Connect(client.Config{
		Credentials: credentials,
		Servers:     []string{os.Args[1]},
		OnFrame:     func(client.Frame) {},
		OnEvent: func(event client.Event) {
			if event.Type == client.EventGranted {
				grants <- event.Token
			}
		},
	})
	exitOnError(err)
	go func() { _ = handset.Run(context.Background()) }() // It returns after Close.
	exitOnError(handset.Join(group))
	return handset
}

func sendFrames(handset *client.Handset, group string, firstSequence, endSequence int) {
	for sequence := firstSequence; sequence < endSequence; sequence++ {
		exitOnError(handset.SendFrame(group, fmt.Appendf(nil, "frame %d", sequence)))
		time.Sleep(client.FrameDuration)
	}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
