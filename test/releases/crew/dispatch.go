package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"ringtalk/client"
)

// These functions have a file of their own, which write_fixture.sh replaces for a release without orders.

// recordDispatch stores an acknowledged order, a private call, a voice message and a burst in a fallback group. It
// writes the group and the token of each to dispatch.txt.
func recordDispatch(alice, bob *client.Handset, grants chan uint64) {
	output, err := os.Create("dispatch.txt")
	exitOnError(err)
	dana := connectHandset("dana", grants)
	talk := func(talker *client.Handset, group string, press func(string) (client.RequestID, error)) (token uint64) {
		time.Sleep(settlingTime / 4)
		_, err := press(group)
		exitOnError(err)
		token = <-grants
		sendFrames(talker, group, 0, frameCount)
		talker.Release(group)
		_, err = fmt.Fprintln(output, group, token)
		exitOnError(err)
		return token
	}
	pressAsAlice := func(group string) (client.RequestID, error) { return alice.Press(group, client.PriorityNormal) }

	orderToken := talk(dana, group, dana.PressOrder)
	exitOnError(bob.AcknowledgeOrder(context.Background(), group, orderToken))
	dana.Close()
	call, err := alice.StartCall(context.Background(), "dana")
	exitOnError(err)
	talk(alice, call.Group, pressAsAlice)
	alice.EndCall()
	exitOnError(alice.Join("_fallback@server-1"))
	talk(alice, "_fallback@server-1", pressAsAlice)
	recordVoiceMessage(alice)
	exitOnError(output.Close())
}

func recordVoiceMessage(handset *client.Handset) {
	_, err := handset.StartVoiceMessage("south", client.PriorityNormal)
	exitOnError(err)
	for sequence := range frameCount {
		exitOnError(handset.AddVoiceMessageFrame(fmt.Appendf(nil, "frame %d", sequence)))
	}
	handset.FinishVoiceMessage()
}
