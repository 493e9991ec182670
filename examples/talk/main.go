// Command talk joins a group, talks for one second and prints every event and frame until Ctrl-C.
package main

import (
	"context"
	"log"
	"os"
	"os/signal"
	"time"

	"ringtalk/client"
)

func main() {
	if len(os.Args) != 4 {
		log.Fatal("usage: talk CREDENTIALS_FILE HOST:PORT GROUP")
	}
	credentials, err := client.LoadCredentials(os.Args[1])
	exitOnError(err)
	group := os.Args[3]
	var handset *client.Handset
	handset, err = client.Connect(client.Config{
		Credentials: credentials,
		Servers:     []string{os.Args[2]},
		PlaysAtOnce: true,
		OnFrame:     func(frame client.Frame) { log.Printf("play frame %d of burst %d", frame.Sequence, frame.Token) },
		OnEvent: func(event client.Event) {
			log.Println(event.Type, event.Group, event.Talker, event.Reason)
			if event.Type == client.EventGranted {
				go sendBurst(handset, group)
			}
		},
	})
	exitOnError(err)
	exitOnError(handset.Join(group))
	_, err = handset.Press(group, client.PriorityNormal)
	exitOnError(err)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	exitOnError(handset.Run(ctx))
}

func sendBurst(handset *client.Handset, group string) {
	defer handset.Release(group)
	ticks := time.Tick(client.FrameDuration)
	for count := 0; count < 50 && handset.SendFrame(group, []byte("20 ms of audio")) == nil; count++ {
		<-ticks
	}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
