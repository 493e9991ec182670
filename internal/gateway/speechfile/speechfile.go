// Package speechfile defines the file that keeps the queued speech of a floor proxy across a restart.
package speechfile

import (
	"bytes"
	"encoding/json"
	"fmt"

	"ringtalk/client"
	"ringtalk/internal/gateway/floorproxy"
)

// speechFileVersion 3 has added floorproxy.Burst.ReturnGroup, Audience and IsProvisional, and the appendedFrames after savedSpeech.
const speechFileVersion = 3

// savedSpeech is the JSON content of a speech file, which is empty while nothing is queued.
type savedSpeech struct {
	Version int `json:"version"`
	// Bursts has each group's bursts, oldest first.
	Bursts map[string][]SavedBurst `json:"bursts"`
}

// SavedBurst is a burst in the file.
type SavedBurst struct {
	floorproxy.Burst
	// IsAcknowledged means that its alarm was not open. It distinguishes an expired alarm from a lost one.
	IsAcknowledged bool `json:"isAcknowledged,omitempty"`
}

// DecodeSpeech returns each group's speech of version 1 as one emergency burst without an AlarmID.
func DecodeSpeech(content []byte) (map[string][]SavedBurst, error) {
	if len(content) == 0 {
		return nil, nil
	}
	var saved struct {
		savedSpeech
		Version1Groups         map[string][][]byte `json:"groups"`
		IsVersion1Acknowledged bool                `json:"isAcknowledged"`
	}
	decoder := json.NewDecoder(bytes.NewReader(content))
	if err := decoder.Decode(&saved); err != nil {
		return nil, err
	}
	switch saved.Version {
	case 1:
		saved.Bursts = map[string][]SavedBurst{}
		for group, frames := range saved.Version1Groups {
			burst := floorproxy.Burst{Frames: frames, Priority: client.PriorityEmergency}
			saved.Bursts[group] = []SavedBurst{{burst, saved.IsVersion1Acknowledged}}
		}
	case 2, speechFileVersion:
	default:
		return nil, fmt.Errorf("version is %d, expected 1 to %d", saved.Version, speechFileVersion)
	}
	for group, bursts := range saved.Bursts {
		for _, burst := range bursts {
			if burst.Priority < client.PriorityNormal || burst.Priority > client.PriorityEmergency {
				return nil, fmt.Errorf("a burst of group %q has the invalid priority %d", group, burst.Priority)
			}
		}
	}
	applyAppendedFrames(decoder, saved.Bursts)
	return saved.Bursts, nil
}

// EncodeSpeech takes the alarms of the account's handset. An alarm that is not among them counts as open, unless the
// burst says that it has expired.
func EncodeSpeech(groups map[string][]floorproxy.Burst, alarms []client.Alarm) []byte {
	isAcknowledged := map[string]bool{}
	for _, own := range alarms {
		isAcknowledged[own.ID] = own.State == client.AlarmAcknowledged
	}
	saved := savedSpeech{Version: speechFileVersion, Bursts: map[string][]SavedBurst{}}
	for group, bursts := range groups {
		for _, burst := range bursts {
			stored := SavedBurst{burst, isAcknowledged[burst.AlarmID] || burst.IsAlarmExpired}
			saved.Bursts[group] = append(saved.Bursts[group], stored)
		}
	}
	content, _ := json.Marshal(saved) // No field can fail.
	return content
}

// RestoreBursts converts the result of DecodeSpeech for Proxy.AddBursts.
func RestoreBursts(handset *client.Handset, saved map[string][]SavedBurst) (map[string][]floorproxy.Burst, error) {
	restored := map[string][]floorproxy.Burst{}
	for group, bursts := range saved {
		for _, stored := range bursts {
			burst, err := restoreBurst(handset, group, stored)
			if err != nil {
				return nil, err
			}
			restored[group] = append(restored[group], burst)
		}
	}
	return restored, nil
}

// restoreBurst links an emergency to its alarm, which it raises again if that was lost while it was open.
func restoreBurst(handset *client.Handset, group string, saved SavedBurst) (floorproxy.Burst, error) {
	burst := saved.Burst
	if burst.Priority != client.PriorityEmergency {
		return burst, nil
	}
	var found client.Alarm
	for _, own := range handset.OwnAlarms() {
		isMatch := own.ID == burst.AlarmID || burst.AlarmID == "" && own.Group == group
		if isMatch && own.Sequence >= found.Sequence {
			found = own
		}
	}
	var err error
	if found.ID == "" && saved.IsAcknowledged {
		burst.Priority = client.PriorityNormal
	} else if found.ID == "" {
		found, err = handset.RaiseAlarm(group)
	}
	burst.AlarmID = found.ID
	return burst, err
}
