package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"ringtalk/client"
)

const fetchTimeout = 15 * time.Second

func countSentFrames(records []record) map[burstKey]int {
	counts := map[burstKey]int{}
	for _, entry := range records {
		if entry.Type == "sent" {
			counts[burstKey{entry.Group, entry.Token}]++
		}
	}
	return counts
}

// checkOutcomes requires that every burst was stored, every alarm was acknowledged, and no press lost its servers.
func checkOutcomes(records []record) (failures error) {
	unstored, alarms := countSentFrames(records), map[string]record{}
	burstCount := len(unstored)
	for _, entry := range records {
		switch {
		case entry.Type == string(client.EventBurstStored):
			delete(unstored, burstKey{entry.Group, entry.Token})
		case entry.Alarm != "":
			alarms[entry.Alarm] = entry
		case entry.Detail == string(client.ReasonNoQuorum), entry.Detail == string(client.ReasonLeaseExpired):
			failures = errors.Join(failures, fmt.Errorf("a press failed: %+v", entry))
		}
	}
	for _, latest := range alarms {
		if latest.Detail != string(client.AlarmAcknowledged) {
			failures = errors.Join(failures, fmt.Errorf("an alarm was not acknowledged: %+v", latest))
		}
	}
	if len(unstored) > 0 || burstCount == 0 || len(alarms) == 0 {
		failures = errors.Join(failures, fmt.Errorf("%d alarms, %d bursts; not stored: %v", len(alarms), burstCount, unstored))
	}
	return failures
}

// fetchStoredBursts compares every stored burst of the handset's group with what its talker sent.
func fetchStoredBursts(server, credentialsPath string, records []record) (failures error) {
	credentials, err := client.LoadCredentials(credentialsPath)
	exitOnError(err)
	handset, err := client.Connect(client.Config{Credentials: credentials, Servers: []string{server}})
	exitOnError(err)
	defer handset.Close()
	go func() { exitOnError(handset.Run(context.Background())) }()
	frameCounts, fetchedCount := countSentFrames(records), 0
	for _, entry := range records {
		if entry.Type != string(client.EventBurstStored) || entry.Group != getGroup(credentials.Name) {
			continue
		}
		ctx, cancel := context.WithTimeout(context.Background(), fetchTimeout)
		recording, err := handset.FetchRecording(ctx, entry.Group, entry.Token)
		if cancel(); err == nil {
			err = compareFrames(recording.Frames, frameCounts[burstKey{entry.Group, entry.Token}])
		}
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("token %d of %s: %w", entry.Token, entry.Handset, err))
		} else {
			fetchedCount++
		}
	}
	fmt.Printf("%s fetched %d whole bursts\n", credentials.Name, fetchedCount)
	return failures
}

func compareFrames(frames [][]byte, expectedCount int) error {
	if len(frames) != expectedCount {
		return fmt.Errorf("%d frames, expected %d", len(frames), expectedCount)
	}
	for sequence, frame := range frames {
		if !bytes.Equal(frame, formatPayload(sequence)) {
			return fmt.Errorf("frame %d is %q", sequence, frame)
		}
	}
	return nil
}
